import base64
import json
import random
from dataclasses import replace
from datetime import timedelta

import pytest

from tallyport import VerificationError, verify_certificate, verify_evidence
from vectors import VECTOR_JOB, list_vectors, read_vector

OUTPUT = '{"readings":1,"unit":"°C"}'


def verify_file(manifest, name, content):
    return (verify_evidence if "/evidence-" in name else verify_certificate)(manifest, content)


@pytest.mark.parametrize("name", list_vectors("valid"))
def test_valid_vector(vector_manifest, name):
    content = read_vector(name)
    file, proof = json.loads(content), verify_file(vector_manifest, name, content)
    if "/evidence-" in name:
        assert (proof.kind, proof.accused, proof.request is not None) == (file["kind"], file["accused"], "job" in file)
    else:
        assert (proof.job_id, proof.status, proof.output) == (file["job_id"], file["status"], file["output"] or None)
        assert proof.is_direct == ("endorsements" in file)


@pytest.mark.parametrize("name", list_vectors("invalid"))
def test_invalid_vector(vector_manifest, name):
    for verify in (verify_certificate, verify_evidence):
        with pytest.raises(VerificationError):
            verify(vector_manifest, read_vector(name))


@pytest.mark.parametrize(("name", "layouts_name"), [("certificate", "layouts"), ("sealed-and-opened", "worker-layouts")])
def test_request_digest(vector_manifest, name, layouts_name):
    certificate = verify_certificate(vector_manifest, read_vector(f"valid/{name}.json"), VECTOR_JOB)
    assert certificate.request.digest.hex() == json.loads(read_vector(f"{layouts_name}.json"))["request_digest"]
    assert certificate.output == OUTPUT


def iterate_edits(container):
    """Apply each edit of one value in place, yield its description, and undo it."""
    for key in list(container) if isinstance(container, dict) else range(len(container)):
        value = container[key]
        replacements = [None, True, 1.0, -1, 1 << 64, "\ud800", [[]], {"x": {}}]
        if isinstance(value, int):
            replacements += [value + 1, str(value)]
        elif isinstance(value, str):
            replacements += [value + "\n", value[:-1] + ("1" if value.endswith("0") else "0"), value.swapcase() if value.swapcase() != value else 0]
        elif isinstance(value, list):
            replacements += [value[1:], value + value[:1]] if value else []
        else:
            replacements += [{**value, "x": 0}, *({name: value[name] for name in value if name != omitted} for omitted in value)]
        for container[key] in replacements:
            yield key, container[key]
        container[key] = value
        if isinstance(value, dict | list):
            yield from iterate_edits(value)


@pytest.mark.parametrize(
    "name", ["certificate", "worker-votes-named-inputs", "direct", "sealed-and-opened", "evidence-conflicting-blocks", "evidence-forged-vote"]
)
def test_every_value_is_covered(vector_manifest, name):
    file = json.loads(read_vector(f"valid/{name}.json"))
    accepted = []
    for edit in iterate_edits(file):
        try:
            verify_file(vector_manifest, f"/{name}", json.dumps(file).encode())
            accepted.append(edit)
        except VerificationError:
            pass
    assert accepted == []


def test_damaged_epoch_proof_is_rejected(vector_manifest):
    file, generator = json.loads(read_vector("valid/committee-of-epoch-4-in-5.json")), random.Random(1)
    proof = base64.b64decode(file["epoch_proofs"][0])
    for index in generator.sample(range(len(proof)), 150):
        flipped = proof[:index] + bytes([proof[index] ^ 1 << generator.randrange(8)]) + proof[index + 1 :]
        for damaged in (flipped, proof[:index], proof + bytes(1 + index)):
            file["epoch_proofs"][0] = base64.b64encode(damaged).decode()
            with pytest.raises(VerificationError):
                verify_certificate(vector_manifest, json.dumps(file).encode())


def test_json_syntax(vector_manifest):
    content = read_vector("valid/worker-votes.json")
    for variant in (b"\xef\xbb\xbf" + content.replace(b"\n", b"\r\n"), json.dumps(json.loads(content), sort_keys=True).encode(), content.ljust(1 << 20)):
        assert verify_certificate(vector_manifest, variant).output == OUTPUT
    numbers = (content.replace(b'"epoch": 0', b'"epoch": ' + number) for number in (b"-0", b"0.0", b"0e0", b"00", b"false", b"NaN", b"9" * 5000))
    for variant in (*numbers, b"", b"[]", b"[" * 100_000, content + b"{}", content.decode().encode("utf-16"), content.ljust((1 << 20) + 1)):
        with pytest.raises(VerificationError):
            verify_certificate(vector_manifest, variant)


@pytest.mark.parametrize(
    ("field", "change"),
    [
        ("input_bytes", {"input": VECTOR_JOB.input + b"\n"}),
        ("input_sha256", {"input": VECTOR_JOB.input[::-1]}),
        ("kernel", {"kernel": "plate-read"}),
        ("parameters", {"parameters": ""}),
        ("reference", {"reference": ""}),
        ("kernel_version", {"kernel_version": 2}),
        ("cost_ms", {"cost_ms": 0}),
        ("capture_time_ms", {"capture_time": VECTOR_JOB.capture_time + timedelta(milliseconds=1)}),
        ("owner", {"owner": "owner1"}),
        ("device", {"device": "reefer-1"}),
    ],
)
def test_certificate_of_another_job(vector_manifest, field, change):
    with pytest.raises(VerificationError, match=f"another job: it has {field} "):
        verify_certificate(vector_manifest, read_vector("valid/worker-votes.json"), replace(VECTOR_JOB, **change))


@pytest.mark.parametrize(("name", "message"), [("sealed", "no job_key"), ("worker-votes-named-inputs", "named inputs")])
def test_job_is_not_assumed(vector_manifest, name, message):
    with pytest.raises(VerificationError, match=message):
        verify_certificate(vector_manifest, read_vector(f"valid/{name}.json"), VECTOR_JOB)
