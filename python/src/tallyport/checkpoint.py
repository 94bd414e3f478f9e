"""Signed checkpoints, and the records that they include."""

from dataclasses import dataclass

from .committee import Committee
from .errors import require
from .fields import Fields
from .layout import DIGEST_BYTES, MAX_PATH_LENGTH, OWNER_COUNT, QUORUM, SIGNATURE_BYTES, Reader, Tag
from .merkle import is_included


@dataclass(frozen=True)
class Checkpoint:
    """A signed checkpoint that has not been verified."""

    label: str
    body: bytes
    epoch: int
    height: int
    wall_time_ms: int
    record_count: int
    records_root: bytes
    signatures: list[tuple[int, bytes]]
    """Each has an owner's index."""

    def verify_signatures(self, committee: Committee) -> None:
        """Require that each listed signature is valid."""
        layout = committee.build_layout(Tag.CHECKPOINT, self.body)
        for owner_index, signature in self.signatures:
            committee.verify_seat_signature(owner_index, layout, signature, self.label)

    def verify_record(self, committee: Committee, layout: bytes, index: int, path: list[bytes], record_label: str) -> None:
        """Require that the checkpoint is final under committee, and has layout at index. The caller checks the epoch."""
        require(is_included(layout, index, self.record_count, path, self.records_root), f"{record_label} is not a record of {self.label}")
        signers = [owner_index for owner_index, _ in self.signatures]
        require(len(signers) == QUORUM, f"{self.label} has {len(signers)} signatures, expected {QUORUM}")
        require(signers == sorted(set(signers)), f"the signatures of {self.label} are not of distinct owners in the manifest's order")
        require(self.height >= committee.min_height, f"{self.label} has height {self.height}, expected at least {committee.min_height}")
        self.verify_signatures(committee)

    def verify_inclusion(self, committee: Committee, layout: bytes, inclusion: Fields) -> None:
        """Call verify_record with the fields index and path of inclusion."""
        path = inclusion.get_hex_list("path", MAX_PATH_LENGTH, DIGEST_BYTES)
        self.verify_record(committee, layout, inclusion.get_integer("index", 32), path, inclusion.path)


def decode_checkpoint(reader: Reader, label: str) -> Checkpoint:
    """Read a signed checkpoint."""
    start = reader.offset
    epoch, height = reader.read_integer(32), reader.read_integer(53)
    reader.read_fixed(DIGEST_BYTES)  # previous digest
    reader.read_integer(53)  # log clock
    wall_time_ms, record_count, records_root = reader.read_integer(53), reader.read_integer(32), reader.read_fixed(DIGEST_BYTES)
    reader.read_fixed(DIGEST_BYTES)  # state digest
    body = reader.content[start : reader.offset]
    signatures = [(reader.read_integer(8), reader.read_fixed(SIGNATURE_BYTES)) for _ in range(reader.read_length(OWNER_COUNT))]
    require(all(owner_index < OWNER_COUNT for owner_index, _ in signatures), f"{label} has an owner index above {OWNER_COUNT - 1}")
    return Checkpoint(label, body, epoch, height, wall_time_ms, record_count, records_root, signatures)


def parse_checkpoint(committee: Committee, fields: Fields) -> Checkpoint:
    """Read the JSON object of a signed checkpoint."""
    signatures = fields.get_objects("signatures", 0, OWNER_COUNT)
    parts = (
        fields.encode_integer("epoch", 32),
        fields.encode_integer("height", 53),
        fields.get_hex("previous_digest", DIGEST_BYTES),
        fields.encode_integer("clock_ms", 53),
        fields.encode_integer("wall_time_ms", 53),
        fields.encode_integer("record_count", 32),
        fields.get_hex("records_root", DIGEST_BYTES),
        fields.get_hex("state_digest", DIGEST_BYTES),
        bytes((len(signatures),)),
        *(bytes((committee.get_owner_index(entry),)) + entry.get_hex("signature", SIGNATURE_BYTES) for entry in signatures),
    )
    return decode_checkpoint(Reader(b"".join(parts), fields.path), fields.path)
