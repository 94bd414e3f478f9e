"""A client of `tallyport gateway` that trusts none of its answers."""

import json
import os
import random
import re
import ssl
import time
import uuid
from collections.abc import Iterator
from dataclasses import dataclass, replace
from datetime import UTC, datetime
from typing import Self
from urllib.parse import quote, urlencode, urlsplit

import urllib3

from .certificate import CERTIFICATE_FORMAT, Certificate, verify_certificate
from .errors import TallyportError, VerificationError
from .job import Job
from .manifest import Manifest
from .prooffile import MAX_FILE_BYTES

_TOKEN_PATTERN = re.compile(r"([!-~]+)\.[!-~]+")
_MAX_WAIT_S = 20.0
# A connection counts as broken after this time without progress, beyond the gateway's wait.
_STALL_TIMEOUT_S = 30.0
# The gateway answers at the end of its wait, which may be the deadline.
_RESPONSE_MARGIN_S = 1.0
_MIN_BACKOFF_S = 0.05
_MAX_BACKOFF_S = 2.0
_CHUNK_BYTES = 256 << 10
_MAX_IDLE_CONNECTIONS = 64
_PROXY_RETRY_STATUSES = (408, 429, 502, 503, 504)


class GatewayError(TallyportError):
    """A job got no certified output. Its `job` has the idempotency key, so submitting that again runs nothing twice.

    `code` is a refusal's code of docs/gateway.md, "timeout", "tls", "invalid_response", "failed", or the status of `certificate`.
    `certificate` is the verified proof of a failure. Without one, the code is only the gateway's claim.
    """

    def __init__(self, message: str, code: str, job: Job, certificate: Certificate | None = None) -> None:
        super().__init__(message, code, job, certificate)
        self.code = code
        self.job = job
        self.certificate = certificate

    def __str__(self) -> str:
        return f"{self.args[0]} (code {self.code!r}, key {self.job.key!r})"


@dataclass(frozen=True)
class _Retry:
    """An attempt that may succeed if it is repeated."""

    reason: str
    is_stored: bool = False
    min_delay_s: float = 0.0


