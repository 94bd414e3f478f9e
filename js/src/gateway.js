// A client of `tallyport gateway` that trusts none of its answers. It needs only fetch and WebCrypto.
import { MAX_PROOF_FILE_BYTES, VerificationError, escapeUnprintable } from "./bytes.js";
import { computeInputDigests, copyJob, joinInput, requireJob } from "./job.js";
import { verifyProof } from "./proof.js";

/** @typedef {import("./job.js").CopiedJob & {key: string}} KeyedJob */
/** @typedef {import("./certificate.js").Certificate & {content: Uint8Array}} ReceivedCertificate `content` is the file. */
/** @typedef {{reason: string, isStored?: boolean, minDelayMs?: number}} Retry An attempt that may succeed if it is repeated. */

const TOKEN_PATTERN = /^([!-~]+)\.[!-~]+$/;
const MAX_WAIT_MS = 20_000;
/** The gateway answers at the end of its wait, which may be the deadline. */
const RESPONSE_MARGIN_MS = 1000;
const [MIN_BACKOFF_MS, MAX_BACKOFF_MS] = [50, 2000];
/** A longer timer would expire at once. */
const MAX_TIMER_MS = 2 ** 31 - 1;
const PROXY_RETRY_STATUSES = [408, 429, 502, 503, 504];
/** Node's codes for a rejected handshake. A browser does not reveal why a request failed. */
const TLS_ERROR_CODE = /CERT|^ERR_SSL_|^UNABLE_TO_/;

/** A job got no certified output. Submitting its `job` again runs nothing twice, since that has the idempotency key. */
export class GatewayError extends Error {
  name = "GatewayError";

  /**
   * @param {string} message
   * @param {string} code a refusal's code of docs/gateway.md, "timeout", "tls", "invalid_response", "failed", or the status of certificate
   * @param {KeyedJob} job
   * @param {ReceivedCertificate} [certificate] the verified proof of a failure. Without one, the code is only the gateway's claim.
   */
  constructor(message, code, job, certificate) {
    super(escapeUnprintable(`${message} (code "${code}", key "${job.key}")`));
    this.code = code;
    this.job = job;
    this.certificate = certificate;
  }
}

/** One device's access to a gateway. */
export class Gateway {
  #jobsURL;
  #token;
  #device;
  #manifest;

