// The parts of the page that need a credential. The token stays in its input field.
import { createBadge, createElement, createTable, escapeUnprintable, fetchJSON, formatNumber, formatTime, getElement, setContent } from "./dom.js";

/**
 * @typedef {{kind: string, height?: number, offset_ms: number, detail: string, workers?: string[], causes?: string[],
 *   output?: string}} JobEvent
 * @typedef {{job_id: string, kernel: string, kernel_version: number, cost_ms: number, parameters: string, input_bytes: number,
 *   input_sha256: string, reference: string, time_ms: number, events: JobEvent[], incomplete: boolean, relay: string,
 *   wait_ms: number | null, estimated: boolean, own_workers: {worker: string, timing: Timing | null}[],
 *   outages: {worker: string, start_ms: number, end_ms: number}[]}} Timeline
 * @typedef {{input_ms: number, queue_ms: number, compute_ms: number, finished_stage_count: number}} Timing
 * @typedef {{job_id: string, label: string, time_ms: number}} RecentJob
 * @typedef {RecentJob & {cost_ms: number, since_capture_ms: number, since_assignment_ms: number}} SlowJob
 * @typedef {{slowest: SlowJob[], newest: RecentJob[]}} JobLists
 */

/** @type {Record<string, string | undefined>} */
const EXTENSION_CAUSES = {
  mismatch: "the votes so far differ",
  declined: "a worker declined",
  worker_down: "a worker went down",
  seat_silent: "a replica's seat is silent",
  overdue: "a run is late",
  suspect: "jobs began to avoid a replica's owner",
  shadow: "a shadow run on an avoided owner, which the job does not wait for",
  all_owners: "the job is long overdue",
};

/** @type {Record<string, string | undefined>} */
const STEP_LABELS = {
  capture: "captured",
  input_received: "input received by",
  run_started: "run started on",
  run_ended: "run ended on",
  declined: "declined by",
  admitted: "admitted by",
  delivered: "delivered by",
  offer_refused: "offer refused by a worker of",
  bound: "replicas bound by",
  released: "replicas released until the input is complete, by",
  hedged: "replica added by",
  sent_to_carrier: "request sent to the seat of",
  vote_received: "vote received from",
};

/** The parts of a wait. Each ends with the last event of its kinds, and one without such an event joins the next. */
const STAGES = [
  { kinds: ["admitted"], label: "until admitted", className: "waiting" },
  { kinds: ["bound"], label: "until the offers were accepted", className: "waiting.light" },
  { kinds: ["input_received"], label: "until the input arrived", className: "primary.light" },
  { kinds: ["assignment"], label: "until assigned", className: "primary" },
  { kinds: ["hedged", "extension"], label: "until the last replica was added", className: "failure" },
  { kinds: ["vote_received"], label: "until the last vote", className: "running.light" },
  { kinds: ["outcome"], label: "until the outcome", className: "running" },
  { kinds: ["delivered"], label: "until delivered", className: "tail" },
];

const tokenField = /** @type {HTMLInputElement} */ (getElement("token"));
const jobIDField = /** @type {HTMLInputElement} */ (getElement("job-id"));

/** Counts lookups, so that a slow answer cannot overwrite a newer one. */
let lookupCount = 0;

/**
 * Shows the timeline of the job in the form, or the recent jobs if it names none.
 * @param {string} [evidenceKey] selects the job of an evidence record instead
 */
