// Refreshes the overview while the page is visible, and connects the controls.
import { createBadge, createElement, fetchJSON, formatTime, getElement, setContent } from "./dom.js";
import { showOverview } from "./overview.js";
import { lookUpJob } from "./timeline.js";

const REFRESH_INTERVAL_MS = 1000;
const OVERVIEW_TIMEOUT_MS = 3000;

const rangeField = /** @type {HTMLSelectElement} */ (getElement("range"));

let answerTimeMs = Date.now();

async function refreshOverview() {
  let isStale = false;
  try {
    const overview = await fetchJSON(`page/overview?range=${rangeField.value}`, {}, OVERVIEW_TIMEOUT_MS);
    showOverview(/** @type {import("./overview.js").Overview} */ (overview));
    answerTimeMs = Date.now();
  } catch (error) {
    isStale = true;
    const { message } = /** @type {Error} */ (error);
    setContent("banners", createElement("p.banner", `The seat does not answer, so the figures below are those of ${formatTime(answerTimeMs)}. (${message})`));
    document.querySelector("#identity .badge")?.replaceWith(createBadge("bad", "no answer"));
    document.title = "No answer · Tallyport";
  }
  document.querySelector("main")?.classList.toggle("stale", isStale);
}

async function refreshPeriodically() {
  if (!document.hidden) await refreshOverview();
  setTimeout(refreshPeriodically, REFRESH_INTERVAL_MS);
}

rangeField.addEventListener("change", refreshOverview);
getElement("job-form").addEventListener("submit", (event) => {
  event.preventDefault();
  lookUpJob();
});
getElement("evidence").addEventListener("click", ({ target }) => {
  if (target instanceof HTMLButtonElement) lookUpJob(target.value);
});
refreshPeriodically();
