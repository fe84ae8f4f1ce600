// Runs each step as a pg-boss job, whose handler sends the job of the next step.

import { createHash } from "node:crypto";
import { PgBoss } from "pg-boss";
import { GatewayClient, getClaimPort, getServicePort, serveHost } from "./effectcert.js";

/** @typedef {{workflowId: string, steps: import("./effectcert.js").Step[]}} RemainingSteps */

const STEP_QUEUE = "steps";
const WORKER_COUNT = 4;
const NEVER = new Date("3000-01-01");
// A job sends its successor before it completes, so a workflow is complete once all of its jobs are.
const SELECT_COMPLETED = `SELECT bool_and(state = 'completed') AS completed FROM pgboss.job
  WHERE name = $1 AND singleton_key = $2`;

const gateway = new GatewayClient(1000);
const boss = await startBoss(getServicePort("postgres"), { superviseIntervalSeconds: 1, monitorIntervalSeconds: 1 });
const claimer = await startBoss(getClaimPort("postgres"), { supervise: false, max: 4 });

/** @param {number} port @param {import("pg-boss").ConstructorOptions} options */
function startBoss(port, options) {
  return new PgBoss({ host: "127.0.0.1", port, user: "engine", database: "engine", schedule: false, ...options })
    .on("error", console.error)
    .start();
}

/**
 * pg-boss ignores a job whose id exists, and requires a UUID.
 * @param {string} workflowId @param {number} remainingCount
 */
function getJobId(workflowId, remainingCount) {
  const digest = createHash("md5").update(`${workflowId}/${remainingCount}`).digest("hex");
  return digest.replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}

/**
 * A fetch can select by priority but not by id, so a step that awaits a dispatch gets a priority of its own.
 * @param {string} jobId
 */
function getDispatchPriority(jobId) {
  return 1 + (Number.parseInt(jobId.slice(0, 8), 16) >>> 2);
}

/** @param {RemainingSteps} data */
function sendJob({ workflowId, steps }, awaitsDispatch = false) {
  const id = getJobId(workflowId, steps.length);
  // Only a dispatch ignores startAfter. A retry resets it, so recovery needs no dispatch.
  const dispatchOptions = awaitsDispatch ? { startAfter: NEVER, priority: getDispatchPriority(id) } : {};
  // Under the standard policy, singletonKey is only a label. The status query finds a workflow's jobs by it.
  return boss.send(STEP_QUEUE, { workflowId, steps }, { id, singletonKey: workflowId, ...dispatchOptions });
}

/** @param {import("pg-boss").Job<RemainingSteps>} job */
async function runJob({ id, data: { workflowId, steps } }) {
  await gateway.runStep(/** @type {import("./effectcert.js").Step} */ (steps[0]), id);
  if (steps.length > 1) {
    await sendJob({ workflowId, steps: steps.slice(1) });
  }
}

async function startWorker() {
  /** @type {string} */
  const workerId = await boss.work(STEP_QUEUE, { pollingIntervalSeconds: 0.5 }, async ([job]) => {
    await runJob(/** @type {import("pg-boss").Job<RemainingSteps>} */ (job));
    // Otherwise each step of a long workflow would wait for a poll.
    boss.notifyWorker(workerId);
  });
}

await boss.createQueue(STEP_QUEUE, { expireInSeconds: 6, retryLimit: 1000 });
await Promise.all(Array.from({ length: WORKER_COUNT }, startWorker));

serveHost({
  startWorkflow: (workflow) => sendJob(workflow, workflow.awaitsDispatch),

  async getStatus(workflowId) {
    const { rows } = await boss.getDb().executeSql(SELECT_COMPLETED, [STEP_QUEUE, workflowId]);
    return rows[0].completed === null ? undefined : rows[0];
  },

  async executeDispatch({ dispatchId, workflow: { workflowId, steps } }) {
    const jobId = getJobId(workflowId, steps.length);
    const priority = getDispatchPriority(jobId);
    const options = { ignoreStartAfter: true, minPriority: priority, maxPriority: priority };
    /** @returns {Promise<import("pg-boss").Job<RemainingSteps> | undefined>} */
    const fetchJob = async () => (await claimer.fetch(STEP_QUEUE, options))[0];
    const job = await gateway.probeClaim(dispatchId, jobId, fetchJob);
    if (job) {
      await runJob(job);
      await boss.complete(STEP_QUEUE, job.id);
    }
  },
});

process.once("SIGTERM", async () => {
  await boss.stop();
  process.exit();
});
