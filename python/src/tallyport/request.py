"""A job's ID and request."""

import re
from dataclasses import dataclass, field

from .committee import Committee
from .errors import require
from .fields import Fields
from .layout import (
    DIGEST_BYTES,
    MAX_NAME_BYTES,
    NAME_PATTERN,
    NONCE_BYTES,
    VERSION_2_MARKER,
    Reader,
    Tag,
    compute_digest,
    encode_bytes,
    encode_list,
)
from .seal import Purpose, derive_key, open_value

MAX_PARAMETERS_BYTES = 255
MAX_REFERENCE_BYTES = 128
_MAX_NAMED_INPUT_COUNT = 16
_MAX_SEAL_PART_BYTES = 1024
_JOB_ID_PATTERN = re.compile(rf"({NAME_PATTERN.pattern})/({NAME_PATTERN.pattern})/([1-9][0-9]{{0,15}})")


@dataclass(frozen=True)
class NamedInput:
    """A part of the input."""

    name: str
    sha256: bytes
    byte_count: int


@dataclass(frozen=True)
class Request:
    """What a device signed. The parameters and the reference of a sealed job are None without its key."""

    digest: bytes = field(repr=False)
    kernel: str
    kernel_version: int
    cost_ms: int
    parameters: str | None
    input_sha256: bytes
    input_bytes: int
    capture_time_ms: int
    reference: str | None
    named_inputs: tuple[NamedInput, ...]
    is_sealed: bool


def encode_job_id(committee: Committee, fields: Fields) -> bytes:
    """Return the field job_id as it is in a layout."""
    owner, device, sequence = fields.get_match("job_id", _JOB_ID_PATTERN, "owner/device/sequence").groups()
    owner_names = committee.get_owner_names()
    if owner not in owner_names or int(sequence) >= 1 << 53:
        fields.reject_value("job_id", "an owner of the manifest, and a sequence below 2^53")
    return bytes((owner_names.index(owner),)) + encode_bytes(device.encode(), MAX_NAME_BYTES) + int(sequence).to_bytes(8)


def parse_request(committee: Committee, job: Fields, *, allows_version_2: bool, job_key: bytes | None = None) -> Request:
    """Compute the digest of the fields job_id and request of job. job_key opens a sealed request."""
    fields = job.get_object("request")
    is_version_2 = allows_version_2 and "nonce" in fields
    seal = fields.get_object("seal") if is_version_2 and "seal" in fields else None
    named_inputs = _parse_named_inputs(fields) if is_version_2 and "named_inputs" in fields else ()
    body = (
        encode_job_id(committee, job),
        fields.get_hex("previous_digest", DIGEST_BYTES),
        fields.encode_name("kernel"),
        fields.encode_integer("kernel_version", 16),
        fields.encode_integer("cost_ms", 32),
        fields.encode_text("parameters", MAX_PARAMETERS_BYTES) if seal is None else b"\x00",
        fields.get_hex("input_sha256", DIGEST_BYTES),
        fields.encode_integer("input_bytes", 32),
        fields.encode_integer("capture_time_ms", 53),
        fields.encode_text("reference", MAX_REFERENCE_BYTES) if seal is None else seal.encode_text("blinded_reference", MAX_REFERENCE_BYTES),
    )
    parts = (VERSION_2_MARKER, *body, _encode_extension(fields, named_inputs, seal)) if is_version_2 else body
    parameters, reference = fields.get_text("parameters", MAX_PARAMETERS_BYTES), fields.get_text("reference", MAX_REFERENCE_BYTES)
    is_opened = seal is None or job_key is not None
    if seal is not None:
        expected = ("", "") if job_key is None else _open_fields(committee, seal, job_key)
        require((parameters, reference) == expected, f"the parameters and the reference of a sealed job are {(parameters, reference)}, expected {expected}")
    return Request(
        digest=compute_digest(committee.build_layout(Tag.REQUEST, *parts)),
        kernel=fields.get_name("kernel"),
        kernel_version=fields.get_integer("kernel_version", 16),
        cost_ms=fields.get_integer("cost_ms", 32),
        parameters=parameters if is_opened else None,
        input_sha256=fields.get_hex("input_sha256", DIGEST_BYTES),
        input_bytes=fields.get_integer("input_bytes", 32),
        capture_time_ms=fields.get_integer("capture_time_ms", 53),
        reference=reference if is_opened else None,
        named_inputs=named_inputs,
        is_sealed=seal is not None,
    )


def _parse_named_inputs(request: Fields) -> tuple[NamedInput, ...]:
    named_inputs = tuple(
        NamedInput(entry.get_name("name"), entry.get_hex("sha256", DIGEST_BYTES), entry.get_integer("bytes", 32))
        for entry in request.get_objects("named_inputs", 1, _MAX_NAMED_INPUT_COUNT)
    )
    require(len({entry.name for entry in named_inputs}) == len(named_inputs), "named_inputs repeats a name")
    total_bytes = sum(entry.byte_count for entry in named_inputs)
    if request.get_integer("input_bytes", 32) != total_bytes:
        request.reject_value("input_bytes", f"{total_bytes}, the sum of named_inputs")
    return named_inputs


def _get_nonzero_hex(fields: Fields, key: str, byte_count: int) -> bytes:
    value = fields.get_hex(key, byte_count)
    return value if any(value) else fields.reject_value(key, "a value that is not zero")


def _encode_extension(request: Fields, named_inputs: tuple[NamedInput, ...], seal: Fields | None) -> bytes:
    parts = [
        _get_nonzero_hex(request, "nonce", NONCE_BYTES),
        encode_list([encode_bytes(entry.name.encode(), MAX_NAME_BYTES) + entry.sha256 + entry.byte_count.to_bytes(4) for entry in named_inputs]),
        bytes((seal is not None,)),
    ]
    if seal is not None:
        parts.append(_get_nonzero_hex(seal, "key_digest", DIGEST_BYTES))
        parts += (encode_bytes(seal.get_base64(key, _MAX_SEAL_PART_BYTES), _MAX_SEAL_PART_BYTES) for key in ("fields_base64", "wrapped_keys_base64"))
    return b"".join(parts)


def _open_fields(committee: Committee, seal: Fields, job_key: bytes) -> tuple[str, str]:
    require(derive_key(committee, job_key, Purpose.KEY_DIGEST) == seal.get_hex("key_digest", DIGEST_BYTES), "job_key is not the key of the request's seal")
    reader = Reader(open_value(committee, job_key, Purpose.FIELDS, seal.get_base64("fields_base64", _MAX_SEAL_PART_BYTES)), "the sealed fields")
    values = reader.read_text(MAX_PARAMETERS_BYTES), reader.read_text(MAX_REFERENCE_BYTES)
    reader.require_end()
    return values
