"""The published test vectors."""

from datetime import UTC, datetime

from port import REPOSITORY_DIRECTORY
from tallyport import Job

VECTOR_DIRECTORY = REPOSITORY_DIRECTORY / "docs/vectors"


def read_vector(name):
    return (VECTOR_DIRECTORY / name).read_bytes()


def list_vectors(directory):
    names = sorted(f"{directory}/{path.name}" for path in (VECTOR_DIRECTORY / directory).iterdir())
    assert names
    return names


VECTOR_JOB = Job(
    read_vector("input.csv"),
    "cold-chain",
    parameters="min_c=2&max_c=8",
    reference='MSKU1234565 <Bjørnøya> "7"',
    kernel_version=1,
    cost_ms=200,
    capture_time=datetime(2027, 1, 1, tzinfo=UTC),
    owner="owner2",
    device="reefer-17",
)
