"""The JSON rules and the header that certificate and evidence files share."""

import json
from typing import NoReturn

from .errors import VerificationError, require
from .fields import Fields
from .layout import DIGEST_BYTES
from .manifest import Manifest

MAX_EPOCH = 1024
MAX_EPOCH_PROOF_BYTES = 64 << 10
_MAX_EPOCH_PROOF_CHARACTERS = (MAX_EPOCH_PROOF_BYTES + 2) // 3 * 4
_MAX_BASE_BYTES = 1 << 20
MAX_FILE_BYTES = _MAX_BASE_BYTES + MAX_EPOCH * _MAX_EPOCH_PROOF_CHARACTERS


def _reject_number(text: str) -> NoReturn:
    raise VerificationError(f"the file has the number {text[:40]}, expected an integer without a sign, fraction or exponent")


def _parse_integer(text: str) -> int:
    return _reject_number(text) if text.startswith("-") else int(text)


def _build_object(pairs: list[tuple[str, object]]) -> dict[str, object]:
    values: dict[str, object] = {}
    for key, value in pairs:
        if key in values:
            raise VerificationError(f"the field {key[:80]!r} is repeated")
        values[key] = value
    return values


def parse_proof_file(manifest: Manifest, content: bytes, file_format: str, max_version: int) -> tuple[Fields, int]:
    """Return the fields and the version of a file of file_format that belongs to manifest."""
    require(len(content) <= MAX_FILE_BYTES, f"the file has {len(content)} bytes, expected at most {MAX_FILE_BYTES}")
    try:
        values = json.loads(
            str(content, "utf-8-sig"),
            object_pairs_hook=_build_object,
            parse_int=_parse_integer,
            parse_float=_reject_number,
            parse_constant=_reject_number,
        )
    except (ValueError, RecursionError) as error:
        raise VerificationError(f"the file is not JSON in UTF-8: {error}") from None
    require(isinstance(values, dict), "the file is not a JSON object")
    fields = Fields(values)
    fields.get_choice("format", (file_format,))
    version = fields.get_integer("version", 32)
    if not 1 <= version <= max_version:
        fields.reject_value("version", f"1 to {max_version}; a later version needs a later release of this package")
    consortium_id = fields.get_hex("consortium_id", DIGEST_BYTES).hex()
    require(consortium_id == manifest.consortium_id, f"the file is of consortium {consortium_id}, but the manifest is of {manifest.consortium_id}")
    base_bytes = len(content)
    if "epoch_proofs" in fields:
        proofs = fields.get_list("epoch_proofs", 1, MAX_EPOCH)
        base_bytes -= sum(len(proofs.get_text(index, _MAX_EPOCH_PROOF_CHARACTERS)) for index in proofs)
    require(base_bytes <= _MAX_BASE_BYTES, f"the file has {base_bytes} bytes apart from its epoch proofs, expected at most {_MAX_BASE_BYTES}")
    return fields, version
