"""Verification of a server's certificate: its CA, its role, and the revocation lists of ca.crt."""
import base64
import os
import re
import ssl
from pathlib import Path
from typing import Any

_REVOCATION_LIST = re.compile(r"-----BEGIN X509 CRL-----([^-]*)")
_INTEGER_TAG = 0x02
_SEQUENCE_TAG = 0x30

# The DER content of the issuer's name and of the serial number.
_CertificateId = tuple[bytes, bytes]


def _list_elements(content: bytes, tag: int) -> list[bytes]:
    """Return the content of each top-level DER element of `content` that has `tag`."""
    elements, offset = [], 0
    while offset < len(content):
        start, length = offset + 2, content[offset + 1]
        if length & 0x80:
            start += length & 0x7f
            length = int.from_bytes(content[offset + 2:start])
        if start + length > len(content):
            raise ValueError("a DER element is truncated")
        if content[offset] == tag:
            elements.append(content[start:start + length])
        offset = start + length
    return elements


def _parse_signed_part(encoding: bytes) -> bytes:
    """Return the content of tbsCertificate or tbsCertList (RFC 5280)."""
    return _list_elements(_list_elements(encoding, _SEQUENCE_TAG)[0], _SEQUENCE_TAG)[0]


def _parse_certificate_id(encoding: bytes) -> _CertificateId:
    fields = _parse_signed_part(encoding)
    return _list_elements(fields, _SEQUENCE_TAG)[1], _list_elements(fields, _INTEGER_TAG)[0]


def _parse_revocation_list(encoding: bytes) -> list[_CertificateId]:
    _algorithm, issuer, *entry_lists = _list_elements(_parse_signed_part(encoding), _SEQUENCE_TAG)
    return [(issuer, _list_elements(entry, _INTEGER_TAG)[0])
            for entries in entry_lists for entry in _list_elements(entries, _SEQUENCE_TAG)]


class TlsContext(ssl.SSLContext):
    """The handshake checks only the CA, so call verify_server() before sending a token or a frame."""

    # ssl.VERIFY_CRL_CHECK_LEAF would refuse every certificate of a CA that has no revocation list.
    _revoked_ids: set[_CertificateId]

    @classmethod
    def from_bundle(cls, ca_path: str | os.PathLike[str]) -> "TlsContext":
        bundle = Path(ca_path).read_text(encoding="utf-8-sig")
        context = cls(ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.check_hostname = False  # The role replaces it.
        try:
            context._revoked_ids = {certificate_id for text in _REVOCATION_LIST.findall(bundle)
                                    for certificate_id in _parse_revocation_list(base64.b64decode(text))}
        except (IndexError, ValueError) as error:
            raise ValueError(f"{ca_path} has a malformed revocation list: {error}") from None
        context.load_verify_locations(cadata=bundle)
        return context

    def verify_server(self, session: ssl.SSLObject | ssl.SSLSocket, expected_role: str) -> None:
        """Raise ConnectionError if the certificate is revoked or its common name is not `expected_role`."""
        certificate: Any = session.getpeercert()
        roles = [value for name in certificate["subject"] for key, value in name if key == "commonName"]
        if roles != [expected_role]:
            raise ConnectionError(f"the certificate's common name is {roles}, expected {expected_role!r}")
        encoding: Any = session.getpeercert(binary_form=True)
        if _parse_certificate_id(encoding) in self._revoked_ids:
            raise ConnectionError("certificate revoked")
