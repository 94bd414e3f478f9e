"""The endorsements of a direct certificate."""

from .committee import Committee
from .errors import require
from .fields import Fields
from .layout import DIGEST_BYTES, QUORUM, VERSION_2_MARKER, Tag, encode_bytes
from .prooffile import MAX_EPOCH
from .votes import MAX_VERSION_1_OUTPUT_BYTES, compute_commitment, encode_committee, verify_batch_leaf, verify_worker_vote

DIRECT_VERSION = 4


def verify_direct_votes(committee: Committee, file: Fields, votes: list[Fields], request_digest: bytes, output: bytes) -> tuple[int, int]:
    """Verify the votes and their endorsements, and return the height and the wall time of the job's ack."""
    ack = file.get_object("ack")
    epoch, height = ack.get_integer("epoch", 32), ack.get_integer("height", 53)
    require(committee.epoch <= epoch <= MAX_EPOCH, f"ack.epoch is {epoch}, expected {committee.epoch} to {MAX_EPOCH}")
    require(height >= committee.min_height, f"ack.height is {height}, expected at least {committee.min_height}")
    layout = committee.build_layout(
        Tag.TRIPLE,
        encode_committee(file.get_object("committee"), committee.epoch).removeprefix(VERSION_2_MARKER),
        request_digest,
        ack.encode_integer("height", 53),
        ack.encode_integer("wall_time_ms", 53),
        encode_bytes(output, MAX_VERSION_1_OUTPUT_BYTES),
        *(verify_worker_vote(committee, vote, request_digest, compute_commitment(committee, vote, request_digest, output))[DIGEST_BYTES:] for vote in votes),
    )
    endorsements = file.get_objects("endorsements", QUORUM, QUORUM)
    signers = [committee.get_owner_index(endorsement) for endorsement in endorsements]
    require(signers == sorted(set(signers)), "the endorsements are not of distinct owners in the manifest's order")
    for endorsement in endorsements:
        verify_batch_leaf(committee, endorsement, layout, ack.encode_integer("epoch", 32))
    return height, ack.get_integer("wall_time_ms", 53)
