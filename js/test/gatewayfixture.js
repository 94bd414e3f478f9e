// Runs `tallyport gateway` beside a cluster, and a proxy that can break or alter its exchanges.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { request as requestHTTPS } from "node:https";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { Gateway, parseManifest } from "../src/index.js";
import { startCluster } from "./cluster.js";

/** @typedef {[status: number, body: string | Uint8Array]} Answer */
/** @typedef {(changes?: {path?: string, body?: Uint8Array, token?: string}) => Promise<Answer>} Forwarder */

/**
 * Serves HTTP on a free port for the duration of a test.
 * @param {import("node:test").TestContext} t
 * @param {import("node:http").RequestListener} [listener]
 */
export async function startServer(t, listener) {
  const server = createServer(listener).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  return { server, address: `127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}` };
}

/**
 * Follows the set-up of docs/gateway.md, with the devices gate-1 and gate.2.
 * @param {import("node:test").TestContext} t
 */
export async function startGateway(t) {
  let stopGateway = async () => {};
  t.after(() => stopGateway()); // This runs before the cluster's directory is removed.
  const { directory, binaryPath, runTallyport } = await startCluster(t);
  const runCommand = (/** @type {string} */ line, input = "") => execFileSync(binaryPath, line.split(" "), { cwd: directory, input, encoding: "utf8" });
  const { server, address } = await startServer(t);
  server.close();
  runCommand(`gateway init --directory gw --manifest cluster/consortium.toml --owner owner0 --listen-address ${address}`);
  const [token, otherToken] = ["gate-1", "gate.2"].map((name) => runCommand(`gateway add --config gw/gateway.toml --name ${name}`).trim());
  runCommand("device enroll --config cluster/owners/0/seat.toml --csv -", runCommand("gateway list --config gw/gateway.toml"));
  const child = spawn(binaryPath, ["gateway", "run", "--config", "gw/gateway.toml"], { cwd: directory, stdio: ["ignore", "ignore", "inherit"] });
  const exit = once(child, "exit");
  stopGateway = async () => {
    child.kill();
    await exit;
  };
  const [url, ca] = [`https://${address}`, readFileSync(join(directory, "gw/tls-certificate.pem"))];
  const manifest = await parseManifest(readFileSync(join(directory, "cluster/consortium.toml")));

  /** @type {(method: string | undefined, path: string, authorization: string, body?: Uint8Array) => Promise<Answer>} */
  const sendRequest = async (method, path, authorization, body) => {
    const [response] = await once(requestHTTPS(url + path, { method, ca, headers: { authorization } }).end(body), "response");
    return [response.statusCode, await buffer(response)];
  };
  while (child.exitCode === null && !(await sendRequest("GET", "/healthz", "").catch(() => false))) await sleep(20);

  /**
   * Returns a client of a proxy, since fetch trusts only the certificates that the process started with.
   * @param {(forward: Forwarder, path: string, method?: string) => Promise<Answer | undefined> | Answer | undefined} handleRequest returns nothing to drop the connection
   */
  const createClient = async (handleRequest = (forward) => forward(), clientManifest = manifest) => {
    const proxy = await startServer(t, async (request, response) => {
      const [{ method, url: requestPath = "", headers }, requestBody] = [request, await buffer(request)];
      /** @type {Forwarder} */
      const forward = ({ path = requestPath, body = requestBody, token } = {}) => sendRequest(method, path, token ? `Bearer ${token}` : `${headers.authorization}`, body);
      const answer = await handleRequest(forward, requestPath, method);
      if (answer) response.writeHead(answer[0]).end(answer[1]);
      else response.destroy();
    });
    return new Gateway(`http://${proxy.address}/`, token, clientManifest);
  };
  return { directory, url, manifest, token, otherToken, createClient, runTallyport };
}
