// The parts of the page that need no credential.
import { drawChart } from "./chart.js";
import { createBadge, createElement, createTable, formatNumber, formatTime, setContent } from "./dom.js";

/**
 * Status and Owner follow status.proto, whose JSON form has 64-bit integers as strings.
 * @typedef {{score: number, suspect: boolean}} Standing
 * @typedef {{name: string, connected: boolean, lag_rounds: string, workers_up: number, workers_enrolled: number,
 *   slots: number, contracted_slots: number, open_runs: string, open_jobs: string, evidence_count: string,
 *   standing: Standing[]}} Owner
 * @typedef {{consortium_id: string, seat: string, ready: boolean, phase: string, waiting_for: string[],
 *   height: string, round: string, missing_heights: string, owners: Owner[],
 *   worker_links: {worker: string, state: string}[]}} Status
 * @typedef {{kind: string, accused: string, height: number, time_ms: number, job_key?: string}} Evidence
 * @typedef {{count: number, longest_ms: number, age_ms: number, ongoing: boolean}} Delays
 * @typedef {{consortium: string, status: Status, delays: Delays[], history: import("./chart.js").Point[],
 *   evidence: Evidence[] | null, evidence_error?: string}} Overview
 */

/** A seat this far behind the quorum is shown as lagging. */
const MAX_NORMAL_LAG_ROUNDS = 100;
/** A seat with this many recent delays stutters. */
const MIN_STUTTER_COUNT = 3;
/** After this long without a delay, a stutter is in the past. */
const MAX_STUTTER_AGE_MS = 15_000;
const QUORUM = 5;
const VOTE_QUORUM = 3;

/** @param {Overview} overview */
export function showOverview({ consortium, status, delays, history, evidence, evidence_error }) {
  document.title = `${status.seat} · Tallyport`;
  const identity = `${consortium}, as the seat of ${status.seat} sees it at height ${formatNumber(status.height)} `;
  setContent("identity", identity, createPhaseBadge(status));
  setContent("consortium-id", `Consortium ID ${status.consortium_id}`);
  const warnings = status.owners.flatMap((owner, index) => describeStutter(owner, delays[index]));
  setContent("banners", ...listProblems(status).map((problem) => createElement("p.banner", problem)), ...describeDownWorkers(status), ...warnings);
  drawCharts(history);
  const headings = ["Owner", "Seat", "Runs / slots", "Lag, rounds", "Delays in 5 minutes", "Workers up", "Contracted slots", "Its devices' open jobs", "Evidence"];
  setContent("owners", createTable(headings, status.owners.map((owner, index) => createOwnerRow(owner, delays[index], status.seat))));
  const standingRows = status.owners.map((owner) => [owner.name, ...owner.standing.map((standing, index) => createStandingCell(standing, status.owners[index]))]);
  setContent("standing", createTable(["", ...status.owners.map((owner) => owner.name)], standingRows));
  const evidenceRows = (evidence ?? []).map(createEvidenceRow);
  const evidenceTable = createTable(["Accused", "Kind", "Height", "Time", "Job"], evidenceRows);
  setContent("evidence", evidence_error ?? (evidenceRows.length > 0 ? evidenceTable : describeAbsentEvidence(status.owners)));
}

/** @param {Owner[]} owners */
function lacksWorkers(owners) {
  return owners.filter((owner) => owner.workers_up > 0).length < VOTE_QUORUM;
}

/** @param {Status} status */
function createPhaseBadge({ ready, phase, owners }) {
  return ready && lacksWorkers(owners) ? createBadge("bad", "too few workers") : createBadge(ready ? "good" : "bad", phase);
}

/** @param {Owner[]} owners */
function describeAbsentEvidence(owners) {
  const isLogged = owners.some((owner) => Number(owner.evidence_count) > 0);
  return `This seat's ledger holds none.${isLogged ? " The log's proofs are at heights that this seat has pruned or lacks: export them from an archive." : ""}`;
}

/** @param {Owner} owner */
function isLagging({ connected, lag_rounds }) {
  return connected && Number(lag_rounds) > MAX_NORMAL_LAG_ROUNDS;
}

/** @param {Delays} delays */
function getStutterVerb({ ongoing, age_ms }) {
  return ongoing || age_ms < MAX_STUTTER_AGE_MS ? "stutters" : "has stuttered";
}

/** @param {Status} status */
function describeDownWorkers({ seat, worker_links }) {
  const names = worker_links.filter((link) => link.state === "down").map((link) => `${seat}/${link.worker}`);
  return names.length > 0 ? [createElement("p.banner.warning", `This owner's workers that are down: ${names.join(", ")}.`)] : [];
}

/**
 * @param {Owner} owner
 * @param {Delays} delays
 */
function describeStutter({ name }, delays) {
  const { count, longest_ms } = delays;
  const text = `The seat of ${name} ${getStutterVerb(delays)}: it fell behind ${count} times in the last 5 minutes, for up to ${formatNumber(longest_ms)} ms.`;
  return count >= MIN_STUTTER_COUNT ? [createElement("p.banner.warning", text)] : [];
}

