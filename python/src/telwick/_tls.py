"""The TLS context for a directory of certificates."""

import os
import re
import ssl
from pathlib import Path

# Occurs in every X.509 v3 certificate in DER.
_DER_VERSION_FIELD = b"\xa0\x03\x02\x01\x02"
_PEM_CERTIFICATE = re.compile(r"^-----BEGIN CERTIFICATE-----[ \t]*\r?\n[^-]*\n-----END CERTIFICATE-----[ \t]*\r?$", re.MULTILINE)


def load_tls(certs_directory: str | os.PathLike[str]) -> ssl.SSLContext:
    """Load ca.crt, client.crt and client.key from a directory that `telwick certs` wrote."""
    directory = Path(certs_directory)
    try:
        first_authority, *other_authorities = _read_authorities(directory / "ca.crt")
        context = ssl.create_default_context(cadata=first_authority)
        for authority in other_authorities:  # In one string, OpenSSL can take a damaged one for the end.
            context.load_verify_locations(cadata=authority)
        context.load_cert_chain(directory / "client.crt", directory / "client.key")
    except (OSError, ValueError) as error:
        raise ValueError(f"cannot load ca.crt, client.crt and client.key from {directory}: {error}") from error
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    return context


def _read_authorities(path: Path) -> list[str]:
    """Return one or more PEM certificates, by the rules of the nodes. Refuse a bundle of which OpenSSL would skip a part."""
    bundle = path.read_bytes()
    # PEM is ASCII, so this removes byte order marks and the high bytes of UTF-16, also from concatenated files.
    text = bundle.decode("ascii", errors="ignore").replace("\0", "")
    certificates = _PEM_CERTIFICATE.findall(text)
    if not certificates:
        raise ValueError(f"{path.name} holds no PEM certificate")
    # Each certificate has two marker lines, of which damage may have taken one.
    count = (text.count(" CERTIFICATE-") + 1) // 2
    if (damaged_count := count - len(certificates)) > 0:
        raise ValueError(f"{path.name} has {count} certificates, of which {damaged_count} are damaged or not of type CERTIFICATE")
    if _DER_VERSION_FIELD in bundle:
        raise ValueError(f"{path.name} has binary data; convert a DER certificate to PEM")
    # OpenSSL ends a block at an empty line, which the nodes ignore.
    return ["\n".join(filter(str.strip, certificate.splitlines())) for certificate in certificates]