class Gateway:
    """One device's connections to a gateway. Threads may share it."""

    def __init__(self, url: str, token: str, manifest: Manifest, *, ca_file: str | os.PathLike[str] | None = None) -> None:
        """Use the gateway at url with the token that `gateway add` printed. ca_file replaces the system's TLS trust anchors."""
        parts = urlsplit(url)
        if parts.scheme not in ("https", "http") or not parts.hostname or parts.query or parts.fragment:
            raise ValueError(f"url is {url!r}, expected one such as 'https://gateway:8443'")
        match = _TOKEN_PATTERN.fullmatch(token.strip())
        if match is None:
            raise ValueError("token is malformed, expected the NAME.SECRET that `tallyport gateway add` printed")
        if not isinstance(manifest, Manifest):
            raise TypeError(f"manifest is of type {type(manifest).__name__}, expected the result of load_manifest")
        if ca_file is not None:
            os.stat(ca_file)  # The error of the ssl module would not name the file.
        self._jobs_url = url.rstrip("/") + "/v1/jobs"
        self._device = match[1]
        self._authorization = {"Authorization": f"Bearer {match[0]}"}
        self._manifest = manifest
        self._pool = urllib3.PoolManager(maxsize=_MAX_IDLE_CONNECTIONS, retries=False, ca_certs=None if ca_file is None else os.fspath(ca_file))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the idle connections."""
        self._pool.clear()

    def submit(self, job: Job, *, timeout_s: float = 60.0) -> Certificate:
        """Run job once, and return its certificate, which is verified, certified and for this job and device.

        Broken connections and temporary refusals are retried with the same key until timeout_s. A job without a key gets a
        random one, and the current time unless it has a capture_time. Raises GatewayError, or VerificationError for a wrong certificate.
        """
        if not timeout_s > 0:
            raise ValueError(f"timeout_s is {timeout_s}, expected a positive number")
        deadline = time.monotonic() + timeout_s
        job = replace(job, device=job.device or self._device)
        if job.key is None:
            job = replace(job, key=str(uuid.uuid4()), capture_time=job.capture_time or datetime.now(UTC))
        is_stored, backoff_s = False, _MIN_BACKOFF_S
        while True:
            started_at = time.monotonic()
            result = self._run_attempt(job, is_stored, deadline)
            if isinstance(result, Certificate):
                return result
            is_stored = is_stored or result.is_stored
            now = time.monotonic()
            retry_at = max(started_at + backoff_s * random.uniform(0.5, 1), now + result.min_delay_s)
            time.sleep(max(0, min(retry_at, deadline) - now))
            if retry_at >= deadline:
                state = "the gateway has stored the job" if is_stored else "the job may or may not run"
                raise GatewayError(f"no certificate within {timeout_s} s, and {state}: {result.reason}", "timeout", job)
            backoff_s = min(2 * backoff_s, _MAX_BACKOFF_S)

    def _run_attempt(self, job: Job, is_stored: bool, deadline: float) -> Certificate | _Retry:
        try:
            http_status, content = self._send_request(job, is_stored, deadline)
        except urllib3.exceptions.HTTPError as error:
            cause = error.args[0] if error.args else None
            if isinstance(cause, ssl.SSLError) and not isinstance(cause, ssl.SSLEOFError | ssl.SSLZeroReturnError | ssl.SSLSyscallError):
                raise GatewayError(f"TLS with {self._jobs_url} failed; check the URL and ca_file: {cause}", "tls", job) from error
            return _Retry(f"the request to {self._jobs_url} failed: {error}")
        answer = _parse_answer(content)
        if answer.get("format") != CERTIFICATE_FORMAT:
            return _interpret_notice(job, http_status, answer)
        try:
            certificate = verify_certificate(self._manifest, content, job)
        except VerificationError as error:
            raise VerificationError(f"the gateway's answer for key {job.key!r} is rejected: {error}") from None
        if certificate.status != "certified":
            raise GatewayError(f"job {certificate.job_id} failed; another attempt needs a new key", certificate.status, job, certificate)
        return certificate

    def _send_request(self, job: Job, is_stored: bool, deadline: float) -> tuple[int, bytes]:
        remaining_s = max(0, deadline - time.monotonic())
        wait_s = min(remaining_s, _MAX_WAIT_S)
        wait = f"wait={round(wait_s * 1000)}ms"
        if is_stored:
            method, url, headers, body = "GET", f"{self._jobs_url}/{quote(str(job.key), safe='')}?{wait}", {}, None
        else:
            job_input = job.join_input()
            headers = {"Content-Type": "application/octet-stream", "Content-Length": str(len(job_input))}
            method, url, body = "POST", f"{self._jobs_url}?{_encode_options(job)}&{wait}", _iterate_chunks(job_input, deadline)
        timeout_s = min(remaining_s + _RESPONSE_MARGIN_S, wait_s + _STALL_TIMEOUT_S)
        response = self._pool.request(
            method, url, body=body, headers=self._authorization | headers, timeout=timeout_s, redirect=False, preload_content=False, decode_content=False
        )
        content = bytearray()
        try:
            while chunk := response.read(_CHUNK_BYTES):
                content += chunk
                if len(content) > MAX_FILE_BYTES:
                    raise GatewayError(f"the response exceeds {MAX_FILE_BYTES} bytes", "invalid_response", job)
        finally:
            response.close()  # A response that was read to its end has already returned its connection to the pool.
        return response.status, bytes(content)


def _encode_options(job: Job) -> str:
    options = {
        "key": job.key,
        "kernel": job.kernel,
        "kernel_version": job.kernel_version,
        "inputs": ",".join(f"{name}:{len(part)}" for name, part in job.get_named_inputs().items()) or None,
        "parameters": job.parameters,
        "reference": job.reference,
        "cost": None if job.cost_ms is None else f"{job.cost_ms}ms",
        "capture_time": job.capture_time and job.capture_time.astimezone(UTC).isoformat(timespec="milliseconds"),
    }
    return urlencode({name: value for name, value in options.items() if value is not None})


def _iterate_chunks(content: bytes, deadline: float) -> Iterator[bytes]:
    """Split content, so that the socket's timeout limits a stall and deadline the whole upload."""
    for offset in range(0, len(content), _CHUNK_BYTES):
        if offset > 0 and time.monotonic() > deadline:
            raise TimeoutError(f"only {offset} of {len(content)} bytes were sent")
        yield content[offset : offset + _CHUNK_BYTES]


def _parse_answer(content: bytes) -> dict[str, object]:
    try:
        answer = json.loads(content)
    except (ValueError, RecursionError):
        return {}
    return answer if isinstance(answer, dict) else {}


def _interpret_notice(job: Job, http_status: int, notice: dict[str, object]) -> _Retry:
    status, retry_after_s = notice.get("status"), notice.get("retry_after_s")
    reason = repr(str(notice.get("reason", "no reason is known"))[:1000])
    if status == "pending":
        return _Retry(f"it is pending: {reason}", is_stored=True)
    if status == "refused" and isinstance(retry_after_s, int) and retry_after_s > 0:
        return _Retry(f"the gateway refused the request: {reason}", min_delay_s=min(retry_after_s, 3600))
    if status == "refused":
        raise GatewayError(f"the gateway refused the job: {reason}", str(notice.get("code"))[:64], job)
    if status == "failed":
        raise GatewayError(f"the gateway reports that the job ended without an outcome: {reason}", "failed", job)
    if http_status in _PROXY_RETRY_STATUSES:
        return _Retry(f"a proxy answered with HTTP status {http_status}")
    raise GatewayError(f"the response with HTTP status {http_status} is not a gateway's; check the URL", "invalid_response", job)
