// States what a verified file proves and what it does not, for the command line and the page.
import { encodeHex, escapeUnprintable } from "./bytes.js";
import { getPosition } from "./certificate.js";

/**
 * @typedef {object} Summary
 * @property {"certified" | "rejected" | "failed" | "evidence"} verdict
 * @property {string} title
 * @property {string} proven
 * @property {string} notProven
 * @property {[label: string, value: string][]} facts printable text, but not markup
 */

const FAILURE_REASONS = {
  invalid_request: "the manifest or the workers do not support the request",
  input_unavailable: "the input did not reach the workers",
  no_agreement: "no three owners agreed on an output",
  deadline_exceeded: "its deadline passed",
  kernel_unavailable: "fewer than three owners offered its kernel",
  kernel_crashed: "its kernel crashed",
  kernel_timeout: "its kernel timed out",
  kernel_memory_exceeded: "its kernel exceeded the memory limit",
  kernel_output_invalid: "its kernel printed too much, or no valid response",
};

const DIRECT_CERTIFICATE_LIMIT =
  "This direct certificate also does not prove that the log has the same outcome, if two owners lied and another seat's key has leaked " +
  "or its disk lost data. For a dispute, fetch the log's certificate.";

const OFFENSES = {
  forged_vote: "signed an output that contradicts the output of three owners for the same request",
  conflicting_votes: "signed two different outputs for one request",
  conflicting_blocks: "signed two different blocks for one round",
  conflicting_checkpoints: "signed two different checkpoints for one height",
};

/**
 * @param {import("./manifest.js").Manifest} manifest
 * @param {import("./proof.js").Proof} proof a result of verifyProof
 * @param {{isInputChecked?: boolean, isIDChecked?: boolean}} [checks]
 * @returns {Summary & {trust: string}}
 */
export function summarizeProof(manifest, proof, { isInputChecked = false, isIDChecked = false } = {}) {
  const summary =
    proof.format === "tallyport-evidence" ? summarizeEvidence(proof) : summarizeCertificate(proof, isInputChecked);
  summary.facts.push(["Consortium", manifest.name], ["Consortium ID", encodeHex(manifest.id)]);
  const epoch = proof.format === "tallyport-evidence" ? proof.epoch_proofs.length : getPosition(proof).epoch;
  if (epoch > 0) summary.facts.push(["Amendments since the founding", String(epoch)]);
  const idAdvice = isIDChecked
    ? "The manifest has the ID that you gave."
    : "Anyone can write a manifest, so compare its ID with one from a party that you trust.";
  return {
    ...summary,
    facts: summary.facts.map(([label, value]) => [label, escapeUnprintable(value)]),
    trust: `The consortium ID, and that at most 2 of its 7 owners are dishonest. ${idAdvice}`,
  };
}

/**
 * @param {import("./certificate.js").Certificate} certificate
 * @param {boolean} isInputChecked
 * @returns {Summary}
 */
function summarizeCertificate(certificate, isInputChecked) {
  const { status, output, request } = certificate;
  const facts = listCertificateFacts(certificate, isInputChecked);
  const notProven =
    "That the input is authentic, or that it shows what the reference names: a photo may be of another " +
    "container or another day. The reference and the capture time are the device's claims." +
    (certificate.endorsements ? ` ${DIRECT_CERTIFICATE_LIMIT}` : "");
  if (status !== "certified") {
    const proven = `The job failed because ${FAILURE_REASONS[status]}. It has no output and no other outcome.`;
    return { verdict: "failed", title: "Valid proof that the job failed", proven, notProven, facts };
  }
  if (request.seal && !certificate.job_key) {
    const proven = `The kernel ${request.kernel} gave an output for the input with the SHA-256 below. This file lacks the key to its parameters and output.`;
    return { verdict: "certified", title: "Valid certificate of a sealed job", proven, notProven, facts };
  }
  const checkedInput = certificate.matched_input_names ? `named inputs that include your file as ${formatMatchedInputs(certificate)}` : "the bytes of your input file";
  const input = isInputChecked ? checkedInput : "the input with the SHA-256 below";
  const parameters =
    request.parameters === "" ? "its default parameters" : `the parameters ${escapeUnprintable(JSON.stringify(request.parameters))}`;
  const isRejection = hasErrorKey(output);
  return {
    verdict: isRejection ? "rejected" : "certified",
    title: isRejection ? "Valid certificate: the kernel rejected the input" : "Valid certificate",
    proven: `The kernel ${request.kernel}, with ${parameters}, gives this output for ${input}${certificate.endorsements ? "" : ", and the job has no other outcome"}.`,
    notProven,
    facts,
  };
}

