"""The two kinds of vote, and the outcome that counts them."""

from .committee import Committee
from .errors import require
from .fields import Fields
from .layout import (
    DIGEST_BYTES,
    KEY_BYTES,
    MAX_PATH_LENGTH,
    NONCE_BYTES,
    OWNER_COUNT,
    QUORUM,
    SIGNATURE_BYTES,
    VERSION_2_MARKER,
    VOTE_QUORUM,
    Tag,
    compute_digest,
    encode_bytes,
    encode_list,
)
from .merkle import is_included
from .signature import is_valid_signature

MAX_VERSION_1_OUTPUT_BYTES = 1024
MAX_OUTPUT_BYTES = 66560
STATUSES = (
    "certified",
    "invalid_request",
    "input_unavailable",
    "no_agreement",
    "deadline_exceeded",
    "kernel_unavailable",
    "kernel_crashed",
    "kernel_timeout",
    "kernel_memory_exceeded",
    "kernel_output_invalid",
)


def verify_seat_vote(committee: Committee, vote: Fields, request_digest: bytes, output: bytes) -> None:
    """Require that vote is in a batch that its owner's seat signed. The caller checks the batch's epoch."""
    layout = committee.build_layout(Tag.SEAT_VOTE, request_digest, committee.encode_worker(vote), encode_bytes(output, MAX_VERSION_1_OUTPUT_BYTES))
    verify_batch_leaf(committee, vote, layout, vote.encode_integer("epoch", 32))


def verify_batch_leaf(committee: Committee, vote: Fields, layout: bytes, encoded_epoch: bytes) -> None:
    """Require that layout is in the batch that vote describes, and that its owner's seat signed that."""
    owner_index = committee.get_owner_index(vote)
    root, path = vote.get_hex("votes_root", DIGEST_BYTES), vote.get_hex_list("path", MAX_PATH_LENGTH, DIGEST_BYTES)
    is_in_batch = is_included(layout, vote.get_integer("index", 32), vote.get_integer("vote_count", 32), path, root)
    require(is_in_batch, f"{vote.path} is not a vote of its batch for this request and output")
    batch = committee.build_layout(Tag.VOTE_BATCH, encoded_epoch, bytes((owner_index,)), vote.encode_integer("vote_count", 32), root)
    committee.verify_seat_signature(owner_index, batch, vote.get_hex("signature", SIGNATURE_BYTES), vote.path)


def compute_commitment(committee: Committee, vote: Fields, request_digest: bytes, output: bytes) -> bytes:
    """Return the digest with which the owner of vote commits to output."""
    return compute_digest(committee.build_layout(Tag.OUTPUT_COMMITMENT, request_digest, bytes((committee.get_owner_index(vote),)), compute_digest(output)))


def verify_worker_vote(committee: Committee, vote: Fields, request_digest: bytes, commitment: bytes) -> bytes:
    """Verify the delegation and the signature of vote, and return the body of its counted vote without the output."""
    worker, key = committee.encode_worker(vote), vote.get_hex("key", KEY_BYTES)
    signature, delegation_signature = vote.get_hex("signature", SIGNATURE_BYTES), vote.get_hex("delegation_signature", SIGNATURE_BYTES)
    delegation = committee.build_layout(Tag.DELEGATION, worker, key)
    committee.verify_seat_signature(committee.get_owner_index(vote), delegation, delegation_signature, f"the delegation of {vote.path}")
    body = request_digest + worker + vote.get_hex("acceptance_nonce", NONCE_BYTES) + vote.encode_integer("kernel_revision", 16) + commitment
    is_signed = is_valid_signature(key, committee.build_layout(Tag.WORKER_VOTE, body), signature)
    require(is_signed, f"{vote.path} has no valid signature of its worker for this request and output")
    return body + signature + key + delegation_signature


def encode_committee(fields: Fields, expected_epoch: int) -> bytes:
    """Return the start of an outcome body of version 2, from the JSON object of its committee."""
    counts = {"owner_count": OWNER_COUNT, "quorum": QUORUM, "vote_quorum": VOTE_QUORUM}
    for key, expected in {"epoch": expected_epoch, **counts}.items():
        if fields.get_integer(key, 32) != expected:
            fields.reject_value(key, str(expected))
    return VERSION_2_MARKER + expected_epoch.to_bytes(4) + bytes(counts.values())


def encode_outcome(committee: Committee, job_id: bytes, request_digest: bytes, status: str, encoded_output: bytes, votes: list[Fields]) -> bytes:
    """Return the part of an outcome body that both versions have."""
    encoded_votes = encode_list([committee.encode_worker(vote) + vote.encode_integer("height", 53) for vote in votes])
    return job_id + request_digest + bytes((STATUSES.index(status) + 1,)) + encoded_output + encoded_votes
