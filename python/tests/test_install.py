import json
import os
import shutil
import subprocess
import sys

import pytest

from port import REPOSITORY_DIRECTORY


@pytest.mark.parametrize("source", ["wheel", "git"])
def test_installed_package_runs_camera_example(port, tmp_path, source):
    def run_command(*arguments, **options):
        return subprocess.run(arguments, **{"cwd": tmp_path, **options}, check=True, stdout=subprocess.PIPE, text=True).stdout

    shutil.copytree(REPOSITORY_DIRECTORY / "python", tmp_path / "python", ignore=shutil.ignore_patterns(".*", "build", "*.egg-info", "__pycache__"))
    pip, offline_flags = [sys.executable, "-m", "pip"], ["--no-index", "--no-build-isolation"]
    if source == "wheel":
        run_command(*pip, "wheel", *offline_flags, "--no-deps", "./python")
        (requirement,) = tmp_path.glob("tallyport-*-py3-none-any.whl")
    else:
        run_command("git", "init", "--quiet")
        run_command("git", "add", "python")
        run_command("git", "-c", "user.name=test", "-c", "user.email=test@localhost", "commit", "--quiet", "--message", "Add the package")
        requirement = f"git+{tmp_path.as_uri()}#subdirectory=python"
    run_command(sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", "venv")
    python = tmp_path / "venv/bin/python"
    run_command(python, "-m", "pip", "install", *offline_flags, requirement)
    assert list(tmp_path.glob("venv/lib/*/site-packages/tallyport/py.typed"))

    for name in ("port", "gw"):
        (tmp_path / name).symlink_to(port.directory / name)
    (tmp_path / "samples").symlink_to(REPOSITORY_DIRECTORY / "samples")
    environment = {**os.environ, "GATEWAY_URL": port.url, "TOKEN": port.tokens["gate-1"]}
    output = json.loads(run_command(python, REPOSITORY_DIRECTORY / "examples/camera/camera.py", env=environment))
    assert output["status"] == "read"
    assert json.loads(port.run_command("verify", "--manifest", "port/consortium.toml", "--json", tmp_path / "plate.json"))["output"] == output