  /**
   * @param {string | URL} url
   * @param {string} token as `tallyport gateway add` printed it
   * @param {import("./manifest.js").Manifest} manifest
   */
  constructor(url, token, manifest) {
    if (!/^https?:\/\/[^?#@]+$/i.test(String(url))) throw new TypeError(`url is "${url}", expected one such as "https://gateway:8443"`);
    const match = TOKEN_PATTERN.exec(String(token).trim());
    if (!match) throw new TypeError("token is malformed, expected the NAME.SECRET that `tallyport gateway add` printed");
    if (!manifest?.id) throw new TypeError("manifest has no ID, expected the awaited result of parseManifest");
    this.#jobsURL = `${new URL(url).href.replace(/\/+$/, "")}/v1/jobs`;
    [this.#token, this.#device] = match;
    this.#manifest = manifest;
  }

  /**
   * Runs job once, and returns its certificate, which is verified, certified and for this job and device.
   * Broken connections and temporary refusals are retried with the same key until timeoutMs. A job without a key gets a random one,
   * and the current time unless it has a captureTime. Throws a GatewayError, or a VerificationError for a wrong certificate.
   * @param {import("./job.js").Job} job
   * @param {{timeoutMs?: number}} [options]
   * @returns {Promise<ReceivedCertificate>}
   */
  async submit(job, { timeoutMs = 60_000 } = {}) {
    if (!(timeoutMs > 0)) throw new RangeError(`timeoutMs is ${timeoutMs}, expected a positive number`);
    if (!crypto.subtle) throw new Error("WebCrypto is unavailable; serve the page over HTTPS or from localhost");
    const deadline = performance.now() + timeoutMs;
    const copy = await copyJob(job);
    const captureTime = copy.captureTime ?? (copy.key === undefined ? new Date() : undefined);
    const keyedJob = { ...copy, captureTime, key: copy.key ?? crypto.randomUUID(), device: copy.device ?? this.#device };
    const body = await joinInput(copy);
    const digests = computeInputDigests(copy, body); // They are computed during the upload.
    let isStored = false;
    for (let backoffMs = MIN_BACKOFF_MS; ; backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS)) {
      const startedAt = performance.now();
      const result = await this.#runAttempt(keyedJob, body, isStored, deadline);
      if (result instanceof Uint8Array) return this.#verifyAnswer(keyedJob, await digests, result);
      isStored ||= result.isStored ?? false;
      const now = performance.now();
      const retryAt = Math.max(startedAt + (backoffMs * (1 + Math.random())) / 2, now + (result.minDelayMs ?? 0));
      await new Promise((resolve) => setTimeout(resolve, Math.max(0, Math.min(retryAt, deadline) - now)));
      if (retryAt >= deadline) {
        const state = isStored ? "the gateway has stored the job" : "the job may or may not run";
        throw new GatewayError(`no certificate within ${timeoutMs} ms, and ${state}: ${result.reason}`, "timeout", keyedJob);
      }
    }
  }

  /**
   * Returns the unverified file of a certificate, or else why another attempt is needed.
   * @param {KeyedJob} job
   * @param {import("./bytes.js").Bytes} body
   * @param {boolean} isStored
   * @param {number} deadline
   * @returns {Promise<Uint8Array | Retry>}
   */
  async #runAttempt(job, body, isStored, deadline) {
    const remainingMs = Math.max(0, Math.ceil(deadline - performance.now()));
    const wait = `wait=${Math.min(remainingMs, MAX_WAIT_MS)}ms`;
    const url = isStored ? `${this.#jobsURL}/${encodeURIComponent(job.key)}?${wait}` : `${this.#jobsURL}?${encodeOptions(job)}&${wait}`;
    let response, content;
    try {
      response = await fetch(url, {
        ...(isStored ? {} : { method: "POST", body }),
        headers: { Authorization: `Bearer ${this.#token}` },
        credentials: "omit", // Otherwise a browser asks its user for a password after a wrong token.
        redirect: "manual",
        signal: AbortSignal.timeout(Math.min(remainingMs + RESPONSE_MARGIN_MS, MAX_TIMER_MS)),
      });
      content = await readBody(response);
    } catch (error) {
      const { message, code = "" } = /** @type {{message: string, code?: unknown}} */ (/** @type {Error} */ (error).cause ?? error);
      if (!TLS_ERROR_CODE.test(String(code))) return { reason: `the request to ${this.#jobsURL} failed: ${message || code}` };
      throw new GatewayError(`TLS with ${this.#jobsURL} failed; check the URL and NODE_EXTRA_CA_CERTS: ${message}`, "tls", job);
    }
    if (!content) throw new GatewayError(`the response exceeds ${MAX_PROOF_FILE_BYTES} bytes`, "invalid_response", job);
    const answer = parseAnswer(content);
    return answer.format === "tallyport-certificate" ? content : interpretNotice(job, response.status, answer);
  }

  /**
   * @param {KeyedJob} job
   * @param {import("./job.js").InputDigests} digests
   * @param {Uint8Array} content
   */
  async #verifyAnswer(job, digests, content) {
    let proof;
    try {
      proof = await verifyProof(this.#manifest, content);
      requireJob(proof, job, digests);
    } catch (error) {
      throw error instanceof VerificationError ? new VerificationError(`the gateway's answer for key "${job.key}" is rejected: ${error.message}`) : error;
    }
    const certificate = { ...proof, content };
    if (proof.status !== "certified") throw new GatewayError(`job ${proof.job_id} failed; another attempt needs a new key`, proof.status, job, certificate);
    return certificate;
  }
}

/** @param {KeyedJob} job */
function encodeOptions({ input, key, kernel, kernelVersion, parameters, reference, costMs, captureTime }) {
  const cost = costMs === undefined ? undefined : `${costMs}ms`;
  const inputs = input instanceof Map ? [...input].map(([name, content]) => `${name}:${content.length}`).join() : undefined;
  const options = { key, inputs, kernel, kernel_version: kernelVersion, parameters, reference, cost, capture_time: captureTime?.toISOString() };
  // URLSearchParams would replace an unpaired surrogate, and so submit another text.
  return Object.entries(options).flatMap(([name, value]) => (value === undefined ? [] : `${name}=${encodeURIComponent(value)}`)).join("&");
}

/**
 * Returns undefined for a body that is larger than any certificate.
 * @param {Response} response
 */
async function readBody({ body }) {
  const [reader, chunks] = [body?.getReader(), /** @type {import("./bytes.js").Bytes[]} */ ([])];
  for (let byteCount = 0; byteCount <= MAX_PROOF_FILE_BYTES; ) {
    const chunk = (await reader?.read())?.value;
    if (!chunk) return new Uint8Array(await new Blob(chunks).arrayBuffer());
    chunks.push(chunk);
    byteCount += chunk.length;
  }
  await reader?.cancel();
  return undefined;
}

/**
 * @param {Uint8Array} content
 * @returns {Record<string, unknown>}
 */
function parseAnswer(content) {
  try {
    return Object(JSON.parse(new TextDecoder().decode(content)));
  } catch {
    return {};
  }
}

/**
 * @param {KeyedJob} job
 * @param {number} httpStatus
 * @param {Record<string, unknown>} notice
 * @returns {Retry}
 */
function interpretNotice(job, httpStatus, { status, code, reason: text, retry_after_s: retryAfterS }) {
  const reason = typeof text === "string" ? text.slice(0, 1000) : "no reason is known";
  if (status === "pending") return { reason: `it is pending: ${reason}`, isStored: true };
  if (status === "refused" && typeof retryAfterS === "number" && retryAfterS > 0) {
    return { reason: `the gateway refused the request: ${reason}`, minDelayMs: 1000 * Math.min(retryAfterS, 3600) };
  }
  if (status === "refused" && typeof code === "string") throw new GatewayError(`the gateway refused the job: ${reason}`, code.slice(0, 64), job);
  if (status === "failed") throw new GatewayError(`the gateway reports that the job ended without an outcome: ${reason}`, "failed", job);
  if (PROXY_RETRY_STATUSES.includes(httpStatus)) return { reason: `a proxy answered with HTTP status ${httpStatus}` };
  throw new GatewayError(`the response with HTTP status ${httpStatus} is not a gateway's; check the URL`, "invalid_response", job);
}
