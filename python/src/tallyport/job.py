"""A job as its device states it, and its comparison with a request in the log."""

from dataclasses import KW_ONLY, dataclass, field
from datetime import UTC, datetime, timedelta

from .errors import VerificationError
from .layout import compute_digest
from .request import Request

UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
MILLISECOND = timedelta(milliseconds=1)


@dataclass(frozen=True)
class Job:
    """What a certificate must be for. A value of None is neither sent to a gateway nor compared."""

    input: bytes = field(repr=False)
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
        if not isinstance(self.input, bytes):
            raise TypeError(f"input is of type {type(self.input).__name__}, expected bytes, such as the content of a file")
        if not isinstance(self.parameters, str):
            raise TypeError(f"parameters is of type {type(self.parameters).__name__}, expected a string such as 'min_c=2&max_c=8'")

    def get_capture_time_ms(self) -> int | None:
        """Return capture_time in Unix milliseconds, rounded down."""
        return None if self.capture_time is None else (self.capture_time.astimezone(UTC) - UNIX_EPOCH) // MILLISECOND


def verify_job(job: Job, job_id: str, request: Request) -> None:
    """Require that job_id and request are those of job."""
    owner, device, _ = job_id.split("/")
    if request.parameters is None:
        raise VerificationError(f"the certificate of {job_id} is sealed and has no job_key, so its parameters cannot be compared")
    comparisons = (
        ("input_bytes", request.input_bytes, len(job.input)),
        ("input_sha256", request.input_sha256.hex(), compute_digest(job.input).hex()),
        ("number of named inputs", len(request.named_inputs), 0),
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