/**
 * @param {import("./certificate.js").Certificate} certificate
 * @param {boolean} isInputChecked
 */
function listCertificateFacts(certificate, isInputChecked) {
  const { job_id, status, output, request, votes, checkpoint, endorsements } = certificate;
  const { height, wall_time_ms } = getPosition(certificate);
  /** @type {Summary["facts"]} */
  const facts = [
    ["Job", job_id],
    ["Status", status],
    ["Output", output],
    ["Kernel", `${request.kernel} version ${request.kernel_version}, cost ${request.cost_ms} ms`],
    ["Parameters", escapeBackslashes(request.parameters)],
    ["Input", `${request.input_bytes} bytes; ${isInputChecked ? describeMatch(certificate) : "no file was compared"}`],
    ["Input SHA-256", encodeHex(request.input_sha256)],
    ["Named inputs", (request.named_inputs ?? []).map(({ name, sha256 }) => `${name} ${encodeHex(sha256)}`).join(", ")],
    ["Claimed reference", escapeBackslashes(request.reference)],
    ["Claimed capture time", request.capture_time_ms === 0 ? "" : formatTime(request.capture_time_ms)],
    ["Computed by", votes.map((vote) => vote.owner).join(", ")],
    [checkpoint ? "Logged" : "Assigned", `at height ${height}, ${formatTime(wall_time_ms)} by the seats' clocks`],
    [checkpoint ? "Log signed by" : "Endorsed by", (checkpoint?.signatures ?? endorsements ?? []).map((signed) => signed.owner).join(", ")],
  ];
  return facts.filter(([, value]) => value !== "");
}

/** @param {import("./certificate.js").Certificate} certificate */
function formatMatchedInputs({ matched_input_names: names = [] }) {
  return `the ${names.length > 1 ? "identical inputs" : "input"} ${names.map((name) => `"${name}"`).join(" and ")}`;
}

/** @param {import("./certificate.js").Certificate} certificate */
function describeMatch(certificate) {
  const matched = certificate.request.named_inputs?.find(({ name }) => certificate.matched_input_names?.includes(name));
  return matched ? `your file matches only ${formatMatchedInputs(certificate)}, of ${matched.bytes} bytes` : "your file matches";
}

/**
 * @param {import("./evidence.js").Evidence} evidence
 * @returns {Summary}
 */
function summarizeEvidence({ kind, accused, job, forgery, votes, blocks, checkpoints }) {
  /** @type {Summary["facts"]} */
  const facts = [["Kind", kind]];
  if (job) facts.push(["Job", job.job_id], ["Kernel", job.request.kernel]);
  if (job?.request.reference) facts.push(["Claimed reference", escapeBackslashes(job.request.reference)]);
  if (votes.length > 0) facts.push(["Request digest", encodeHex(votes[0].request_digest)]);
  for (const vote of votes) facts.push([`Output of ${vote.owner}`, formatVoteOutput(vote.output_base64)]);
  if (forgery) {
    facts.push(["Request digest", encodeHex(forgery.request_digest)]);
    if (forgery.vote.output_base64.length > 0) facts.push([`Output of ${accused}`, formatVoteOutput(forgery.vote.output_base64)]);
    facts.push(["Certified output", formatVoteOutput(forgery.outcome.output_base64)]);
  }
  if (blocks.length > 0) facts.push(["Round", String(blocks[0].round)]);
  if (checkpoints.length > 0) facts.push(["Height", String(checkpoints[0].height)]);
  return {
    verdict: "evidence",
    title: `Valid evidence against ${accused}`,
    proven: `${forgery ? "A worker" : "The seat key"} of ${accused} ${OFFENSES[kind]}.`,
    notProven: "Intent: faulty hardware or a stolen key produces the same signatures.",
    facts,
  };
}

/**
 * Doubles the backslashes that could be read as part of an escaped character or byte.
 * @param {string} text
 */
function escapeBackslashes(text) {
  return text.replace(/\\+(?=u[0-9a-f]{4}|x[0-9a-f]{2}|[^ -~])/g, "$&$&");
}

/**
 * Returns different texts for different outputs.
 * @param {Uint8Array} output
 */
function formatVoteOutput(output) {
  try {
    return escapeBackslashes(new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(output));
  } catch {
    return encodeHex(output).replace(/../g, "\\x$&");
  }
}

/** @param {string} output */
function hasErrorKey(output) {
  try {
    return Object.hasOwn(JSON.parse(output), "error");
  } catch {
    return false;
  }
}

/** @param {number} unixMs may exceed the range of Date */
function formatTime(unixMs) {
  return new Date(unixMs).toJSON() ?? `${unixMs} ms after 1970`;
}
