"""Opens the values of a sealed job."""

import hmac
from enum import IntEnum

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from .committee import Committee
from .errors import require
from .layout import DIGEST_BYTES, Tag, compute_digest


class Purpose(IntEnum):
    """The derived keys. The encryption key of a value follows its authentication key."""

    KEY_DIGEST = 0
    FIELDS = 1
    OUTPUT = 3


def derive_key(committee: Committee, job_key: bytes, purpose: int) -> bytes:
    """Return the key of purpose."""
    return compute_digest(committee.build_layout(Tag.SEAL_KEY, job_key, bytes((purpose,))))


def open_value(committee: Committee, job_key: bytes, purpose: Purpose, sealed: bytes) -> bytes:
    """Decrypt and authenticate sealed, and remove its padding."""
    label = f"the sealed {purpose.name.lower()}"
    require(len(sealed) > DIGEST_BYTES, f"{label}: got {len(sealed)} bytes, expected more than {DIGEST_BYTES}")
    tag, ciphertext = sealed[:DIGEST_BYTES], sealed[DIGEST_BYTES:]
    padded = Cipher(algorithms.AES(derive_key(committee, job_key, purpose + 1)), modes.CTR(tag[:16])).decryptor().update(ciphertext)
    require(hmac.compare_digest(tag, hmac.digest(derive_key(committee, job_key, purpose), padded, "sha256")), f"{label}: the tag is invalid")
    terminated = padded.rstrip(b"\x00")
    require(terminated.endswith(b"\x80"), f"{label}: the padding is invalid")
    return terminated[:-1]
