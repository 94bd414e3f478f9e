// An external placement policy: each job runs on the three owners with the most free capacity, and
// there on the worker with the most free slots. docs/placement.md describes the call.
//
// Usage: node policy.mjs [port]
import { createServer } from "node:http";
import { json } from "node:stream/consumers";

/** @typedef {{slots: number, run_count: number}} Load */
/** @typedef {Load & {suspects: boolean[], workers: Load[] | null}} Owner */
/** @typedef {{owners: Owner[], jobs: {device_owner: number}[]}} ProposeRequest */

const REPLICA_COUNT = 3;

/**
 * Returns the indexes of the loads that have slots, the least used first.
 * @param {Load[]} loads
 */
function rankByUtilization(loads) {
  return [...loads.keys()]
    .filter((index) => loads[index].slots > 0)
    .sort((a, b) => loads[a].run_count / loads[a].slots - loads[b].run_count / loads[b].slots);
}

/**
 * Proposes workers for one job, and adds its runs to the view so that the next job sees them.
 * @param {Owner[]} owners
 * @param {number} deviceOwner
 */
function proposeWorkers(owners, deviceOwner) {
  const trusted = rankByUtilization(owners).filter((owner) => !owners[deviceOwner].suspects[owner]);
  const replicas = trusted.slice(0, REPLICA_COUNT).map((owner) => {
    const workers = owners[owner].workers ?? [];
    const [index] = rankByUtilization(workers);
    owners[owner].run_count++;
    workers[index].run_count++;
    return { owner, index };
  });
  return { relay_index: rankByUtilization(owners[deviceOwner].workers ?? [])[0] ?? 0, replicas };
}

const server = createServer(async (request, response) => {
  try {
    const { owners, jobs } = /** @type {ProposeRequest} */ (await json(request));
    response.end(JSON.stringify({ proposals: jobs.map((job) => proposeWorkers(owners, job.device_owner)) }));
  } catch (error) {
    response.writeHead(400).end(String(error));
  }
});
server.listen(Number(process.argv[2] ?? 7200), "127.0.0.1", () => {
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  console.log(`listening on 127.0.0.1:${port}`);
});
