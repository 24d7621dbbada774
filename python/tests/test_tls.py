import ssl
from collections.abc import Callable
from pathlib import Path

import pytest

import telwick
from local_cluster import run_command

BundleEncoder = Callable[[str, str], bytes]

READABLE_BUNDLES: dict[str, BundleEncoder] = {
    "plain": lambda first, second: (first + second).encode(),
    "duplicate": lambda first, second: (first + second + first).encode(),
    "byte order marks": lambda first, second: first.encode("utf-8-sig") + second.encode("utf-8-sig"),
    "Latin-1 comment": lambda first, second: f"# M\xfcller\n{first}{second}".encode("latin-1"),
    "empty lines": lambda first, second: (first + second.replace("\n", "\n\n")).encode(),
    "UTF-16": lambda first, second: (first + second).replace("\n", "\r\n").encode("utf-16"),
    "UTF-16 big-endian": lambda first, second: f"\ufeff{first}{second}".encode("utf-16-be"),
    "UTF-8 and then UTF-16": lambda first, second: first.encode() + second.encode("utf-16"),
    "UTF-16 and then UTF-8": lambda first, second: first.encode("utf-16") + second.encode(),
}
REFUSED_BUNDLES: dict[str, tuple[BundleEncoder, str]] = {
    "empty": (lambda first, second: b"", "holds no PEM certificate"),
    "indented": (lambda first, second: (first + " " + second.replace("\n", "\n ")).encode(), "1 are damaged"),
    "CR": (lambda first, second: (first + second.replace("\n", "\r")).encode(), "1 are damaged"),
    "no first marker": (lambda first, second: (first + second.partition("\n")[2]).encode(), "1 are damaged"),
    "trusted": (lambda first, second: (first + second.replace(" CERTIFICATE", " TRUSTED CERTIFICATE")).encode(), "1 are damaged"),
    "damaged body": (lambda first, second: (first + second.replace("\nMII", "\nAII", 1)).encode(), "cannot load"),
    "no body": (lambda first, second: f"{first}{ssl.PEM_HEADER}\n\n{ssl.PEM_FOOTER}\n{second}".encode(), "cannot load"),
    "DER": (lambda first, second: first.encode() + ssl.PEM_cert_to_DER_cert(second), "binary data"),
}


def create_certs_directory(binary: Path, directory: Path, encode_bundle: BundleEncoder) -> Path:
    """Replace ca.crt with the result of encode_bundle for two CAs."""
    path = directory / "ca.crt"
    run_command(binary, "certs", "create", "--certs-dir", directory)
    first = path.read_text()
    run_command(binary, "certs", "add-ca", "--certs-dir", directory)
    path.write_bytes(encode_bundle(first, path.read_text().replace(first, "")))
    return directory


@pytest.mark.parametrize("name", READABLE_BUNDLES)
def test_every_authority_of_a_bundle_is_trusted(binary: Path, tmp_path: Path, name: str) -> None:
    assert len(telwick.load_tls(create_certs_directory(binary, tmp_path, READABLE_BUNDLES[name])).get_ca_certs()) == 2


@pytest.mark.parametrize("name", REFUSED_BUNDLES)
def test_bundle_with_an_unreadable_authority_is_refused(binary: Path, tmp_path: Path, name: str) -> None:
    encode_bundle, expected_message = REFUSED_BUNDLES[name]
    with pytest.raises(ValueError, match=expected_message):
        telwick.load_tls(create_certs_directory(binary, tmp_path, encode_bundle))
