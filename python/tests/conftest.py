import subprocess
from pathlib import Path

import pytest

import tallyport
from port import REPOSITORY_DIRECTORY, Port


@pytest.fixture(scope="session")
def vector_manifest():
    return tallyport.load_manifest(REPOSITORY_DIRECTORY / "docs/vectors/consortium.toml")


@pytest.fixture(scope="session")
def port(tmp_path_factory):
    directory: Path = tmp_path_factory.mktemp("port")
    subprocess.run(["go", "build", "-o", directory / "tallyport", "./cmd/tallyport"], cwd=REPOSITORY_DIRECTORY, check=True)
    port = Port(directory)
    try:
        port.start()
        yield port
    finally:
        port.stop()
