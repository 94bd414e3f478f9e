"""Typed access to the objects of a JSON file and the tables of a TOML file."""

import re
import reprlib
from base64 import b64decode, b64encode
from collections.abc import Iterator
from typing import NoReturn, TypeVar

from .errors import VerificationError
from .layout import MAX_NAME_BYTES, NAME_PATTERN, encode_bytes, get_integer_width

T = TypeVar("T")
_HEX_PATTERN = re.compile(r"[0-9a-f]*")
_TYPE_NAMES = {int: "an integer", str: "a string", list: "a list", dict: "an object"}


class Fields:
    """An object, or a list whose keys are its indexes.

    It records which fields have been read. reject_unread then refuses the others, so a valid file holds
    nothing that verification did not cover. A get method returns a value, and an encode method its bytes in a layout.
    """

    def __init__(self, values: dict[str, object], path: str = "") -> None:
        self.path = path
        self._values = values
        self._unread_keys = set(values)
        self._children: dict[str, Fields] = {}

    def __contains__(self, key: str) -> bool:
        return key in self._values

    def __iter__(self) -> Iterator[str]:
        return iter(self._values)

    def __len__(self) -> int:
        return len(self._values)

    def _get_path(self, key: str) -> str:
        return f"{self.path}.{key}" if self.path else key

    def reject_value(self, key: str, expected: str) -> NoReturn:
        """Raise an error that names the field, its value and what is expected."""
        raise VerificationError(f"{self._get_path(key)} is {reprlib.repr(self._values[key])}, expected {expected}")

    def reject_unread(self) -> None:
        """Refuse any field of this object or its descendants that has not been read."""
        if self._unread_keys:
            raise VerificationError(f"the field {self._get_path(min(self._unread_keys)[:80])!r} is unknown, or not allowed in this file")
        for child in self._children.values():
            child.reject_unread()

    def ignore_field(self, key: str) -> None:
        """Allow an optional field that verification does not cover."""
        self._unread_keys.discard(key)

    def _get_value(self, key: str, expected_type: type[T]) -> T:
        if key not in self._values:
            raise VerificationError(f"{self._get_path(key)} is missing")
        self._unread_keys.discard(key)
        value = self._values[key]
        if not isinstance(value, expected_type) or isinstance(value, bool):
            self.reject_value(key, _TYPE_NAMES[expected_type])
        return value

    def get_object(self, key: str) -> "Fields":
        """Return a nested object."""
        return self._children.setdefault(key, Fields(self._get_value(key, dict), self._get_path(key)))

    def get_list(self, key: str, min_count: int, max_count: int) -> "Fields":
        """Return a list of min_count to max_count elements."""
        elements = self._get_value(key, list)
        if not min_count <= len(elements) <= max_count:
            expected = min_count if min_count == max_count else f"{min_count} to {max_count}"
            raise VerificationError(f"{self._get_path(key)} has {len(elements)} elements, expected {expected}")
        return self._children.setdefault(key, Fields({str(index): value for index, value in enumerate(elements)}, self._get_path(key)))

    def get_objects(self, key: str, min_count: int, max_count: int) -> list["Fields"]:
        """Return a list of min_count to max_count objects."""
        elements = self.get_list(key, min_count, max_count)
        return [elements.get_object(index) for index in elements]

    def get_integer(self, key: str, bit_count: int) -> int:
        """Return an unsigned integer of at most bit_count bits."""
        value = self._get_value(key, int)
        if not 0 <= value < 1 << bit_count:
            self.reject_value(key, f"0 to {(1 << bit_count) - 1}")
        return value

    def encode_integer(self, key: str, bit_count: int) -> bytes:
        """Return a u8, u16, u32 or u53."""
        return self.get_integer(key, bit_count).to_bytes(get_integer_width(bit_count))

    def get_text(self, key: str, max_bytes: int) -> str:
        """Return a string of at most max_bytes bytes of UTF-8."""
        value = self._get_value(key, str)
        try:
            byte_count = len(value.encode())
        except UnicodeEncodeError:
            self.reject_value(key, "no unpaired surrogate")
        if byte_count > max_bytes:
            self.reject_value(key, f"at most {max_bytes} bytes")
        return value

    def encode_text(self, key: str, max_bytes: int) -> bytes:
        """Return text(max_bytes)."""
        return encode_bytes(self.get_text(key, max_bytes).encode(), max_bytes)

    def get_choice(self, key: str, choices: tuple[str, ...]) -> int:
        """Return the index of a string in choices."""
        value = self._get_value(key, str)
        if value not in choices:
            self.reject_value(key, " or ".join(choices))
        return choices.index(value)

    def get_match(self, key: str, pattern: re.Pattern[str], expected: str) -> re.Match[str]:
        """Return the match of pattern with a whole string."""
        return pattern.fullmatch(self._get_value(key, str)) or self.reject_value(key, expected)

    def get_name(self, key: str) -> str:
        """Return a name."""
        return self.get_match(key, NAME_PATTERN, f"a name that matches {NAME_PATTERN.pattern}")[0]

    def encode_name(self, key: str) -> bytes:
        """Return a name with its length."""
        return encode_bytes(self.get_name(key).encode(), MAX_NAME_BYTES)

    def get_hex(self, key: str, byte_count: int) -> bytes:
        """Return byte_count bytes that are written in lowercase hexadecimal."""
        value = self._get_value(key, str)
        if len(value) != 2 * byte_count or not _HEX_PATTERN.fullmatch(value):
            self.reject_value(key, f"{2 * byte_count} lowercase hexadecimal digits")
        return bytes.fromhex(value)

    def get_hex_list(self, key: str, max_count: int, byte_count: int) -> list[bytes]:
        """Return a list of at most max_count values of get_hex."""
        elements = self.get_list(key, 0, max_count)
        return [elements.get_hex(index, byte_count) for index in elements]

    def get_base64(self, key: str, max_bytes: int) -> bytes:
        """Return at most max_bytes bytes that are written in canonical base64."""
        text = self._get_value(key, str)
        try:
            value = b64decode(text)
        except ValueError:
            value = None
        if value is None or len(value) > max_bytes or b64encode(value).decode() != text:
            self.reject_value(key, f"at most {max_bytes} bytes in padded base64")
        return value
