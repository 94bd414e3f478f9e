"""Epoch proofs, which lead from the founding manifest to the committee that signed a file."""

from .checkpoint import decode_checkpoint
from .committee import Committee
from .errors import require
from .fields import Fields
from .layout import DIGEST_BYTES, KEY_BYTES, MAX_PATH_LENGTH, OWNER_COUNT, QUORUM, SIGNATURE_BYTES, Reader, Tag, compute_digest
from .manifest import Manifest, Owner, decode_manifest_body
from .prooffile import MAX_EPOCH, MAX_EPOCH_PROOF_BYTES
from .signature import is_valid_signature

_MAX_MANIFEST_BYTES = 49152
_MAX_ADDRESS_BYTES = 255
_MAX_SIGNATURE_COUNT = 28


def follow_epoch_proofs(manifest: Manifest, file: Fields, *, omits_epochs: bool) -> list[Committee]:
    """Return the founding committee, and that of each proof in file.

    If omits_epochs is true, the proofs are committee proofs. Otherwise the result's indexes are epochs.
    """
    consortium_id = bytes.fromhex(manifest.consortium_id)
    committees = [Committee(consortium_id, 0, manifest.body.owners, manifest.body.kernels, consortium_id, 1)]
    if "epoch_proofs" not in file:
        return committees
    used_values: set[str | bytes] = set()
    proofs = file.get_list("epoch_proofs", 1, MAX_EPOCH)
    for index in proofs:
        previous = committees[-1]
        used_values.update(previous.get_owner_names(), *(owner.get_keys() for owner in previous.owners))
        reader = Reader(proofs.get_base64(index, MAX_EPOCH_PROOF_BYTES), f"{proofs.path}.{index}")
        committee = _verify_epoch_proof(previous, reader, used_values)
        if omits_epochs:
            require(committee.owners != previous.owners, f"{reader.label} does not change the committee")
        else:
            require(committee.epoch == previous.epoch + 1, f"{reader.label} is of epoch {committee.epoch}, expected {previous.epoch + 1}")
        committees.append(committee)
    return committees


def _verify_epoch_proof(previous: Committee, reader: Reader, used_values: set[str | bytes]) -> Committee:
    label = reader.label
    epoch, previous_digest = reader.read_integer(32), reader.read_fixed(DIGEST_BYTES)
    require(previous.epoch < epoch <= MAX_EPOCH, f"{label} is of epoch {epoch}, expected {previous.epoch + 1} to {MAX_EPOCH}")
    require(epoch > previous.epoch + 1 or previous_digest == previous.amendment_digest, f"{label} does not follow the amendment of epoch {previous.epoch}")
    reader.read_integer(53)  # expiry
    body = decode_manifest_body(reader.read_bytes(_MAX_MANIFEST_BYTES), f"the manifest of {label}")
    for _ in range(OWNER_COUNT):
        reader.read_text(_MAX_ADDRESS_BYTES)
    amendment = previous.build_layout(Tag.AMENDMENT, reader.content[: reader.offset])
    signatures = [(reader.read_fixed(KEY_BYTES), reader.read_fixed(SIGNATURE_BYTES)) for _ in range(reader.read_length(_MAX_SIGNATURE_COUNT))]
    signed_amendment = previous.build_layout(Tag.SIGNED_AMENDMENT, reader.content[: reader.offset])
    checkpoint = decode_checkpoint(reader, f"the checkpoint of {label}")
    index = reader.read_integer(32)
    path = [reader.read_fixed(DIGEST_BYTES) for _ in range(reader.read_length(MAX_PATH_LENGTH))]
    reader.require_end()

    require(checkpoint.epoch == epoch - 1, f"{checkpoint.label} is of epoch {checkpoint.epoch}, expected {epoch - 1}")
    checkpoint.verify_record(previous, signed_amendment, index, path, "the amendment")
    for key, signature in signatures:
        require(is_valid_signature(key, amendment, signature), f"{label} has an invalid signature for the key {key.hex()}")
    _verify_changes(previous.owners, body.owners, {key for key, _ in signatures}, used_values, label)
    return Committee(previous.consortium_id, epoch, body.owners, body.kernels, compute_digest(amendment), checkpoint.height + 1)


def _verify_changes(old_owners: tuple[Owner, ...], new_owners: tuple[Owner, ...], signers: set[bytes], used_values: set[str | bytes], label: str) -> None:
    root_count = sum(owner.root_key in signers for owner in old_owners)
    require(root_count >= QUORUM, f"{label} is signed by {root_count} root keys, expected at least {QUORUM}")
    replaced_count = 0
    for old, new in zip(old_owners, new_owners, strict=True):
        new_keys = set(new.get_keys()) if new.name != old.name else {key for key, old_key in zip(new.get_keys(), old.get_keys(), strict=True) if key != old_key}
        require(new_keys <= signers, f"{label} is not signed by each new key of {new.name}")
        require(used_values.isdisjoint(new_keys), f"{label} gives {new.name} a key of an earlier epoch")
        if new.name != old.name:
            replaced_count += 1
            require(new.name not in used_values, f"{label} reuses the name {new.name} of an earlier epoch")
        elif new_keys:
            require(old.root_key in signers, f"{label} changes a key of {old.name} without the signature of its root key")
    require(replaced_count <= 1, f"{label} replaces {replaced_count} owners, expected at most 1")
