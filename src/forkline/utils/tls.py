"""TLS contexts of a node, from its settings. None means plain TCP."""

import ssl

from forkline.settings import TlsSettings


def create_server_context(tls: TlsSettings | None) -> ssl.SSLContext | None:
    """Return the context of a listener for clients or peers. It asks for no client certificate."""
    if tls is None or tls.certificate_file is None:
        return None
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(tls.certificate_file, tls.key_file)
    return context


def create_client_context(tls: TlsSettings | None) -> ssl.SSLContext | None:
    """Return a context that trusts the CA in `tls`, and has its certificate for etcd to request."""
    if tls is None:
        return None
    context = ssl.create_default_context(cafile=tls.ca_file)
    if tls.certificate_file:
        context.load_cert_chain(tls.certificate_file, tls.key_file)
    return context
