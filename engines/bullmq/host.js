// Runs each workflow as a BullMQ flow, in which every step's job is the child of the next step's.

import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { FlowProducer, Job, Queue, Worker } from "bullmq";
import { Redis } from "ioredis";
import { findTickStep, GatewayClient, getClaimPort, getServicePort, serveHost } from "./effectcert.js";

/** @typedef {import("bullmq").Job<import("./effectcert.js").Step>} StepJob */

const STEP_QUEUE = "steps";
const RETRY_DELAY_MS = 200;
const STALLED_INTERVAL_MS = 500;
const JOB_OPTIONS = { attempts: 10, backoff: RETRY_DELAY_MS };

const gateway = new GatewayClient(1000);
const connection = openConnection(false);
const claimConnection = openConnection(true);
const workerOptions = {
  connection,
  ...(process.env.DEFAULT_LOCKS === "true" ? {} : { lockDuration: 3000, lockRenewTime: 500 }),
  stalledInterval: STALLED_INTERVAL_MS,
  // By default a job fails at its second stall, and a run crashes hosts more often than that.
  maxStalledCount: 1000,
  runRetryDelay: RETRY_DELAY_MS,
  drainDelay: 1,
  skipLockRenewal: process.env.SKIP_LOCK_RENEWAL === "true",
};
const flows = new FlowProducer({ connection }).on("error", console.error);
const queue = new Queue(STEP_QUEUE, { connection }).on("error", console.error);
const worker = new Worker(STEP_QUEUE, runJob, { ...workerOptions, concurrency: 32 }).on("error", console.error);
/** @type {Set<Worker>} */
const openWorkers = new Set([worker]);

/** A worker on the queue of a step that awaits a dispatch. Its only job is one that the dispatch has claimed. */
class DispatchWorker extends Worker {
  /** @type {StepJob[]} */
  #claimedJobs = [];

  /** @param {string} workflowId */
  constructor(workflowId) {
    // A closing worker records its job's result, and fetches no other.
    const processor = (/** @type {StepJob} */ job) => runJob(job).finally(() => void this.close().catch(console.error));
    super(workflowId, processor, { ...workerOptions, autorun: false });
    this.on("error", console.error);
  }

  /** @param {string} jobId @param {string} token */
  async processClaimedJob(jobId, token) {
    // A job object uses the connection that loaded it, and the claim link carries only claims.
    const job = /** @type {StepJob} */ (await Job.fromId(this, jobId));
    this.#claimedJobs.push(Object.assign(job, { token }));
    await this.run();
  }

  async moveToActive() {
    return /** @type {StepJob} */ (this.#claimedJobs.pop());
  }
}

/** @param {string} queueName @param {string} jobId */
async function getJobState(queueName, jobId) {
  const dispatchQueue = new Queue(queueName, { connection, skipMetasUpdate: true }).on("error", console.error);
  return dispatchQueue.getJobState(jobId).finally(() => dispatchQueue.close());
}

/** @param {boolean} isClaimLink */
function openConnection(isClaimLink) {
  const server = listAddresses("SENTINEL_CLIENT").length
    ? createSentinelOptions(isClaimLink)
    : { host: "127.0.0.1", port: isClaimLink ? getClaimPort("redis") : getServicePort("redis") };
  const options = { ...server, maxRetriesPerRequest: null, retryStrategy: () => RETRY_DELAY_MS };
  return new Redis(options).setMaxListeners(0).on("error", console.error);
}

/**
 * Sentinel names the primary by its ordinary address, which the claim link replaces with its own.
 * @param {boolean} isClaimLink
 */
function createSentinelOptions(isClaimLink) {
  const addresses = listAddresses(isClaimLink ? "STORE_CLIENT_CLAIM" : "STORE_CLIENT");
  const natEntries = listAddresses("STORE_CLIENT").map(({ host, port }, index) => [
    `${host}:${port}`,
    addresses[index],
  ]);
  return {
    name: "store",
    sentinels: listAddresses("SENTINEL_CLIENT"),
    sentinelRetryStrategy: () => RETRY_DELAY_MS,
    natMap: Object.fromEntries(natEntries),
  };
}

/** @param {string} linkName */
function listAddresses(linkName) {
  const addresses = process.env[`EFFECTCERT_SERVICE_${linkName}_ADDRESSES`]?.split(",") ?? [];
  return addresses.map((address) => address.split(":")).map(([host, port]) => ({ host, port: Number(port) }));
}

/**
 * The data of a tick's job is its schedule, and BullMQ stores its due time as prevMillis.
 * @param {Job} job
 */
async function runJob({ id, name, data, opts }) {
  const step = name === "tick" ? findTickStep(data, Number(opts.prevMillis)) : data;
  if (step) {
    await gateway.runStep(step, String(id));
  }
}

/**
 * The flow's root has the workflow's id, by which its status is found.
 * @param {import("./effectcert.js").Workflow} workflow @param {number} index
 */
function getJobId({ workflowId, steps }, index) {
  return index === steps.length - 1 ? workflowId : `${workflowId}/${index}`;
}

/**
 * @param {import("./effectcert.js").Workflow} workflow @param {number} index
 * @returns {import("bullmq").FlowJob}
 */
function createFlow(workflow, index) {
  return {
    name: "step",
    queueName: index === 0 && workflow.awaitsDispatch ? workflow.workflowId : STEP_QUEUE,
    data: workflow.steps[index],
    opts: { ...JOB_OPTIONS, jobId: getJobId(workflow, index), delay: workflow.steps[index]?.delayMs },
    children: index === 0 ? [] : [createFlow(workflow, index - 1)],
  };
}

serveHost({
  startWorkflow: (workflow) => flows.add(createFlow(workflow, workflow.steps.length - 1)),

  async getStatus(workflowId) {
    let state = await queue.getJobState(workflowId);
    if (state === "unknown") {
      // The root is in the dispatch queue if it is the only step.
      state = await getJobState(workflowId, workflowId);
    }
    return state === "unknown" ? undefined : { completed: state === "completed" };
  },

  createSchedule: (schedule) =>
    queue.upsertJobScheduler(
      schedule.scheduleId,
      { pattern: `*/${schedule.periodSeconds} * * * * *`, tz: schedule.timeZone },
      { name: "tick", data: schedule, opts: JOB_OPTIONS },
    ),

  deleteSchedule: (scheduleId) => queue.removeJobScheduler(scheduleId),

  async executeDispatch({ dispatchId, workflow }) {
    const claimer = new Worker(workflow.workflowId, null, { ...workerOptions, connection: claimConnection }).on(
      "error",
      console.error,
    );
    const processor = new DispatchWorker(workflow.workflowId);
    openWorkers.add(processor);
    try {
      await Promise.all([claimer.waitUntilReady(), processor.waitUntilReady()]);
      const [jobId, token] = [getJobId(workflow, 0), randomUUID()];
      const job = await gateway.probeClaim(dispatchId, jobId, () => claimer.getNextJob(token, { block: false }));
      if (job) {
        return await processor.processClaimedJob(jobId, token);
      }
      // A loser checks for stalls while the job is active. A stalled job then waits for the next dispatch.
      await processor.startStalledCheckTimer();
      while ((await getJobState(workflow.workflowId, jobId)) === "active") {
        await sleep(STALLED_INTERVAL_MS);
      }
    } finally {
      await Promise.all([claimer.close(), processor.close()]);
      openWorkers.delete(processor);
    }
  },
});

process.once("SIGTERM", async () => {
  await Promise.allSettled([...openWorkers].map((openWorker) => openWorker.close()));
  process.exit();
});
