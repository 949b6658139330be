"""The certificates and the etcd login of docs/deployment.md, for a cluster on loopback."""

import secrets
import ssl
from pathlib import Path

import trustme

from forkline.node.etcd_login import ROOT_NAME, enable_authentication
from forkline.settings import MetadataLogin, TlsSettings
from forkline.utils.tls import create_client_context

# The one name that every machine resolves. No certificate is valid for an IP address.
HOST_NAME = "localhost"


class Credentials:
    """Writes its files to `directory`."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._authority = trustme.CA()
        self._authority.cert_pem.write_to_path(directory / "ca.pem")
        # With authentication, etcd's gateway refuses a certificate that has a common name.
        self._etcd_client = self._issue_certificate("etcd-client", common_name=None)
        self.login = MetadataLogin(ROOT_NAME, secrets.token_hex(16))
        (directory / "etcd-password").write_text(self.login.password)
        self.ssl_context: ssl.SSLContext = create_client_context(self._etcd_client)

    def list_member_options(self, name: str) -> list[str]:
        tls = self._issue_certificate(name, common_name=name)
        options = [
            f"cert-file={tls.certificate_file}",
            f"key-file={tls.key_file}",
            f"trusted-ca-file={tls.ca_file}",
            "client-cert-auth",
        ]
        return [prefix + option for prefix in ("--", "--peer-") for option in options]

    def list_node_options(self, name: str) -> list[str]:
        options = [
            f"--advertised-host={HOST_NAME}",
            f"--metadata-user={self.login.user}",
            f"--metadata-password-file={self._directory / 'etcd-password'}",
        ]
        own_tls = self._issue_certificate(name, common_name=name)
        for prefix, tls in ("--tls", own_tls), ("--metadata-tls", self._etcd_client):
            options += [
                f"{prefix}-certificate-file={tls.certificate_file}",
                f"{prefix}-key-file={tls.key_file}",
                f"{prefix}-ca-file={tls.ca_file}",
            ]
        return options

    def enable_authentication(self, member_urls: list[str]) -> None:
        enable_authentication(member_urls, self._etcd_client, self.login)

    def _issue_certificate(self, name: str, common_name: str | None) -> TlsSettings:
        certificate = self._authority.issue_cert(HOST_NAME, common_name=common_name)
        certificate_path, key_path = (self._directory / f"{name}.{x}" for x in ("pem", "key"))
        certificate.cert_chain_pems[0].write_to_path(certificate_path)
        certificate.private_key_pem.write_to_path(key_path)
        return TlsSettings(
            certificate_file=str(certificate_path),
            key_file=str(key_path),
            ca_file=str(self._directory / "ca.pem"),
        )
