// Shows BullMQ's repeated tick without effectcert. Exits 1 if a tick ran twice.
// Usage: node repeated-tick.js REDIS_PORT [--control]

import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { Queue, Worker } from "bullmq";
import { Redis } from "ioredis";

// Longer than the period, so that the first tick runs before the command is sent again.
const RECONNECT_DELAY_MS = 1500;

const redisPort = Number(process.argv[2]);
const queueName = randomUUID();
let shouldDropReply = false;
const proxy = createServer((client) => {
  const upstream = client.on("error", console.error).pipe(connect(redisPort, "127.0.0.1"));
  upstream.on("data", (reply) => {
    if (shouldDropReply) {
      shouldDropReply = false;
      client.destroy();
    } else {
      client.write(reply);
    }
  });
}).listen(0, "127.0.0.1");
await once(proxy, "listening");

/** @param {number} port */
function openConnection(port) {
  return new Redis(port, "127.0.0.1", { maxRetriesPerRequest: null, retryStrategy: () => RECONNECT_DELAY_MS });
}

/** @type {string[]} */
const jobIds = [];
new Worker(queueName, async (job) => jobIds.push(String(job.id)), { connection: openConnection(redisPort) });
const proxyPort = /** @type {import("node:net").AddressInfo} */ (proxy.address()).port;
const queue = new Queue(queueName, { connection: openConnection(proxyPort) });
await queue.getJobSchedulers();
shouldDropReply = !process.argv.includes("--control");
await queue.upsertJobScheduler("schedule", { pattern: "* * * * * *" });
await sleep(3000);
console.log(jobIds.join("\n"));
process.exit(new Set(jobIds).size === jobIds.length ? 0 : 1);
