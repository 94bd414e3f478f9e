import json
import re

import pytest

from tallyport import VerificationError, load_manifest, parse_manifest
from vectors import read_vector

TEXT = read_vector("consortium.toml").decode()
CONSORTIUM_ID = json.loads(read_vector("layouts.json"))["consortium_id"]


def test_saved_variants_keep_id():
    variants = (TEXT, "\ufeff" + TEXT.replace("\n", "\r\n"), TEXT.replace("127.0.0.1:7", "seat:8"), TEXT.replace("min_cost_ms = 0\n", ""))
    assert {parse_manifest(text.encode(), consortium_id=CONSORTIUM_ID.upper() + "\n").consortium_id for text in variants} == {CONSORTIUM_ID}


@pytest.mark.parametrize(
    ("pattern", "replacement", "message"),
    [
        ("max_workers = 256", "max_workers = 255", "expected '60e58"),
        ("max_workers = 256", "max_workers = 65536", "0 to 65535"),
        ("max_workers = 256", "max_workers = 256\nmax_worker = 1", "max_worker' is unknown"),
        ("max_workers = 256", "max_workers = 256\nshare = 1", "format_version is 1, expected 2"),
        ("format_version = 1", "format_version = 4", "later release"),
        ("'owner1'", "'owner0'", "repeats an owner's name"),
        ("root_key = .*", f"root_key = '01{'0' * 62}'", "prime order"),
        (r"root_key = (.*)\nseat_signing_key = .*", r"root_key = \1\nseat_signing_key = \1", "repeats a key"),
        ("127.0.0.0/8", "127.0.0.1/8", "host bits"),
        ("name = 'test'", "name = test", "not TOML"),
    ],
)
def test_error_names_file_and_cause(tmp_path, pattern, replacement, message):
    path = tmp_path / "edited.toml"
    path.write_text(re.sub(pattern, replacement, TEXT, count=1))
    with pytest.raises(VerificationError, match=f"edited.toml: .*{message}"):
        load_manifest(path, consortium_id=CONSORTIUM_ID)
