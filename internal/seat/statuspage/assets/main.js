// Refreshes the overview while the page is visible, and connects the controls.
import { createElement, fetchJSON, getElement, setContent } from "./dom.js";
import { showOverview } from "./overview.js";
import { lookUpJob } from "./timeline.js";

const REFRESH_INTERVAL_MS = 1000;

const rangeField = /** @type {HTMLSelectElement} */ (getElement("range"));

async function refreshOverview() {
  let isStale = false;
  try {
    showOverview(/** @type {import("./overview.js").Overview} */ (await fetchJSON(`page/overview?range=${rangeField.value}`)));
  } catch (error) {
    isStale = true;
    const { message } = /** @type {Error} */ (error);
    setContent("banners", createElement("p.banner", `The seat does not answer, so the figures below are old. ${message}`));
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
refreshPeriodically();
