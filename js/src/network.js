import { requireCondition } from "./bytes.js";

/**
 * Converts CIDR text to the address bytes followed by the prefix length.
 * @type {import("./schema.js").Decoder<number[]>}
 */
export function decodeNetwork(value, path) {
  const match = typeof value === "string" ? /^([0-9A-Fa-f:.]+)\/(0|[1-9][0-9]{0,2})$/.exec(value) : null;
  const address = match && (parseIPv4(match[1]) ?? parseIPv6(match[1]));
  const prefixLength = Number(match?.[2]);
  requireCondition(address && prefixLength <= 8 * address.length, `${path} must be a network such as 10.1.0.0/16`);
  const bits = address.map((byte) => byte.toString(2).padStart(8, "0")).join("");
  requireCondition(!bits.includes("1", prefixLength), `${path} must be a network without host bits`);
  return [...address, prefixLength];
}

/** @param {string} text */
function parseIPv4(text) {
  const octets = text.split(".");
  const isValid = octets.length === 4 && octets.every((octet) => /^(0|[1-9][0-9]*)$/.test(octet) && Number(octet) < 256);
  return isValid ? octets.map(Number) : undefined;
}

/**
 * Lets the URL parser validate the address and reduce it to hexadecimal groups.
 * @param {string} text
 */
function parseIPv6(text) {
  let hostname;
  try {
    hostname = new URL(`ws://[${text}]`).hostname;
  } catch {
    return undefined;
  }
  const [head, tail = []] = hostname
    .slice(1, -1)
    .split("::")
    .map((part) => part.match(/[0-9a-f]+/g) ?? []);
  const groups = [...head, ...Array(8 - head.length - tail.length).fill("0"), ...tail];
  return groups.map((group) => parseInt(group, 16)).flatMap((group) => [group >> 8, group & 0xff]);
}
