// Builds elements. Strings become text nodes, never markup.

/** @typedef {Node | string} Child */

const REQUEST_TIMEOUT_MS = 10_000;

/**
 * @param {string} selector a tag name, optionally followed by classes, as in "span.badge.good"
 * @param {Child[]} children
 */
export function createElement(selector, ...children) {
  const [tagName, ...classNames] = selector.split(".");
  const element = document.createElement(tagName);
  element.classList.add(...classNames);
  element.append(...children);
  return element;
}

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * Replaces an element's content only if it differs, which preserves the user's text selection.
 * @param {string} id
 * @param {Child[]} children
 */
export function setContent(id, ...children) {
  const [element, content] = [getElement(id), createElement("div", ...children)];
  if (element.innerHTML !== content.innerHTML) element.replaceChildren(...content.childNodes);
}

/**
 * @param {string[]} headings
 * @param {Child[][]} rows the first cell of each is its heading
 */
export function createTable(headings, rows) {
  const headingRow = createElement("tr", ...headings.map((heading) => createElement("th", heading)));
  const bodyRows = rows.map((cells) =>
    createElement("tr", ...cells.map((cell, index) => createElement(index === 0 ? "th" : "td", cell))),
  );
  return createElement("table", createElement("thead", headingRow), createElement("tbody", ...bodyRows));
}

/**
 * @param {"good" | "warning" | "bad" | "neutral"} tone
 * @param {string} text
 */
export function createBadge(tone, text) {
  return createElement(`span.badge.${tone}`, text);
}

/**
 * Escapes control and invisible characters, which could reorder a user's text or hide a part of it.
 * @param {string} text
 */
export function escapeUnprintable(text) {
  return text.replace(/(?! )[\p{C}\p{Z}\p{Default_Ignorable_Code_Point}]/gu, (character) =>
    character.replace(/[^]/g, (unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`),
  );
}

/** @param {number | string} value */
export function formatNumber(value) {
  const number = Number(value);
  return number.toLocaleString("en-US", number < 10 ? { maximumSignificantDigits: 2 } : { maximumFractionDigits: 0 });
}

/**
 * Formats a Unix time in the browser's time zone, as 2027-01-31 14:05:09.
 * @param {number} timeMs
 */
export function formatTime(timeMs) {
  return new Date(timeMs).toLocaleString("sv-SE");
}

/**
 * Returns a response's JSON, or throws an error with the seat's message.
 * @param {string} path
 * @param {HeadersInit} [headers]
 * @param {number} [timeoutMs]
 * @returns {Promise<unknown>}
 */
export async function fetchJSON(path, headers, timeoutMs = REQUEST_TIMEOUT_MS) {
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(timeoutMs) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}
