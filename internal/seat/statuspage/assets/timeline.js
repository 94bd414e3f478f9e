// The parts of the page that need a credential. The token stays in its input field.
import { createBadge, createElement, createTable, escapeUnprintable, fetchJSON, formatNumber, formatTime, getElement, setContent } from "./dom.js";

/**
 * @typedef {{kind: string, height: number, offset_ms: number, detail: string, workers?: string[], output?: string}} JobEvent
 * @typedef {{job_id: string, kernel: string, kernel_version: number, cost_ms: number, parameters: string, input_bytes: number,
 *   input_sha256: string, reference: string, time_ms: number, events: JobEvent[], incomplete: boolean, relay: string,
 *   own_workers: {worker: string, timing: Timing | null}[]}} Timeline
 * @typedef {{input_ms: number, queue_ms: number, compute_ms: number, finished_stage_count: number}} Timing
 * @typedef {{job_id: string, label: string, time_ms: number}} RecentJob
 */

/** @type {Record<string, string | undefined>} */
const EXTENSION_CAUSES = {
  mismatch: "the votes so far differ",
  declined: "a worker declined",
  worker_down: "a worker went down",
  seat_silent: "a replica's seat is silent",
  overdue: "a run is late",
  suspect: "a replica's owner became suspect",
  shadow: "a trial run of a suspect, which the job does not wait for",
  all_owners: "the job is long overdue",
};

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
  setContent("timeline", createElement("p", "Waiting for the seat."));
  try {
    const isList = jobID === "" && !evidenceKey;
    const path = isList ? "page/jobs" : `page/timeline?${new URLSearchParams(evidenceKey ? { evidence: evidenceKey } : { job_id: jobID })}`;
    const answer = await fetchJSON(path, { Authorization: `Bearer ${tokenField.value.trim()}` });
    if (lookupNumber !== lookupCount) return;
    if (isList) showRecentJobs(/** @type {RecentJob[]} */ (answer));
    else showTimeline(/** @type {Timeline} */ (answer));
  } catch (error) {
    if (lookupNumber !== lookupCount) return;
    setContent("recent-jobs");
    setContent("timeline", createElement("p.banner", /** @type {Error} */ (error).message));
  }
  if (evidenceKey) getElement("timeline").scrollIntoView({ block: "nearest" });
}

/** @param {RecentJob[]} jobs */
function showRecentJobs(jobs) {
  const buttons = jobs.map(({ job_id, label, time_ms }) => {
    const button = createElement("button", `${job_id} `, createDetailBadge(label));
    button.title = formatTime(time_ms);
    button.addEventListener("click", () => {
      jobIDField.value = job_id;
      lookUpJob();
    });
    return button;
  });
  setContent("recent-jobs", ...buttons);
  setContent("timeline", jobs.length > 0 ? "" : createElement("p", "No recent job is readable with this token."));
}

/** @param {Timeline} timeline */
function showTimeline(timeline) {
  const { job_id, kernel, kernel_version, cost_ms, parameters, reference, events, incomplete } = timeline;
  const heading = createElement("p", createElement("b", job_id), ` ${kernel} version ${kernel_version}, cost ${cost_ms} ms`);
  for (const [label, text] of Object.entries({ parameters, reference })) {
    if (text !== "") heading.append(`, ${label} `, createElement("bdi", escapeUnprintable(JSON.stringify(text))));
  }
  heading.append(`, assigned ${formatTime(timeline.time_ms)}`);
  heading.append(`, input of ${formatNumber(timeline.input_bytes)} bytes with SHA-256 ${timeline.input_sha256}`);
  if (timeline.relay !== "") heading.append(`, relay ${timeline.relay}`);
  const hasOutcome = events.some((event) => event.kind === "outcome");
  const note = incomplete ? "Events may be missing: the ledger has a gap, or the job spans too many heights." : "";
  const openNote = hasOutcome ? "" : `The job was still open at ${formatTime(Date.now())}. Select Show to read it again.`;
  const list = createElement("ol", ...events.map(createEventItem));
  setContent("timeline", heading, list, createElement("p", note || openNote), ...describeTimings(timeline));
}

/** @param {Timeline} timeline */
function describeTimings({ own_workers, relay }) {
  const rows = own_workers.map(({ worker, timing }) => [worker === relay ? `${worker} (relay)` : worker, ...formatStages(timing)]);
  const table = createElement("div.scroll", createTable(["This owner's worker", "Upload", "Queue", "Compute"], rows));
  const note = "Only this seat's own workers report their upload, queue and compute times, for their newest 20,000 finished tasks.";
  return [rows.length > 0 ? table : "", createElement("p.note", note)];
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
function createEventItem({ kind, height, offset_ms, detail, workers = [], output }) {
  const time = createElement("span", `+${formatNumber(offset_ms)} ms`, createElement("small", `height ${formatNumber(height)}`));
  const description = createElement("span", createElement("b", kind), ` ${workers.join(", ")} `);
  if (detail !== "") description.append(kind === "assignment" ? createBadge("neutral", detail) : createDetailBadge(detail));
  if (kind === "extension") description.append(createElement("small", EXTENSION_CAUSES[detail] ?? ""));
  if (output !== undefined) description.append(createElement("code", escapeUnprintable(output)));
  return createElement("li", time, description);
}

/** @param {string} detail a status, an extension's reason, or a vote's relation to the outcome */
function createDetailBadge(detail) {
  if (detail === "certified" || detail === "agrees") return createBadge("good", detail);
  return createBadge(detail === "rejected" || detail in EXTENSION_CAUSES ? "warning" : "bad", detail);
}
