// A TCP load balancer. A Restate deployment has one address, behind which production puts its workers.

import { connect, createServer } from "node:net";

/**
 * Listens at 127.0.0.1 and `port`, and forwards each connection to the same port of the next of `ips`.
 * @param {number} port
 * @param {string[]} ips
 * @param {number} firstIndex
 */
export function startBalancer(port, ips, firstIndex) {
  let index = firstIndex;
  return createServer({ noDelay: true }, (client) => {
    const worker = connect({ host: String(ips[index++ % ips.length]), port, noDelay: true });
    forwardData(client, worker);
    forwardData(worker, client);
  }).listen(port, "127.0.0.1");
}

/**
 * @param {import("node:net").Socket} source
 * @param {import("node:net").Socket} destination
 */
function forwardData(source, destination) {
  source.on("error", () => destination.destroy()).pipe(destination);
}