export async function lookUpJob(evidenceKey) {
  if (!tokenField.reportValidity()) return;
  const lookupNumber = ++lookupCount;
  const jobID = jobIDField.value.trim();
  if (evidenceKey) jobIDField.value = "";
  setContent("timeline", createElement("p", "Waiting for the seat."));
  try {
    const token = tokenField.value.trim();
    if (/[^ -~]/.test(token)) throw new Error("The token is malformed: it has a character outside printable ASCII, such as a curly quote.");
    const isList = jobID === "" && !evidenceKey;
    const path = isList ? "page/jobs" : `page/timeline?${new URLSearchParams(evidenceKey ? { evidence: evidenceKey } : { job_id: jobID })}`;
    const answer = await fetchJSON(path, { Authorization: `Bearer ${token}` });
    if (lookupNumber !== lookupCount) return;
    if (isList) showRecentJobs(/** @type {JobLists} */ (answer));
    else showTimeline(/** @type {Timeline} */ (answer));
    if (evidenceKey) jobIDField.value = /** @type {Timeline} */ (answer).job_id;
  } catch (error) {
    if (lookupNumber !== lookupCount) return;
    setContent("recent-jobs");
    setContent("timeline", createElement("p.banner", /** @type {Error} */ (error).message));
  }
  if (evidenceKey) getElement("timeline").scrollIntoView({ block: "nearest" });
}

/** @param {RecentJob} job */
function createJobButton({ job_id, label, time_ms }) {
  const button = createElement("button", `${job_id} `, createDetailBadge(label));
  button.title = formatTime(time_ms);
  button.addEventListener("click", () => {
    jobIDField.value = job_id;
    lookUpJob();
  });
  return button;
}

/** @param {JobLists} lists */
function showRecentJobs({ slowest, newest }) {
  const rows = slowest.map((job) => {
    const durations = [job.since_capture_ms, job.since_assignment_ms, job.cost_ms].map((durationMs) => `${formatNumber(durationMs)} ms`);
    return [createJobButton(job), ...durations, formatTime(job.time_ms)];
  });
  const table = createTable(["Job", "Capture to outcome", "Assignment to outcome", "Cost", "Ended"], rows);
  const slowestPart = [createElement("h3", "Slowest in 5 minutes, beyond their cost"), createElement("div.scroll.slowest", table)];
  const newestPart = [createElement("h3", "Newest of each kind"), createElement("div.newest", ...newest.map(createJobButton))];
  setContent("recent-jobs", ...(slowest.length > 0 ? slowestPart : []), ...(newest.length > 0 ? newestPart : []));
  const emptyNote = "The token is valid, but this seat has seen no job of the owners that it opens since it started. Enter an ID to read an earlier job.";
  setContent("timeline", newest.length > 0 ? "" : createElement("p", emptyNote));
}

/** @param {Timeline} timeline */
function showTimeline(timeline) {
  const { job_id, kernel, kernel_version, cost_ms, parameters, reference, events, incomplete } = timeline;
  const heading = createElement("p", createElement("b", job_id), ` ${kernel} version ${kernel_version}, cost ${cost_ms} ms`);
  for (const [label, text] of Object.entries({ parameters, reference })) {
    if (text !== "") heading.append(`, ${label} `, createElement("bdi", escapeUnprintable(JSON.stringify(text))));
  }
  heading.append(`, begun ${formatTime(timeline.time_ms)}`);
  heading.append(`, input of ${formatNumber(timeline.input_bytes)} bytes with SHA-256 ${timeline.input_sha256}`);
  if (timeline.relay !== "") heading.append(`, relay ${timeline.relay}`);
  const hasOutcome = events.some((event) => event.kind === "outcome");
  const note = incomplete ? "Events may be missing: the ledger has a gap, or the job spans too many heights." : "";
  const openNote = hasOutcome ? "" : `The job was still open at ${formatTime(Date.now())}. Select Show to read it again.`;
  const list = createElement("ol", ...events.map(createEventItem));
  setContent("timeline", heading, ...describeWait(timeline), list, createElement("p", note || openNote), ...describeTimings(timeline));
}

/**
 * Returns the device's wait, and a bar of its parts, which add up to it.
 * @param {Timeline} timeline
 */
