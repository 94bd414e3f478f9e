// A job as its device states it, and its comparison with a verified certificate.
import { encodeHex, escapeUnprintable, requireCondition } from "./bytes.js";
import { computeDigest } from "./merkle.js";

/**
 * What a certificate must be for. An absent field is neither sent to a gateway nor compared, except for parameters.
 * @typedef {object} Job
 * @property {Uint8Array | ArrayBuffer | Blob} input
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

/** @typedef {Job & {input: import("./bytes.js").Bytes}} CopiedJob */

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
  if (input instanceof Blob) return { ...fields, input: new Uint8Array(await input.arrayBuffer()) };
  if (input instanceof ArrayBuffer) return { ...fields, input: new Uint8Array(input.slice(0)) };
  if (input instanceof Uint8Array) return { ...fields, input: new Uint8Array(input) };
  throw new TypeError(`job.input is of type ${getTypeName(input)}, expected a Uint8Array, ArrayBuffer or Blob, such as the content of a file`);
}

/**
 * Throws a VerificationError unless a result of verifyProof is a certificate for job.
 * @param {import("./proof.js").Proof} proof
 * @param {Job} job
 */
export async function verifyJob(proof, job) {
  const copy = await copyJob(job);
  requireJob(proof, copy, await computeDigest(copy.input));
}

/**
 * @param {import("./proof.js").Proof} proof
 * @param {CopiedJob} job
 * @param {Uint8Array} inputDigest of job.input
 * @returns {asserts proof is import("./certificate.js").Certificate}
 */
export function requireJob(proof, job, inputDigest) {
  requireCondition(proof.format === "tallyport-certificate", "the file is evidence, expected a certificate");
  const { job_id: jobID, request } = proof;
  requireCondition(!request.seal || proof.job_key, `the certificate of ${jobID} is sealed and has no job_key, so its parameters cannot be compared`);
  const [owner, device] = jobID.split("/");
  const comparisons = [
    ["input_bytes", request.input_bytes, job.input.length],
    ["input_sha256", encodeHex(request.input_sha256), encodeHex(inputDigest)],
    ["number of named inputs", request.named_inputs?.length ?? 0, 0],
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
