"""The binary encoding of docs/formats.md."""

import re
from enum import IntEnum
from hashlib import sha256

from .errors import VerificationError, require

OWNER_COUNT = 7
QUORUM = 5
VOTE_QUORUM = 3
DIGEST_BYTES = 32
KEY_BYTES = 32
NONCE_BYTES = 16
SIGNATURE_BYTES = 64
MAX_NAME_BYTES = 64
MAX_PATH_LENGTH = 32
VERSION_2_MARKER = b"\x82"
NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")


class Tag(IntEnum):
    """The layouts that a verifier builds."""

    MANIFEST = 1
    REQUEST = 3
    OUTCOME = 8
    SEAT_VOTE = 9
    VOTE_BATCH = 10
    CHECKPOINT = 13
    BLOCK_HEADER = 14
    AMENDMENT = 18
    SIGNED_AMENDMENT = 19
    DELEGATION = 20
    OUTPUT_COMMITMENT = 21
    WORKER_VOTE = 22
    COUNTED_VOTE = 23
    SEAL_KEY = 24
    TRIPLE = 27


def build_layout(tag: Tag, consortium_id: bytes, *body_parts: bytes) -> bytes:
    """Return the bytes that are signed or hashed for a body."""
    return b"".join((bytes((1, tag)), consortium_id, *body_parts))


def compute_digest(content: bytes) -> bytes:
    """Return the SHA-256 of content."""
    return sha256(content).digest()


def get_integer_width(bit_count: int) -> int:
    """Return the size in bytes of a u8, u16, u32 or u53."""
    return 8 if bit_count == 53 else bit_count // 8


def get_length_width(limit: int) -> int:
    """Return the size in bytes of the length of bytes(limit), or of the count of list(limit, T)."""
    return 1 if limit <= 0xFF else 2 if limit <= 0xFFFF else 4


def encode_bytes(value: bytes, limit: int) -> bytes:
    """Return value as bytes(limit). The caller has checked its length."""
    return len(value).to_bytes(get_length_width(limit)) + value


def encode_list(elements: list[bytes]) -> bytes:
    """Return a list of at most 255 encoded elements."""
    return b"".join((bytes((len(elements),)), *elements))


class Reader:
    """Decodes a body from its start. Errors name the body by its label."""

    def __init__(self, content: bytes, label: str) -> None:
        self.content = content
        self.label = label
        self.offset = 0

    def read_fixed(self, byte_count: int) -> bytes:
        """Return the next byte_count bytes."""
        start = self.offset
        self.offset += byte_count
        if self.offset > len(self.content):
            raise VerificationError(f"{self.label} ends after {len(self.content)} bytes, expected at least {self.offset}")
        return self.content[start : self.offset]

    def read_integer(self, bit_count: int) -> int:
        """Return a u8, u16, u32 or u53."""
        value = int.from_bytes(self.read_fixed(get_integer_width(bit_count)))
        require(value < 1 << bit_count, f"{self.label} has the integer {value}, which exceeds {bit_count} bits")
        return value

    def read_length(self, limit: int) -> int:
        """Return the length of bytes(limit), or the count of list(limit, T)."""
        length = int.from_bytes(self.read_fixed(get_length_width(limit)))
        require(length <= limit, f"{self.label} has the length {length}, expected at most {limit}")
        return length

    def read_bytes(self, limit: int) -> bytes:
        """Return the content of bytes(limit)."""
        return self.read_fixed(self.read_length(limit))

    def read_text(self, limit: int) -> str:
        """Return the content of text(limit)."""
        try:
            return self.read_bytes(limit).decode()
        except UnicodeDecodeError:
            raise VerificationError(f"{self.label} has text that is not UTF-8") from None

    def read_name(self) -> str:
        """Return a name."""
        name = self.read_text(MAX_NAME_BYTES)
        require(NAME_PATTERN.fullmatch(name) is not None, f"{self.label} has the invalid name {name!r}")
        return name

    def is_at_end(self) -> bool:
        """Report whether every byte has been read."""
        return self.offset == len(self.content)

    def require_end(self) -> None:
        """Reject bytes that have not been read."""
        require(self.is_at_end(), f"{self.label} has {len(self.content) - self.offset} trailing bytes")
