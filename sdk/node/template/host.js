// A host with a small lease-based queue. Replace the calls to the store with calls to your engine.

import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { GatewayClient, getClaimPort, getServicePort, serveHost } from "./effectcert.js";
import { Store } from "./redis-store.js";

/** @typedef {{workflow: import("./effectcert.js").Workflow, stepIndex: number, owner: string}} Claim */

// The timings in engine.yaml follow from these.
const LEASE_MS = 3000;
const RENEWAL_INTERVAL_MS = 500;
const POLL_INTERVAL_MS = 100;
const ACK_TIMEOUT_MS = 1000;

const gateway = new GatewayClient(ACK_TIMEOUT_MS);
const store = new Store(getServicePort("store"), LEASE_MS);
const claimStore = new Store(getClaimPort("store"), LEASE_MS);
let runningCount = 0;
let isDraining = false;
process.on("SIGTERM", () => {
  isDraining = true;
});

/**
 * Runs the remaining steps. After an error the lease expires, and a successor resumes.
 * @param {Claim} claim
 */
async function runSteps({ workflow: { workflowId, steps }, stepIndex, owner }) {
  const renewal = setInterval(() => store.renewLease(workflowId, owner).catch(console.error), RENEWAL_INTERVAL_MS);
  runningCount++;
  try {
    for (const [index, step] of [...steps.entries()].slice(stepIndex)) {
      await gateway.runStep(step, `${workflowId}/${index}`);
      if (!(await store.completeStep(workflowId, owner, index, index === steps.length - 1))) {
        return;
      }
    }
  } finally {
    clearInterval(renewal);
    runningCount--;
  }
}

serveHost({
  startWorkflow: (workflow) => store.insertWorkflow(workflow),
  getStatus: (workflowId) => store.getStatus(workflowId),
  async executeDispatch({ dispatchId, workflow: { workflowId } }) {
    const claimStep = () => claimStore.claimWorkflow(randomUUID(), workflowId);
    const claim = await gateway.probeClaim(dispatchId, `${workflowId}/0`, claimStep);
    if (claim) {
      await runSteps(claim);
    }
  },
});

while (!isDraining || runningCount > 0) {
  const claim = isDraining ? null : await store.claimWorkflow(randomUUID()).catch(console.error);
  if (claim) {
    runSteps(claim).catch(console.error);
  } else {
    await sleep(POLL_INTERVAL_MS);
  }
}
process.exit();