function describeWait({ events, wait_ms, estimated }) {
  if (wait_ms === null) return [];
  const [bar, legend] = [createElement("div.stages"), createElement("p.legend.stage-legend")];
  let reachedMs = 0;
  const awaited = events.filter((event) => event.offset_ms <= wait_ms && event.detail !== "shadow");
  const stages = STAGES.map((stage) => ({ ...stage, endMs: awaited.filter((event) => stage.kinds.includes(event.kind)).at(-1)?.offset_ms ?? 0 }));
  for (const { label, className, endMs } of stages.sort((first, second) => first.endMs - second.endMs)) {
    if (endMs <= reachedMs) continue;
    bar.appendChild(createElement(`span.${className}`)).style.flexGrow = `${endMs - reachedMs}`;
    legend.append(createElement(`span.${className}`, `${formatNumber(endMs - reachedMs)} ms ${label}`));
    reachedMs = endMs;
  }
  const start = events[0].kind === "capture" ? "the capture time on the device's clock" : "the first known step, since the device's clock is ahead or unset";
  const delivery = events.find((event) => event.kind === "delivered");
  const end = delivery ? "the delivery of the outcome" : "the outcome, whose delivery this seat did not see";
  const summary = createElement("p", "The device waited ", createElement("b.wait", `${formatNumber(wait_ms)} ms`), `, from ${start} to ${end}.`);
  if (estimated) summary.append(" This seat was behind, or the job is old, so records have their checkpoints' times, which are a few rounds early.");
  return [summary, bar, legend];
}

/** @param {Timeline} timeline */
function describeTimings({ own_workers, relay, outages }) {
  const outageNotes = outages.map(({ worker, start_ms, end_ms }) =>
    createElement("p.outage", `Around this job, ${worker} was down from ${formatTime(start_ms)} to ${formatTime(end_ms)}.`),
  );
  const rows = own_workers.map(({ worker, timing }) => [worker === relay ? `${worker} (relay)` : worker, ...formatStages(timing)]);
  const table = createElement("div.scroll", createTable(["This owner's worker", "Upload", "Queue", "Compute"], rows));
  const note = "Only this seat's own workers report their steps, for about their newest 20,000 tasks.";
  return [rows.length > 0 ? table : "", ...outageNotes, createElement("p.note", note)];
}

/** @param {Timing | null} timing */
function formatStages(timing) {
  if (!timing) return ["unknown", "unknown", "unknown"];
  return [timing.input_ms, timing.queue_ms, timing.compute_ms].map((durationMs, index) => {
    if (index < timing.finished_stage_count) return `${formatNumber(durationMs)} ms`;
    return durationMs > 0 ? `unfinished after ${formatNumber(durationMs)} ms` : "none";
  });
}

/** @param {JobEvent} event */
function createEventItem({ kind, height, offset_ms, detail, workers = [], causes = [], output }) {
  const time = createElement("span", `+${formatNumber(offset_ms)} ms`, height ? createElement("small", `height ${formatNumber(height)}`) : "");
  // An extension's workers are the replacements, so its cause comes first.
  const cause = causes.length > 0 ? `because of ${causes.join(" or ")}` : "";
  const names = kind === "extension" ? cause : workers.join(", ");
  const description = createElement("span", createElement("b", STEP_LABELS[kind] ?? kind), ` ${names} `);
  if (detail !== "") description.append(kind === "assignment" ? createBadge("neutral", detail) : createDetailBadge(detail));
  if (kind === "extension") description.append(createElement("small", `${EXTENSION_CAUSES[detail] ?? detail}; adds ${workers.join(", ")}`));
  if (output !== undefined) description.append(createElement("code", escapeUnprintable(output)));
  return createElement("li", time, description);
}

/** @param {string} detail a status, an extension's reason, a vote's relation to the outcome, or the kind of a certificate */
function createDetailBadge(detail) {
  if (detail === "certified" || detail === "agrees") return createBadge("good", detail);
  return createBadge(detail === "rejected" || detail in EXTENSION_CAUSES ? "warning" : "bad", detail);
}
