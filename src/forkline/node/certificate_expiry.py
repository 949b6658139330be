"""When a node's certificates expire. The `ssl` module decodes only a peer's certificate."""

import contextlib
import re
import ssl
from datetime import UTC, datetime
from pathlib import Path

from forkline.settings import NodeSettings, TlsSettings

_PEM_PATTERN = re.compile(f"{ssl.PEM_HEADER}.*?{ssl.PEM_FOOTER}", re.DOTALL)
_VERSION_TAG, _UTC_TIME_TAG = 0xA0, 0x17
_VALIDITY_INDEX = 3  # among the fields of TBSCertificate after its version; RFC 5280, section 4.1


def read_expiry_times(settings: NodeSettings) -> dict[str, float]:
    """Return the Unix time at which each certificate file stops working, by its setting's name.

    A chain needs all its certificates. A CA file can keep expired ones beside their successors.
    """
    times = {}
    for prefix, tls in ("tls", settings.tls), ("metadata_tls", settings.metadata_tls):
        tls = tls or TlsSettings()
        for name, path, select in (
            ("certificate", tls.certificate_file, min),
            ("ca", tls.ca_file, max),
        ):
            with contextlib.suppress(ValueError):  # OpenSSL also reads formats of its own
                if path:
                    blocks = _PEM_PATTERN.findall(Path(path).read_text(errors="replace"))
                    times[f"{prefix}_{name}_file"] = select(map(_parse_expiry_time, blocks))
    return times


def _parse_expiry_time(pem: str) -> float:
    [(_, certificate)] = _split_elements(ssl.PEM_cert_to_DER_cert(pem))
    signed_part = _split_elements(certificate)[0][1]
    fields = [content for tag, content in _split_elements(signed_part) if tag != _VERSION_TAG]
    _, (tag, not_after) = _split_elements(fields[_VALIDITY_INDEX])
    century = "20" if tag == _UTC_TIME_TAG else ""
    time = datetime.strptime(century + not_after.decode(), "%Y%m%d%H%M%SZ")
    return time.replace(tzinfo=UTC).timestamp()


def _split_elements(der: bytes) -> list[tuple[int, bytes]]:
    """Return the tag and the content of each of the consecutive DER elements in `der`."""
    elements = []
    while der:
        tag, size, start = der[0], der[1], 2
        if size >= 0x80:  # the low bits count the bytes of the size
            start += size - 0x80
            size = int.from_bytes(der[2:start])
        elements.append((tag, der[start : start + size]))
        der = der[start + size :]
    return elements
