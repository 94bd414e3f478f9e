"""Offline verification of evidence that an owner cheated."""

from dataclasses import dataclass

from .checkpoint import parse_checkpoint
from .committee import Committee
from .epochs import follow_epoch_proofs
from .errors import require
from .fields import Fields
from .layout import DIGEST_BYTES, OWNER_COUNT, SIGNATURE_BYTES, VOTE_QUORUM, Tag, encode_bytes, encode_list
from .manifest import Manifest
from .prooffile import parse_proof_file
from .request import Request, encode_job_id, parse_request
from .votes import (
    MAX_OUTPUT_BYTES,
    MAX_VERSION_1_OUTPUT_BYTES,
    compute_commitment,
    encode_committee,
    encode_outcome,
    verify_seat_vote,
    verify_worker_vote,
)

# The list that each kind uses, and its length.
_STATEMENTS = {
    "forged_vote": ("votes", 1 + VOTE_QUORUM),
    "conflicting_votes": ("votes", 2),
    "conflicting_blocks": ("blocks", 2),
    "conflicting_checkpoints": ("checkpoints", 2),
}


@dataclass(frozen=True)
class Evidence:
    """A verified proof that an owner's key signed a forged result, or contradicting statements."""

    kind: str
    accused: str
    request: Request | None
    """The job that the votes were for, if the file names it."""


def verify_evidence(manifest: Manifest, content: bytes) -> Evidence:
    """Return what the file content proves, or raise VerificationError."""
    file, version = parse_proof_file(manifest, content, "tallyport-evidence", max_version=4)
    committees = follow_epoch_proofs(manifest, file, omits_epochs=False)
    committee = committees[-1]
    require(version > 2 or (version == 1) == (committee.epoch == 0), f"version is {version}, which is not that of a file of epoch {committee.epoch}")
    kinds = ("forged_vote",) if version == 4 else tuple(_STATEMENTS)
    kind = kinds[file.get_choice("kind", kinds)]
    accused = committee.get_owner_index(file, "accused")
    list_key, count = ("", 0) if version == 4 else _STATEMENTS[kind]
    lists = {key: file.get_objects(key, count * (key == list_key), count * (key == list_key)) for key in ("votes", "blocks", "checkpoints")}
    for statement in lists.get(list_key, []):
        _require_epoch(committee, statement)

    request = None
    if list_key == "blocks":
        _verify_blocks(committee, accused, lists[list_key])
    elif list_key == "checkpoints":
        _verify_checkpoints(committee, accused, lists[list_key])
    else:
        digest = _verify_forgery(committee, accused, file.get_object("forgery")) if version == 4 else _verify_votes(committee, accused, lists[list_key])
        request = _verify_job(committees, file, version, digest)
    require(version != 3 or request is not None, "a file of version 3 needs votes and the field job")
    file.reject_unread()
    return Evidence(kind, committee.owners[accused].name, request)


def _require_epoch(committee: Committee, statement: Fields) -> None:
    if statement.get_integer("epoch", 32) != committee.epoch:
        statement.reject_value("epoch", f"{committee.epoch}, at which the epoch proofs end")


def _require_accused(committee: Committee, accused: int, statement: Fields, key: str) -> None:
    if committee.get_owner_index(statement, key) != accused:
        statement.reject_value(key, f"the accused, {committee.owners[accused].name}")


def _verify_job(committees: list[Committee], file: Fields, version: int, request_digest: bytes) -> Request | None:
    user_kernels = {kernel for committee in committees for kernel in committee.kernels.pinned}
    if version < 3 or "job" not in file:
        require(version != 4, "a file of version 4 needs the field job, since honest votes may differ for a released user's kernel")
        require(not user_kernels, "the file needs the field job, since honest votes may differ for the manifest's user kernels")
        return None
    request = parse_request(committees[-1], file.get_object("job"), allows_version_2=version == 4)
    require(request.digest == request_digest, "job is not the request that the votes are for")
    require((request.kernel, request.kernel_version) not in user_kernels, f"{request.kernel} is a user's kernel, for which honest votes may differ")
    is_built_in = any((request.kernel, request.kernel_version) in committee.kernels.built_in for committee in committees)
    require(is_built_in or version != 4, f"{request.kernel} is not a built-in kernel, so honest votes may differ")
    return request


