from datetime import UTC, datetime

import pytest
import trustme

from forkline.node.certificate_expiry import read_expiry_times
from forkline.settings import NodeSettings, TlsSettings


@pytest.mark.parametrize("key_type", list(trustme.KeyType))
def test_chain_expires_with_its_first_certificate_and_ca_file_with_its_last(tmp_path, key_type):
    authority = trustme.CA()
    # From 2050 on, a certificate has GeneralizedTime in place of UTCTime.
    early, late = (datetime(year, 2, 3, 4, 5, 6, tzinfo=UTC) for year in (2049, 2050))
    first, second = (
        authority.issue_cert("a.test", not_after=time, key_type=key_type) for time in (late, early)
    )
    content = first.private_key_and_cert_chain_pem.bytes() + second.cert_chain_pems[0].bytes()
    (path := tmp_path / "bundle.pem").write_bytes(
        b"# Z\xfcrich\n" + content.replace(b"\n", b"\r\n")
    )
    settings = NodeSettings(
        name="a",
        data_directory="",
        metadata_urls=(),
        tls=TlsSettings(certificate_file=str(path)),
        metadata_tls=TlsSettings(ca_file=str(path)),
    )
    assert read_expiry_times(settings) == {
        "tls_certificate_file": early.timestamp(),
        "metadata_tls_ca_file": late.timestamp(),
    }