/** @param {Delays} delays */
function formatDelays({ count, longest_ms, age_ms, ongoing }) {
  return count === 0 ? "none" : `${count}, up to ${formatNumber(longest_ms)} ms, ${ongoing ? "now" : `${Math.round(age_ms / 1000)} s ago`}`;
}

/** @param {Evidence} evidence */
function createEvidenceRow({ accused, kind, height, time_ms, job_key }) {
  const job = job_key ? Object.assign(createElement("button", "Show"), { value: job_key }) : "none";
  return [accused, createBadge("bad", kind), formatNumber(height), formatTime(time_ms), job];
}

/** @param {Owner[]} owners */
function describeDisconnectedSeats(owners) {
  const names = owners.filter((owner) => !owner.connected).map((owner) => owner.name);
  const laggingNames = owners.filter(isLagging).map((owner) => owner.name);
  const causes = laggingNames.map((name) => `The seat of ${name} is connected, but far behind.`);
  if (names.length > 0) causes.push(`This seat has no connection to ${new Intl.ListFormat("en").format(names)}.`);
  if (causes.length === 0) return [];
  const spareCount = owners.length - names.length - laggingNames.length - QUORUM;
  const effect = ["One more failure stops the log.", "The log tolerates one more failure."][spareCount] ?? `The log needs ${QUORUM} seats.`;
  return [[...causes, effect].join(" ")];
}

/** @param {Status} status */
function listProblems({ ready, phase, waiting_for, missing_heights, owners }) {
  const problems = [];
  const accusedNames = owners.filter((owner) => Number(owner.evidence_count) > 0).map((owner) => owner.name);
  if (!ready) problems.push(`This seat accepts no jobs: its phase is ${phase}.`);
  else if (lacksWorkers(owners)) problems.push(`Every job is refused: fewer than ${VOTE_QUORUM} owners have a worker up.`);
  if (waiting_for.length > 0) problems.push(`It waits for an answer from ${waiting_for.join(", ")}.`);
  if (Number(missing_heights) > 0) problems.push(`Its ledger has yet to backfill ${formatNumber(missing_heights)} heights.`);
  problems.push(...describeDisconnectedSeats(owners));
  if (accusedNames.length > 0) problems.push(`The log holds proof of cheating by ${accusedNames.join(" and ")}.`);
  return problems;
}

/** @param {Overview["history"]} history */
function drawCharts(history) {
  const throughput = [
    { key: "certified_per_s", label: "certified", className: "primary" },
    { key: "failed_per_s", label: "failed", className: "failure" },
  ];
  drawChart("throughput-chart", history, throughput, "/s");
  for (const name of ["ack", "job"]) {
    const quantiles = [
      { key: `${name}_p50_ms`, label: "p50", className: "primary" },
      { key: `${name}_p99_ms`, label: "p99", className: "tail" },
    ];
    drawChart(`${name}-chart`, history, quantiles, " ms");
  }
}

/**
 * @param {Owner} owner
 * @param {Delays} delays
 * @param {string} ownName
 */
function createOwnerRow(owner, delays, ownName) {
  const fill = createElement("span");
  fill.style.width = `${Math.min((100 * Number(owner.open_runs)) / Math.max(owner.slots, 1), 100)}%`;
  const workers = `${owner.workers_up} of ${owner.workers_enrolled}`;
  return [
    owner.name,
    createSeatBadge(owner, delays, ownName),
    createElement("span", createElement("span.bar", fill), `${formatNumber(owner.open_runs)} / ${formatNumber(owner.slots)}`),
    formatNumber(owner.lag_rounds),
    formatDelays(delays),
    owner.workers_up < owner.workers_enrolled ? createBadge("warning", workers) : workers,
    formatNumber(owner.contracted_slots),
    formatNumber(owner.open_jobs),
    Number(owner.evidence_count) > 0 ? createBadge("bad", formatNumber(owner.evidence_count)) : "0",
  ];
}

/**
 * @param {Owner} owner
 * @param {Delays} delays
 * @param {string} ownName
 */
function createSeatBadge(owner, delays, ownName) {
  const { count, ongoing } = delays;
  if (!owner.connected) return createBadge("bad", "disconnected");
  const prefix = owner.name === ownName ? "this seat " : "";
  if (count >= MIN_STUTTER_COUNT) return createBadge("warning", `${prefix}${getStutterVerb(delays)}`);
  if (ongoing || isLagging(owner)) return createBadge("warning", `${prefix}lags`);
  if (count > 0) return createBadge("warning", `${prefix}has lagged`);
  return createBadge("good", prefix.trim() || "connected");
}

/**
 * A score cannot tell an honest owner's outage from withheld votes, so only evidence makes a suspect here.
 * @param {Standing} standing
 * @param {Owner} workerOwner
 */
function createStandingCell({ score, suspect }, { evidence_count }) {
  const scoreText = score.toLocaleString("en-US", { notation: "compact", maximumFractionDigits: 0 });
  let badge = createBadge(score >= 10 ? "warning" : "good", scoreText);
  if (suspect) badge = Number(evidence_count) > 0 ? createBadge("bad", "suspect") : createBadge("warning", "avoided");
  badge.classList.toggle("flagged", suspect);
  badge.title = `score ${scoreText}`;
  return badge;
}
