// A job as its device states it, and its comparison with a verified certificate.
import { encodeHex, escapeUnprintable, requireCondition } from "./bytes.js";
import { computeDigest } from "./merkle.js";

/**
 * What a certificate must be for. An absent field is neither sent to a gateway nor compared, except for parameters.
 * @typedef {object} Job
 * @property {Content | Map<string, Content> | Record<string, Content>} input one input, or up to 16 by name, whose order counts
 * @property {string} kernel
 * @property {string} [parameters] such as "min_c=2&max_c=8". They are always compared, so state a gateway's default for the device too.
 * @property {string} [reference]
 * @property {number} [kernelVersion]
 * @property {number} [costMs]
 * @property {Date} [captureTime] compared to the millisecond, which excludes the certificates of earlier jobs
 * @property {string} [owner]
 * @property {string} [device]
 * @property {string} [key] the gateway's idempotency key, which a certificate does not contain
 */

/** @typedef {Uint8Array | ArrayBuffer | Blob} Content */
/** @typedef {import("./bytes.js").Bytes} Bytes */
/** @typedef {Omit<Job, "input"> & {input: Bytes | Map<string, Bytes>}} CopiedJob */
/** @typedef {{whole: Uint8Array, byteCount: number, named: string[]}} InputDigests `named` has each input's name and SHA-256. */

/** @type {Record<string, string>} */
const JOB_FIELD_TYPES = {
  kernel: "String",
  parameters: "String",
  reference: "String",
  kernelVersion: "Number",
  costMs: "Number",
  captureTime: "Date",
  owner: "String",
  device: "String",
  key: "String",
};

/** @param {unknown} value */
function getTypeName(value) {
  return Object.prototype.toString.call(value).slice("[object ".length, -1);
}

/**
 * Reports whether an object lists this name before the others, and in numeric order.
 * @param {string} name
 */
function isArrayIndex(name) {
  return String(Number(name) >>> 0) === name;
}

/**
 * Checks the fields of job, and returns a copy that later changes to the caller's buffer do not affect.
 * A misspelled field is an error, since it would otherwise be neither sent nor compared.
 * @param {Job} job
 * @returns {Promise<CopiedJob>}
 */
export async function copyJob({ input, ...fields }) {
  for (const [name, value] of Object.entries(fields)) {
    if (!Object.hasOwn(JOB_FIELD_TYPES, name)) throw new TypeError(`job.${name} is not one of input, ${Object.keys(JOB_FIELD_TYPES).join(", ")}`);
    const [type, expectedType] = [getTypeName(value), JOB_FIELD_TYPES[name]];
    if (value !== undefined && type !== expectedType) throw new TypeError(`job.${name} is of type ${type}, expected ${expectedType}`);
  }
  if (!fields.kernel) throw new TypeError("job.kernel is missing");
  const entries = input instanceof Map ? [...input] : getTypeName(input) === "Object" ? Object.entries(input) : [];
  if (entries.length === 0) return { ...fields, input: await copyContent(input, "job.input") };
  const indexName = entries.length > 1 && !(input instanceof Map) && entries.find(([name]) => isArrayIndex(name))?.[0];
  if (indexName) throw new TypeError(`job.input is an object with the integer name "${indexName}", so JavaScript does not keep the order of its names; use a Map`);
  const copies = entries.map(async ([name, content]) => {
    if (!/^[A-Za-z0-9][\w.-]{0,63}$/.test(name)) throw new TypeError(`job.input has the name "${name}", expected 1 to 64 letters, digits, dots, dashes and underscores`);
    return /** @type {const} */ ([name, await copyContent(content, `job.input.${name}`)]);
  });
  return { ...fields, input: new Map(await Promise.all(copies)) };
}

/**
 * @param {unknown} content
 * @param {string} label
 * @returns {Promise<Bytes>}
 */
async function copyContent(content, label) {
  if (content instanceof Blob) return new Uint8Array(await content.arrayBuffer());
  if (content instanceof ArrayBuffer) return new Uint8Array(content.slice(0));
  if (content instanceof Uint8Array) return new Uint8Array(content);
  throw new TypeError(`${label} is of type ${getTypeName(content)}, expected a Uint8Array, ArrayBuffer or Blob, such as the content of a file`);
}

/**
 * Returns the input, or the concatenation of the named inputs.
 * @param {CopiedJob} job
 * @returns {Promise<Bytes>}
 */
export async function joinInput({ input }) {
  return input instanceof Map ? new Uint8Array(await new Blob([...input.values()]).arrayBuffer()) : input;
}

/**
 * @param {CopiedJob} job
 * @param {Bytes} joined the result of joinInput
 * @returns {Promise<InputDigests>}
 */
export async function computeInputDigests({ input }, joined) {
  const named = [...(input instanceof Map ? input : [])].map(async ([name, content]) => `${name} ${encodeHex(await computeDigest(content))}`);
  return { whole: await computeDigest(joined), byteCount: joined.length, named: await Promise.all(named) };
}

/**
 * Throws a VerificationError unless a result of verifyProof is a certificate for job.
 * @param {import("./proof.js").Proof} proof
 * @param {Job} job
 */
export async function verifyJob(proof, job) {
  const copy = await copyJob(job);
  requireJob(proof, copy, await computeInputDigests(copy, await joinInput(copy)));
}

/**
 * @param {import("./proof.js").Proof} proof
 * @param {CopiedJob} job
 * @param {InputDigests} digests of job.input
 * @returns {asserts proof is import("./certificate.js").Certificate}
 */
export function requireJob(proof, job, digests) {
  requireCondition(proof.format === "tallyport-certificate", "the file is evidence, expected a certificate");
  const { job_id: jobID, request } = proof;
  requireCondition(!request.seal || proof.job_key, `the certificate of ${jobID} is sealed and has no job_key, so its parameters cannot be compared`);
  const [owner, device] = jobID.split("/");
  const comparisons = [
    ["input_bytes", request.input_bytes, digests.byteCount],
    ["input_sha256", encodeHex(request.input_sha256), encodeHex(digests.whole)],
    ["number of named inputs", request.named_inputs?.length ?? 0, digests.named.length],
    ["named_inputs", (request.named_inputs ?? []).map(({ name, sha256 }) => `${name} ${encodeHex(sha256)}`).join(), digests.named.join()],
    ["kernel", request.kernel, job.kernel],
    ["parameters", request.parameters, job.parameters ?? ""],
    ["reference", request.reference, job.reference],
    ["kernel_version", request.kernel_version, job.kernelVersion],
    ["cost_ms", request.cost_ms, job.costMs],
    ["capture_time_ms", request.capture_time_ms, job.captureTime?.getTime()],
    ["owner", owner, job.owner],
    ["device", device, job.device],
  ];
  for (const [name, actual, expected] of comparisons) {
    const difference = escapeUnprintable(`${name} ${JSON.stringify(actual)}, expected ${JSON.stringify(expected)}`);
    requireCondition(expected === undefined || actual === expected, `the certificate of ${jobID} is valid, but for another job: it has ${difference}`);
  }
}
