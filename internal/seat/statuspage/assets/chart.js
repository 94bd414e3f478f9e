// Line charts of the seat's history, drawn as SVG at the container's width.
import { createElement, formatNumber, formatTime, getElement, setContent } from "./dom.js";

/** @typedef {{time_ms: number} & Partial<Record<string, number>>} Point */
/** @typedef {{key: string, label: string, className: string}} Series */

const PLOT = { left: 46, top: 10, bottom: 110 };
const MIN_SPAN_MS = 60_000;

/**
 * @param {string} tagName
 * @param {Record<string, string | number>} attributes
 * @param {(Node | string)[]} children
 */
function createShape(tagName, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.append(...children);
  return shape;
}

/**
 * Returns a round number that is at least value and whose half is round too.
 * @param {number} value
 */
function computeAxisMaximum(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * ([1, 2, 3, 4, 6, 8].find((factor) => factor * magnitude >= value) ?? 10);
}

/**
 * Returns path data that breaks at missing values. An isolated value is a segment of length 0,
 * which the round line cap draws as a dot.
 * @param {(string | undefined)[]} coordinates
 */
function formatPath(coordinates) {
  return coordinates.map((pair, index) => (pair ? (coordinates[index - 1] ? `L${pair}` : `M${pair}h0`) : "")).join("");
}

/**
 * @param {string} id the container's
 * @param {Point[]} points oldest first
 * @param {Series[]} seriesList
 * @param {string} unit follows the newest values in the legend
 */
export function drawChart(id, points, seriesList, unit) {
  const right = getElement(id).clientWidth - 2;
  const endMs = points.at(-1)?.time_ms ?? Date.now();
  const startMs = Math.min(points[0]?.time_ms ?? endMs, endMs - MIN_SPAN_MS);
  const maximum = computeAxisMaximum(Math.max(1, ...seriesList.flatMap(({ key }) => points.map((point) => point[key] ?? 0))));
  const getX = (/** @type {number} */ timeMs) => PLOT.left + ((timeMs - startMs) / (endMs - startMs)) * (right - PLOT.left);
  const getY = (/** @type {number} */ value) => PLOT.bottom - (value / maximum) * (PLOT.bottom - PLOT.top);

  const grid = [0, maximum / 2, maximum].flatMap((value) => [
    createShape("line", { x1: PLOT.left, x2: right, y1: getY(value), y2: getY(value) }),
    createShape("text", { x: PLOT.left - 6, y: getY(value) + 4, "text-anchor": "end" }, formatNumber(value)),
  ]);
  const timeLabels = Object.entries({ start: startMs, end: endMs }).map(([anchor, timeMs]) =>
    createShape("text", { x: getX(timeMs), y: PLOT.bottom + 16, "text-anchor": anchor }, formatTime(timeMs).slice(-8)),
  );
  const lines = seriesList.map(({ key, className }) => {
    const coordinates = points.map(({ time_ms, [key]: value }) =>
      value === undefined ? undefined : `${getX(time_ms).toFixed(1)} ${getY(value).toFixed(1)}`,
    );
    return createShape("path", { class: className, d: formatPath(coordinates) });
  });
  const legend = seriesList.map(({ key, label, className }) => {
    const value = points.at(-1)?.[key];
    return createElement(`span.${className}`, `${label} ${value === undefined ? "–" : formatNumber(value) + unit}`);
  });
  const plot = createShape("svg", { "aria-hidden": "true" }, ...grid, ...timeLabels, ...lines.reverse());
  setContent(id, createElement("p.legend", ...legend), plot);
}
