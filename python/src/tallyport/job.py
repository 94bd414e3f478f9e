"""A job as its device states it, and its comparison with a request in the log."""

from collections.abc import Mapping
from dataclasses import KW_ONLY, dataclass, field
from datetime import UTC, datetime, timedelta

from .errors import VerificationError
from .layout import NAME_PATTERN, compute_digest
from .request import Request

UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
MILLISECOND = timedelta(milliseconds=1)


@dataclass(frozen=True)
class Job:
    """What a certificate must be for. A value of None is neither sent to a gateway nor compared."""

    input: bytes | Mapping[str, bytes] = field(repr=False)
    """One input, or up to 16 by name, whose order counts, for a kernel that takes several."""
    kernel: str
    _: KW_ONLY
    parameters: str = ""
    """Such as "min_c=2&max_c=8". They are always compared, so state a gateway's default for the device too."""
    reference: str | None = None
    kernel_version: int | None = None
    cost_ms: int | None = None
    capture_time: datetime | None = None
    """Compared to the millisecond, which excludes the certificates of earlier jobs. A naive value is local time."""
    owner: str | None = None
    device: str | None = None
    key: str | None = None
    """The gateway's idempotency key. A certificate does not contain it."""

    def __post_init__(self) -> None:
        if isinstance(self.input, Mapping):
            object.__setattr__(self, "input", dict(self.input))  # Later changes to the caller's mapping must not affect the job.
        for name, content in self.get_named_inputs().items() or [("", self.input)]:
            if not isinstance(content, bytes):
                raise TypeError(f"input{f' {name!r}' if name else ''} is of type {type(content).__name__}, expected bytes, such as the content of a file")
        for name in self.get_named_inputs():
            if not (isinstance(name, str) and NAME_PATTERN.fullmatch(name)):
                raise ValueError(f"input has the name {name!r}, expected 1 to 64 letters, digits, dots, dashes and underscores")
        if not isinstance(self.parameters, str):
            raise TypeError(f"parameters is of type {type(self.parameters).__name__}, expected a string such as 'min_c=2&max_c=8'")

    def get_named_inputs(self) -> Mapping[str, bytes]:
        """Return input if it has names, and otherwise an empty mapping."""
        return self.input if isinstance(self.input, Mapping) else {}

    def join_input(self) -> bytes:
        """Return input, or the concatenation of the named inputs."""
        return self.input if isinstance(self.input, bytes) else b"".join(self.input.values())

    def get_capture_time_ms(self) -> int | None:
        """Return capture_time in Unix milliseconds, rounded down."""
        return None if self.capture_time is None else (self.capture_time.astimezone(UTC) - UNIX_EPOCH) // MILLISECOND


def verify_job(job: Job, job_id: str, request: Request) -> None:
    """Require that job_id and request are those of job."""
    owner, device, _ = job_id.split("/")
    if request.parameters is None:
        raise VerificationError(f"the certificate of {job_id} is sealed and has no job_key, so its parameters cannot be compared")
    content = job.join_input()
    named_inputs = [(name, compute_digest(part).hex()) for name, part in job.get_named_inputs().items()]
    comparisons = (
        ("input_bytes", request.input_bytes, len(content)),
        ("input_sha256", request.input_sha256.hex(), compute_digest(content).hex()),
        ("number of named inputs", len(request.named_inputs), len(named_inputs)),
        ("named_inputs", [(named.name, named.sha256.hex()) for named in request.named_inputs], named_inputs),
        ("kernel", request.kernel, job.kernel),
        ("parameters", request.parameters, job.parameters),
        ("reference", request.reference, job.reference),
        ("kernel_version", request.kernel_version, job.kernel_version),
        ("cost_ms", request.cost_ms, job.cost_ms),
        ("capture_time_ms", request.capture_time_ms, job.get_capture_time_ms()),
        ("owner", owner, job.owner),
        ("device", device, job.device),
    )
    for name, actual, expected in comparisons:
        if expected is not None and actual != expected:
            raise VerificationError(f"the certificate of {job_id} is valid, but for another job: it has {name} {actual!r}, expected {expected!r}")
