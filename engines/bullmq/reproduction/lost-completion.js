// Shows without effectcert that a failover of Redis repeats a completed job. Exits 1 if the job ran twice.
// Usage: node lost-completion.js [--control]. It starts redis-server three times, on free ports of 127.0.0.1.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { connect, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Queue, Worker } from "bullmq";
import { Redis } from "ioredis";

// The failover, the lock and two checks for stalled jobs.
const OBSERVATION_MS = 10_000;

const directory = await mkdtemp(join(tmpdir(), "lost-completion-"));
/** @type {import("node:child_process").ChildProcess[]} */
const servers = [];
process.on("exit", () => servers.map((server) => server.kill("SIGKILL")));

/** @param {import("node:net").Server} server */
async function listenOnFreePort(server) {
  await once(server.listen(0, "127.0.0.1"), "listening");
  return /** @type {import("node:net").AddressInfo} */ (server.address()).port;
}

/** @param {string[]} settings @param {string[]} flags */
async function startRedis(settings, flags = []) {
  const reservation = createServer();
  const port = await listenOnFreePort(reservation);
  await once(reservation.close(), "close");
  const config = join(directory, `${port}.conf`);
  await writeFile(config, [`port ${port}`, "bind 127.0.0.1", `dir ${directory}`, ...settings].join("\n"));
  servers.push(spawn("redis-server", [config, ...flags], { stdio: "ignore" }));
  return port;
}

const primaryPort = await startRedis(["repl-diskless-sync-delay 0"]);
let isReplicationHeld = false;
const relay = createServer((replica) => {
  const primary = connect(primaryPort, "127.0.0.1").on("error", () => {});
  replica.on("error", () => {}).pipe(primary);
  primary.on("data", (data) => isReplicationHeld || replica.write(data)).on("close", () => replica.destroy());
});
await startRedis([`replicaof 127.0.0.1 ${await listenOnFreePort(relay)}`]);
const primary = new Redis(primaryPort, "127.0.0.1").on("error", () => {});
await primary.set("probe", 1);
await primary.wait(1, 0);
const sentinelPort = await startRedis(
  [`sentinel monitor store 127.0.0.1 ${primaryPort} 1`, "sentinel down-after-milliseconds store 1000"],
  ["--sentinel"],
);

const sentinels = [{ host: "127.0.0.1", port: sentinelPort }];
const connection = new Redis({ name: "store", sentinels, maxRetriesPerRequest: null }).on("error", () => {});
let runCount = 0;
async function runJob() {
  console.log(`run ${++runCount} of the job`);
  if (runCount === 1) {
    // The replica has the claim, and Sentinel has found the replica.
    await primary.set("probe", 2).then(() => primary.wait(1, 0));
    await sleep(1000);
    isReplicationHeld = !process.argv.includes("--control");
  }
}
const worker = new Worker("jobs", runJob, { connection, lockDuration: 3000, stalledInterval: 500 });
const completion = new Promise((resolve) => worker.on("error", () => {}).once("completed", resolve));
await new Queue("jobs", { connection }).on("error", () => {}).add("job", {});
await completion;
await sleep(200);
console.log("BullMQ reported the job complete; killing the primary");
servers[0]?.kill("SIGKILL");
await sleep(OBSERVATION_MS);
console.log(`the primary had port ${primaryPort}, and now has port ${connection.stream.remotePort}`);
await rm(directory, { recursive: true });
process.exit(runCount > 1 ? 1 : 0);
