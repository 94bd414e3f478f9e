import json
import pickle
import re
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from datetime import datetime, timedelta, timezone

import pytest

from port import find_free_port, read_sample
from tallyport import Gateway, GatewayError, Job, VerificationError, verify_certificate
from vectors import VECTOR_JOB, read_vector

PLATE_JOB = Job(read_sample("plate.png"), "plate-read")
# This kernel ignores its parameters, and has the lowest cost.
LOG_JOB = Job(read_sample("reefer.csv"), "line-count", parameters="min_c=2&max_c=8", reference="MSKU1234565")


def get_sequence(certificate):
    return int(certificate.job_id.split("/")[2])


def replace_wait(path, duration):
    return re.sub("wait=[^&]*", f"wait={duration}", path)


def test_certificate_has_every_stated_value(port):
    capture_time = datetime(2027, 3, 1, 6, 0, 0, 123999, timezone(timedelta(hours=2)))
    job = replace(LOG_JOB, reference='<b>Ø +%41\\"&🚢', kernel_version=1, cost_ms=70, capture_time=capture_time, owner="owner0")
    certificate = port.create_client("gate.2").submit(job)
    assert certificate.job_id.startswith("owner0/gate.2/")
    request = certificate.request
    assert (request.parameters, request.reference, request.cost_ms, request.capture_time_ms) == (job.parameters, job.reference, 70, 1803873600123)
    assert verify_certificate(port.manifest, certificate.content, job) == certificate
    (port.directory / "stated.json").write_bytes(certificate.content)
    report = json.loads(port.run_command("verify", "--manifest", "port/consortium.toml", "--json", "stated.json"))
    assert (report["output"], tuple(report["owners"]), report["height"]) == (json.loads(certificate.output), certificate.owners, certificate.height)


def test_large_input_of_user_kernel(port):
    assert json.loads(port.create_client().submit(Job(b"123456789\n" * 300_000, "line-count")).output) == {"lines": 300_000}


def test_named_inputs_and_large_output(port):
    job = Job({"left": b"abc", "front": b"de" * 50_000}, "sides", parameters="60000")
    certificate = port.create_client().submit(job)
    assert json.loads(certificate.output) == {"names": "left:3 front:100000", "padding": " " * 60_000}
    with pytest.raises(VerificationError, match="it has named_inputs"):
        verify_certificate(port.manifest, certificate.content, replace(job, input={"left": b"abcde", "front": b"de" * 49_999}))
    with pytest.raises(ValueError, match="has the name 'a,b'"):
        Job({"a,b": b""}, "sides")


def test_rejected_input_is_certified_output(port):
    assert "error" in json.loads(port.create_client().submit(Job(b"no image", "plate-read")).output)


def test_threads_share_a_client(port):
    references = [str(index) for index in range(16)]
    with port.create_client() as client, ThreadPoolExecutor(8) as pool:
        certificates = list(pool.map(lambda reference: client.submit(replace(LOG_JOB, reference=reference)), references))
    assert [certificate.request.reference for certificate in certificates] == references


def test_key_runs_once_and_no_key_runs_again(port):
    job = replace(LOG_JOB, key="once")
    assert port.create_client().submit(job) == port.create_client().submit(job)
    assert port.create_client().submit(LOG_JOB).job_id != port.create_client().submit(LOG_JOB).job_id
    with pytest.raises(GatewayError) as raised:
        port.create_client().submit(replace(PLATE_JOB, key="once"))
    assert raised.value.code == "conflict"


@pytest.mark.parametrize(
    ("job", "code", "message"),
    [
        (Job(b"x", "plate-reed"), "invalid_request", "plate-read"),
        (Job(b"", "plate-read"), "invalid_request", "empty"),
        (Job(b"x", "plate-read", key=""), "invalid_request", "idempotency key"),
        (Job(bytes(17 << 20), "plate-read"), "input_too_large", "16777216"),
    ],
)
def test_refusal_names_its_cause(port, job, code, message):
    with pytest.raises(GatewayError, match=message) as raised:
        port.create_client().submit(job)
    assert raised.value.code == code
    assert str(pickle.loads(pickle.dumps(raised.value))) == str(raised.value)


def test_wrong_settings_fail_without_retries(port):
    token = port.tokens["gate-1"]
    clients = {
        "unauthenticated": Gateway(port.url, "gate-1.WRONG", port.manifest, ca_file=port.ca_file),
        "tls": Gateway(port.url, token, port.manifest),
        "unknown_route": port.create_client(url=port.url + "/v1/jobs"),
    }
    for code, client in clients.items():
        with pytest.raises(GatewayError) as raised:
            client.submit(LOG_JOB)
        assert raised.value.code == code
        assert token.strip() not in str(raised.value)


@pytest.mark.parametrize("response", [(404, b"<html>"), (200, b"[]"), (200, b'{"status":"certified","output":"{}"}'), (200, b" " * (87 << 20))], ids=range(4))
def test_response_of_another_server(port, response):
    with port.run_proxy(lambda *_: response) as client, pytest.raises(GatewayError) as raised:
        client.submit(LOG_JOB)
    assert raised.value.code == "invalid_response"


