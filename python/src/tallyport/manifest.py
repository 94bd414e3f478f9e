"""The manifest: its TOML file, and its body in an amendment."""

import ipaddress
import os
import tomllib
from dataclasses import dataclass, field
from pathlib import Path

from .errors import VerificationError, require
from .fields import Fields
from .layout import DIGEST_BYTES, KEY_BYTES, OWNER_COUNT, Reader, Tag, build_layout, compute_digest, encode_bytes, encode_list
from .signature import has_prime_order

_MAX_LIST_COUNT = 255
_MAX_NETWORK_BYTES = 17
_MAX_VECTOR_COUNT = 16
_KERNEL_INTEGERS = (("version", 16), ("min_cost_ms", 32), ("max_cost_ms", 32), ("max_input_bytes", 32), ("input_cost_ms_per_mib", 16))


@dataclass(frozen=True)
class Owner:
    """One of the seven companies in one epoch."""

    name: str
    root_key: bytes
    seat_signing_key: bytes
    seat_tls_key: bytes

    def get_keys(self) -> tuple[bytes, bytes, bytes]:
        """Return the keys in the manifest's order."""
        return self.root_key, self.seat_signing_key, self.seat_tls_key


@dataclass(frozen=True)
class Kernels:
    """The names and versions of a manifest's kernels."""

    built_in: frozenset[tuple[str, int]]
    pinned: frozenset[tuple[str, int]]
    """The users' kernels, which have a digest."""


@dataclass(frozen=True)
class ManifestBody:
    """What a verifier needs of the manifest of any epoch."""

    owners: tuple[Owner, ...]
    kernels: Kernels


@dataclass(frozen=True)
class Manifest:
    """A consortium's founding manifest, which is the verifier's only trust anchor."""

    consortium_id: str
    """In lowercase hexadecimal."""
    body: ManifestBody = field(repr=False)


def load_manifest(path: str | os.PathLike[str], *, consortium_id: str | None = None) -> Manifest:
    """Read the file at path, and return the result of parse_manifest."""
    try:
        return parse_manifest(Path(path).read_bytes(), consortium_id=consortium_id)
    except VerificationError as error:
        raise VerificationError(f"{os.fspath(path)}: {error}") from None


def parse_manifest(content: bytes, *, consortium_id: str | None = None) -> Manifest:
    """Compute the ID of a consortium.toml, and require it to be consortium_id if that is given."""
    try:
        fields = Fields(tomllib.loads(str(content, "utf-8-sig")))
    except (ValueError, RecursionError) as error:
        raise VerificationError(f"the manifest is not TOML in UTF-8: {error}") from None
    body = _encode_body(fields)
    fields.reject_unread()
    computed_id = compute_digest(build_layout(Tag.MANIFEST, bytes(DIGEST_BYTES), body)).hex()
    manifest = Manifest(computed_id, decode_manifest_body(body, "the manifest"))
    if consortium_id is not None:
        require(computed_id == consortium_id.strip().lower(), f"the manifest has the consortium ID {computed_id}, expected {consortium_id!r}")
    return manifest


def _encode_body(fields: Fields) -> bytes:
    format_version = fields.get_integer("format_version", 32)
    if format_version not in (1, 2, 3):
        fields.reject_value("format_version", "1, 2 or 3; a later version needs a later release of this package")
    owners = fields.get_objects("owners", OWNER_COUNT, OWNER_COUNT)
    kernels = fields.get_objects("kernels", 1, _MAX_LIST_COUNT)
    parts = [
        fields.encode_name("name"),
        fields.encode_integer("rules_version", 16),
        fields.encode_integer("gc_depth_rounds", 32),
        fields.encode_integer("leaders_per_round", 8),
        fields.encode_integer("snapshot_interval_ms", 32),
        *map(_encode_owner, owners),
        encode_list([_encode_kernel(kernel) for kernel in kernels]),
    ]
    job_limits = [_encode_optional_integer(kernel, "max_output_bytes", 32) + _encode_optional_integer(kernel, "max_named_inputs", 8) for kernel in kernels]
    has_job_limits = any(b"".join(job_limits))
    extension = b"".join(_encode_optional_integer(owner, "share", 32) for owner in owners)
    for kernel, limits in zip(kernels, job_limits, strict=True):
        extension += _encode_kernel_extension(kernel) + (limits if has_job_limits else b"")
    expected_version = 3 if has_job_limits else 2 if any(extension) else 1
    if format_version != expected_version:
        fields.reject_value("format_version", f"{expected_version}: the first version that has all of the file's keys")
    return b"".join(parts) + (bytes((format_version,)) + extension if format_version > 1 else b"")