def _verify_votes(committee: Committee, accused: int, votes: list[Fields]) -> bytes:
    request_digest = votes[0].get_hex("request_digest", DIGEST_BYTES)
    outputs = [vote.get_base64("output_base64", MAX_VERSION_1_OUTPUT_BYTES) for vote in votes]
    for vote, output in zip(votes, outputs, strict=True):
        require(vote.get_hex("request_digest", DIGEST_BYTES) == request_digest, "the votes are for different requests")
        verify_seat_vote(committee, vote, request_digest, output)
    _require_accused(committee, accused, votes[0], "owner")
    require(outputs[0] != outputs[1], "the first two votes have the same output")
    if len(votes) == 2:
        _require_accused(committee, accused, votes[1], "owner")
    else:
        require(len(set(outputs[1:])) == 1, "the last three votes have different outputs")
        require(len({committee.get_owner_index(vote) for vote in votes[1:]}) == VOTE_QUORUM, "the last three votes are not of distinct owners")
    return request_digest


def _verify_blocks(committee: Committee, accused: int, blocks: list[Fields]) -> None:
    layouts = [_build_block_header(committee, block) for block in blocks]
    for block, layout in zip(blocks, layouts, strict=True):
        _require_accused(committee, accused, block, "author")
        committee.verify_seat_signature(accused, layout, block.get_hex("signature", SIGNATURE_BYTES), block.path)
    require(blocks[0].get_integer("round", 53) == blocks[1].get_integer("round", 53), "the blocks are of different rounds")
    require(layouts[0] != layouts[1], "the blocks are identical")


def _build_block_header(committee: Committee, block: Fields) -> bytes:
    def encode_slot(fields: Fields) -> bytes:
        return fields.encode_integer("round", 53) + bytes((committee.get_owner_index(fields, "author"),))

    return committee.build_layout(
        Tag.BLOCK_HEADER,
        block.encode_integer("epoch", 32),
        encode_slot(block),
        block.encode_integer("clock_ms", 53),
        block.encode_integer("wall_time_ms", 53),
        encode_list([encode_slot(parent) + parent.get_hex("digest", DIGEST_BYTES) for parent in block.get_objects("parents", 0, OWNER_COUNT)]),
        block.get_hex("payload_digest", DIGEST_BYTES),
    )


def _verify_checkpoints(committee: Committee, accused: int, statements: list[Fields]) -> None:
    first, second = (parse_checkpoint(committee, statement) for statement in statements)
    for checkpoint in (first, second):
        require([signer for signer, _ in checkpoint.signatures] == [accused], f"{checkpoint.label} must have the accused's signature alone")
        checkpoint.verify_signatures(committee)
    require(first.height == second.height, "the checkpoints are of different heights")
    require(first.body != second.body, "the checkpoints are identical")


def _verify_forgery(committee: Committee, accused: int, forgery: Fields) -> bytes:
    request_digest, vote, outcome = forgery.get_hex("request_digest", DIGEST_BYTES), forgery.get_object("vote"), forgery.get_object("outcome")
    _require_accused(committee, accused, vote, "owner")
    commitment = vote.get_hex("commitment", DIGEST_BYTES)
    forged_output, output = vote.get_base64("output_base64", MAX_OUTPUT_BYTES), outcome.get_base64("output_base64", MAX_OUTPUT_BYTES)
    require(not forged_output or commitment == compute_commitment(committee, vote, request_digest, forged_output), "the vote does not commit to its own output")
    require(commitment != compute_commitment(committee, vote, request_digest, output), "the vote commits to the certified output")
    counted_vote = verify_worker_vote(committee, vote, request_digest, commitment) + encode_bytes(forged_output, MAX_OUTPUT_BYTES)
    votes, committee_fields = outcome.get_objects("votes", 0, VOTE_QUORUM), outcome.get_object("committee")
    outcome_body = encode_committee(committee_fields, committee_fields.get_integer("epoch", 32)) + encode_outcome(
        committee, encode_job_id(committee, outcome), request_digest, "certified", encode_bytes(output, MAX_OUTPUT_BYTES), votes
    )
    for record, tag, body in ((vote, Tag.COUNTED_VOTE, counted_vote), (outcome, Tag.OUTCOME, outcome_body)):
        checkpoint = record.get_object("checkpoint")
        _require_epoch(committee, checkpoint)
        parse_checkpoint(committee, checkpoint).verify_inclusion(committee, committee.build_layout(tag, body), record)
    return request_digest
