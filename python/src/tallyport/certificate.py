"""Offline verification of a certificate file of any version."""

from dataclasses import dataclass, field

from .checkpoint import parse_checkpoint
from .committee import Committee
from .direct import DIRECT_VERSION, verify_direct_votes
from .epochs import follow_epoch_proofs
from .errors import require
from .fields import Fields
from .job import Job, verify_job
from .layout import KEY_BYTES, VOTE_QUORUM, Tag, encode_bytes
from .manifest import Manifest
from .prooffile import MAX_EPOCH, parse_proof_file
from .request import Request, encode_job_id, parse_request
from .seal import Purpose, open_value
from .votes import (
    MAX_OUTPUT_BYTES,
    MAX_VERSION_1_OUTPUT_BYTES,
    STATUSES,
    compute_commitment,
    encode_committee,
    encode_outcome,
    verify_seat_vote,
    verify_worker_vote,
)

CERTIFICATE_FORMAT = "tallyport-certificate"


@dataclass(frozen=True)
class Certificate:
    """The verified outcome of a job."""

    job_id: str
    status: str
    """Either "certified", or the reason of a failure, such as "deadline_exceeded"."""
    output: str | None
    """The kernel's JSON object, with the key "error" if it rejected the input. None for a failure, or a sealed job without its key."""
    request: Request
    owners: tuple[str, ...]
    """The three owners that voted for the output."""
    height: int
    wall_time_ms: int
    """The seats' time of the outcome, in Unix milliseconds. In a direct certificate, this and height are those of the assignment."""
    content: bytes = field(repr=False)
    """The file, to store or to pass on."""
    is_direct: bool = False
    """Whether seats endorsed the votes outside the log. If two owners lied and another seat's key has leaked or its disk lost data, the log
    may then have another outcome. For a dispute, fetch the log's certificate."""


def verify_certificate(manifest: Manifest, content: bytes, job: Job | None = None) -> Certificate:
    """Return the outcome that the file content proves, which may be a failure.

    Raises VerificationError if the file is invalid, or if job is given and the file is for another job.
    """
    file, version = parse_proof_file(manifest, content, CERTIFICATE_FORMAT, max_version=DIRECT_VERSION)
    committees = follow_epoch_proofs(manifest, file, omits_epochs=version >= 3)
    committee = committees[-1]
    job_key = file.get_hex("job_key", KEY_BYTES) if "job_key" in file else None
    request = parse_request(committee, file, allows_version_2=version >= 3, job_key=job_key)
    require(request.is_sealed or job_key is None, "the file has a job_key, but its request has no seal")
    status = STATUSES[file.get_choice("status", STATUSES)]
    max_output_bytes = MAX_OUTPUT_BYTES if version == 3 else MAX_VERSION_1_OUTPUT_BYTES
    output = file.get_text("output", max_output_bytes)
    require(status == "certified" or not output, f"the file has an output, but its status is {status}")
    logged_output = _get_sealed_output(committee, file, output, job_key) if request.is_sealed and status == "certified" else output.encode()
    votes = _get_votes(committee, file, VOTE_QUORUM if status == "certified" else 0)
    if version == DIRECT_VERSION:
        require(status == "certified" and not request.is_sealed, f"version {DIRECT_VERSION} needs the status certified and no seal")
        height, wall_time_ms = verify_direct_votes(committee, file, votes, request.digest, logged_output)
    else:
        outcome = encode_outcome(committee, encode_job_id(committee, file), request.digest, status, encode_bytes(logged_output, max_output_bytes), votes)
        height, wall_time_ms = _verify_logged_outcome(committees, file, version, votes, outcome, request.digest, logged_output)
    file.reject_unread()

    job_id = file.get_text("job_id", 255)
    if job is not None:
        verify_job(job, job_id, request)
    has_output = status == "certified" and (job_key is not None or not request.is_sealed)
    owners = tuple(vote.get_name("owner") for vote in votes)
    return Certificate(job_id, status, output if has_output else None, request, owners, height, wall_time_ms, bytes(content), version == DIRECT_VERSION)


def _verify_logged_outcome(
    committees: list[Committee], file: Fields, version: int, votes: list[Fields], outcome: bytes, request_digest: bytes, logged_output: bytes
) -> tuple[int, int]:
    committee = committees[-1]
    checkpoint = parse_checkpoint(committee, file.get_object("checkpoint"))
    if version == 3:
        outcome = encode_committee(file.get_object("committee"), committee.epoch) + outcome
        require(committee.epoch <= checkpoint.epoch <= MAX_EPOCH, f"checkpoint.epoch is {checkpoint.epoch}, expected {committee.epoch} to {MAX_EPOCH}")
        for vote in votes:
            verify_worker_vote(committee, vote, request_digest, compute_commitment(committee, vote, request_digest, logged_output))
    else:
        require(checkpoint.epoch == committee.epoch, f"checkpoint.epoch is {checkpoint.epoch}, but the epoch proofs end at {committee.epoch}")
        require((version == 1) == (committee.epoch == 0), f"version is {version}, which is not that of a file of epoch {committee.epoch}")
        for vote in votes:
            _verify_vote_epoch(committees, vote)
            verify_seat_vote(committee, vote, request_digest, logged_output)
    checkpoint.verify_inclusion(committee, committee.build_layout(Tag.OUTCOME, outcome), file.get_object("outcome"))
    return checkpoint.height, checkpoint.wall_time_ms


def _get_votes(committee: Committee, file: Fields, vote_count: int) -> list[Fields]:
    votes = file.get_objects("votes", vote_count, vote_count)
    require(len({committee.get_owner_index(vote) for vote in votes}) == vote_count, "the votes are not of distinct owners")
    return votes


def _get_sealed_output(committee: Committee, file: Fields, output: str, job_key: bytes | None) -> bytes:
    sealed_output = b""
    if "sealed_output_base64" in file:
        sealed_output = file.get_base64("sealed_output_base64", MAX_OUTPUT_BYTES) or file.reject_value("sealed_output_base64", "no field if it is empty")
    if job_key is None:
        require(not output, "the file has an output, but is sealed and has no job_key")
    else:
        require(output.encode() == open_value(committee, job_key, Purpose.OUTPUT, sealed_output), "output differs from the sealed output")
    return sealed_output


def _verify_vote_epoch(committees: list[Committee], vote: Fields) -> None:
    epoch, owner_index = vote.get_integer("epoch", 32), committees[-1].get_owner_index(vote)
    if epoch >= len(committees) or committees[epoch].owners[owner_index].seat_signing_key != committees[-1].owners[owner_index].seat_signing_key:
        vote.reject_value("epoch", "the checkpoint's, or an earlier one with the same signing key")