def _encode_optional_integer(fields: Fields, key: str, bit_count: int) -> bytes:
    return fields.encode_integer(key, bit_count) if key in fields else bytes(bit_count // 8)


def _encode_owner(owner: Fields) -> bytes:
    owner.ignore_field("seat_address")
    owner.ignore_field("approval")
    networks = owner.get_list("worker_networks", 0, _MAX_LIST_COUNT)
    parts = (
        owner.encode_name("name"),
        *(owner.get_hex(key, KEY_BYTES) for key in ("root_key", "seat_signing_key", "seat_tls_key")),
        owner.encode_integer("contracted_slots", 32),
        owner.encode_integer("max_devices", 32),
        owner.encode_integer("max_workers", 16),
        encode_list([_encode_network(networks, index) for index in networks]),
    )
    return b"".join(parts)


def _encode_network(networks: Fields, index: str) -> bytes:
    try:
        network = ipaddress.ip_network(networks.get_text(index, 64))
    except ValueError:
        networks.reject_value(index, "a CIDR network without host bits, such as 10.1.0.0/16")
    return encode_bytes(network.network_address.packed + bytes((network.prefixlen,)), _MAX_NETWORK_BYTES)


def _encode_kernel(kernel: Fields) -> bytes:
    return kernel.encode_name("name") + b"".join(_encode_optional_integer(kernel, key, bit_count) for key, bit_count in _KERNEL_INTEGERS)


def _encode_kernel_extension(kernel: Fields) -> bytes:
    digest = kernel.get_hex("digest", DIGEST_BYTES) if "digest" in kernel else bytes(DIGEST_BYTES)
    vectors = kernel.get_hex_list("vectors", _MAX_VECTOR_COUNT, DIGEST_BYTES) if "vectors" in kernel else []
    return digest + _encode_optional_integer(kernel, "memory_mib", 32) + encode_list(vectors)


def decode_manifest_body(body: bytes, label: str) -> ManifestBody:
    """Decode the body of a manifest layout, and check its owners' names and keys."""
    reader = Reader(body, label)
    reader.read_name()
    reader.read_fixed(2 + 4 + 1 + 4)  # rules_version to snapshot_interval_ms
    owners = tuple(_decode_owner(reader) for _ in range(OWNER_COUNT))
    keys = {key for owner in owners for key in owner.get_keys()}
    require(len({owner.name for owner in owners}) == OWNER_COUNT, f"{label} repeats an owner's name")
    require(len(keys) == 3 * OWNER_COUNT, f"{label} repeats a key")
    require(all(map(has_prime_order, keys)), f"{label} has a key that is not of prime order")
    return ManifestBody(owners, _decode_kernels(reader))


def _decode_owner(reader: Reader) -> Owner:
    owner = Owner(reader.read_name(), *(reader.read_fixed(KEY_BYTES) for _ in range(3)))
    reader.read_fixed(4 + 4 + 2)  # contracted_slots to max_workers
    for _ in range(reader.read_length(_MAX_LIST_COUNT)):
        reader.read_bytes(_MAX_NETWORK_BYTES)
    return owner


def _decode_kernels(reader: Reader) -> Kernels:
    kernels = []
    for _ in range(reader.read_length(_MAX_LIST_COUNT)):
        kernels.append((reader.read_name(), reader.read_integer(16)))
        reader.read_fixed(4 + 4 + 4 + 2)  # min_cost_ms to input_cost_ms_per_mib
    user_kernels = set()
    if not reader.is_at_end():
        layout_version = reader.read_integer(8)
        require(layout_version in (2, 3), f"{reader.label} has a version above 3, which needs a later release of this package")
        reader.read_fixed(4 * OWNER_COUNT)  # shares
        for kernel in kernels:
            if any(reader.read_fixed(DIGEST_BYTES)):
                user_kernels.add(kernel)
            reader.read_fixed(4)  # memory_mib
            reader.read_fixed(DIGEST_BYTES * reader.read_length(_MAX_VECTOR_COUNT))
            if layout_version == 3:
                reader.read_fixed(4 + 1)  # max_output_bytes and max_named_inputs
        reader.require_end()
    return Kernels(frozenset(kernels) - user_kernels, frozenset(user_kernels))