def test_invalid_arguments(vector_manifest):
    with pytest.raises(ValueError, match="url"):
        Gateway("gateway:8443", "a.b", vector_manifest)
    with pytest.raises(ValueError, match="token"):
        Gateway("https://localhost", "", vector_manifest)
    with pytest.raises(TypeError, match="load_manifest"):
        Gateway("https://localhost", "a.b", "consortium.toml")
    with pytest.raises(FileNotFoundError, match=r"absent\.pem"):
        Gateway("https://localhost", "a.b", vector_manifest, ca_file="absent.pem")
    with pytest.raises(TypeError, match="expected bytes"):
        Job("plate.png", "plate-read")
    with pytest.raises(TypeError, match="parameters"):
        Job(b"x", "cold-chain", parameters=None)


def test_wrong_manifest_is_rejected(port, vector_manifest):
    with pytest.raises(VerificationError, match="of consortium"):
        Gateway(port.url, port.tokens["gate-1"], vector_manifest, ca_file=port.ca_file).submit(LOG_JOB)


def test_default_parameters_of_gateway_must_be_stated(port):
    with pytest.raises(VerificationError, match="parameters 'min_c=2&max_c=8', expected ''"):
        port.create_client("reefer").submit(replace(LOG_JOB, parameters=""))


@pytest.mark.parametrize(
    ("old", "new", "field"),
    [("kernel=line-count", "kernel=plate-read", "kernel"), ("max_c%3D8", "max_c%3D80", "parameters"), ("MSKU", "MSCU", "reference")],
)
def test_certificate_of_altered_request_is_rejected(port, old, new, field):
    with port.run_proxy(lambda _, path, forward: forward(path.replace(old, new))) as client, pytest.raises(VerificationError, match=f"it has {field} "):
        client.submit(LOG_JOB)


def test_certificate_of_other_input_or_device_is_rejected(port):
    for change, field in (({"body": LOG_JOB.input[::-1]}, "input_sha256"), ({"token": port.tokens["gate.2"]}, "device")):
        with port.run_proxy(lambda _, __, forward, change=change: forward(**change)) as client, pytest.raises(VerificationError, match=f"it has {field} "):
            client.submit(LOG_JOB)


def test_stale_and_altered_certificates_are_rejected(port):
    earlier = port.create_client().submit(LOG_JOB)
    with port.run_proxy(lambda *_: (200, earlier.content)) as client, pytest.raises(VerificationError, match="it has capture_time_ms "):
        client.submit(LOG_JOB)
    with port.run_proxy(lambda _, __, forward: (200, re.sub(rb'("output": ?"\{)', rb"\1 ", forward()[1]))) as client:  # noqa: SIM117
        with pytest.raises(VerificationError, match="no valid signature"):
            client.submit(LOG_JOB)


def test_lost_response_and_temporary_refusals_run_one_job(port):
    first_sequence = get_sequence(port.create_client().submit(LOG_JOB))
    refusal = b'{"status":"refused","code":"too_many_jobs","reason":"full","retry_after_s":1}'
    responses, request_times = [None, (503, b"<html>"), (429, refusal)], []

    def handle_request(_, __, forward):
        request_times.append(time.monotonic())
        response = forward()
        return responses.pop(0) if responses else response

    with port.run_proxy(handle_request) as client:
        assert get_sequence(client.submit(LOG_JOB)) == first_sequence + 1
    assert request_times[3] - request_times[2] >= 1
    assert get_sequence(port.create_client().submit(LOG_JOB)) == first_sequence + 2


def test_stored_job_survives_kill_of_gateway(port):
    methods = []

    def handle_request(method, path, forward):
        methods.append(method)
        if method == "GET":
            return forward()
        response = forward(replace_wait(path, "0s"))
        port.gateway_process.kill()
        port.gateway_process.wait()
        port.start_gateway()
        with pytest.raises(GatewayError, match="empty"):  # This waits until the gateway listens.
            port.create_client().submit(Job(b"", "plate-read"))
        return response

    with port.run_proxy(handle_request) as client:
        certificate = client.submit(replace(PLATE_JOB, key="a/b?c%2F +#"))
    assert certificate.status == "certified"
    assert methods[:2] == ["POST", "GET"]
    assert methods.count("POST") == 1


def test_timeout_gives_job_that_continues(port):
    job_ids = []

    def drop_response(_, path, forward):
        job_ids.append(json.loads(forward(replace_wait(path, "60s"))[1])["job_id"])

    with port.run_proxy(drop_response) as client, pytest.raises(GatewayError, match="may or may not run") as raised:
        client.submit(LOG_JOB, timeout_s=0.2)
    assert raised.value.code == "timeout"
    certificate = port.create_client().submit(raised.value.job)
    assert set(job_ids) <= {certificate.job_id}
    assert get_sequence(port.create_client().submit(LOG_JOB)) == get_sequence(certificate) + 1


def test_unreachable_gateway_times_out(port):
    with pytest.raises(GatewayError, match="refused") as raised:
        port.create_client(url=f"https://127.0.0.1:{find_free_port()}").submit(LOG_JOB, timeout_s=0.1)
    assert raised.value.code == "timeout"


def test_failure_is_proven_only_by_certificate(port, vector_manifest):
    with port.run_proxy(lambda *_: (424, b'{"status":"failed","reason":"\\u001b[2J"}')) as client, pytest.raises(GatewayError) as raised:
        client.submit(LOG_JOB)
    assert (raised.value.code, raised.value.certificate) == ("failed", None)
    assert "\x1b" not in str(raised.value)
    with port.run_proxy(lambda *_: (200, read_vector("valid/worker-votes-failure.json")), vector_manifest) as client, pytest.raises(GatewayError) as raised:
        client.submit(VECTOR_JOB)
    assert raised.value.code == raised.value.certificate.status == "deadline_exceeded"
