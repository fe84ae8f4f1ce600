// A Restate worker. Each workflow is one Restate workflow, and each step one `run` of its handler.

import { Agent, request } from "node:http";
import { createServer } from "node:http2";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import * as restate from "@restatedev/restate-sdk";
import { GatewayClient, serveHost } from "./effectcert.js";

/** @typedef {import("./effectcert.js").Workflow} Workflow */

const WORKFLOW_NAME = "steps";
const STATUS_NOT_READY = 470;
const READINESS_DELAY_MS = 100;
const READINESS_KEY_COUNT = 8;

// The SDK calls Promise.withResolvers, which Node.js 20 lacks.
Promise.withResolvers ??= () => {
  /** @type {any} */
  const deferred = {};
  deferred.promise = new Promise((resolve, reject) => Object.assign(deferred, { resolve, reject }));
  return deferred;
};

/** A client of the members' ingress, which moves on to the next member after a failed request. */
class IngressClient {
  #agent = new Agent({ keepAlive: true });
  #memberIndex = Number(process.env.EFFECTCERT_HOST_ID);
  #addresses;

  /** @param {string | undefined} addresses */
  constructor(addresses) {
    this.#addresses = String(addresses).split(",");
  }

  /**
   * Submits `workflow`, and returns whether Restate did not have it yet.
   * @param {Workflow} workflow
   */
  async submitWorkflow(workflow) {
    const { body } = await this.sendRequest(`/${WORKFLOW_NAME}/${workflow.workflowId}/run/send`, [], workflow);
    return JSON.parse(body).status === "Accepted";
  }

  /** @param {string} workflowId */
  async getStatus(workflowId) {
    const path = `/restate/workflow/${WORKFLOW_NAME}/${workflowId}/output`;
    const { status } = await this.sendRequest(path, [404, STATUS_NOT_READY]);
    return status === 404 ? undefined : { completed: status !== STATUS_NOT_READY };
  }

  /**
   * @param {string} path
   * @param {number[]} expectedErrorStatuses
   * @param {object} [content] The body of a POST.
   */
  async sendRequest(path, expectedErrorStatuses, content) {
    const memberIndex = this.#memberIndex;
    const url = `http://${this.#addresses[memberIndex % this.#addresses.length]}${path}`;
    const options = content ? { method: "POST", headers: { "content-type": "application/json" } } : {};
    try {
      /** @type {import("node:http").IncomingMessage} */
      const response = await new Promise((resolve, reject) => {
        request(url, { ...options, agent: this.#agent }, resolve)
          .on("error", reject)
          .end(JSON.stringify(content));
      });
      const result = { status: Number(response.statusCode), body: await text(response) };
      if (result.status >= 300 && !expectedErrorStatuses.includes(result.status)) {
        throw new Error(`${url} returned ${result.status}: ${result.body}`);
      }
      return result;
    } catch (error) {
      this.#memberIndex = memberIndex + 1;
      throw error;
    }
  }
}

const gateway = new GatewayClient(1000);
const ingress = new IngressClient(process.env.EFFECTCERT_SERVICE_SERVER_INGRESS_ADDRESSES);
const claimIngress = new IngressClient(process.env.EFFECTCERT_SERVICE_SERVER_INGRESS_CLAIM_ADDRESSES);

/**
 * @param {restate.WorkflowContext} context
 * @param {Workflow} workflow
 */
async function runWorkflow(context, { workflowId, steps }) {
  for (const [index, step] of steps.entries()) {
    await context.run(`step-${index}`, () => gateway.runStep(step, `${workflowId}/${index}`));
  }
}

/** Serves the workflow to the members. On SIGTERM it refuses new invocations, and finishes the others. */
function serveEndpoint() {
  const services = [restate.workflow({ name: WORKFLOW_NAME, handlers: { run: runWorkflow } })];
  const server = createServer(restate.createEndpointHandler({ services }));
  /** @type {Set<import("node:http2").ServerHttp2Session>} */
  const sessions = new Set();
  server.on("session", (session) => sessions.add(session.on("close", () => sessions.delete(session))));
  server.listen(Number(process.env.ENDPOINT_PORT), process.env.EFFECTCERT_IP);
  process.once("SIGTERM", () => {
    server.close(() => process.exit(0));
    for (const session of sessions) {
      session.close();
    }
  });
}

/** The cluster is ready once it knows the workflow, and the partitions of a sample of keys have leaders. */
async function isClusterReady() {
  const { body } = await ingress.sendRequest("/restate/health", []);
  await Promise.all(Array.from({ length: READINESS_KEY_COUNT }, (_, index) => ingress.getStatus(`readiness-${index}`)));
  return JSON.parse(body).services.includes(WORKFLOW_NAME);
}

serveEndpoint();
while (!(await isClusterReady().catch(() => false))) {
  await sleep(READINESS_DELAY_MS);
}
serveHost({
  startWorkflow: async (workflow) => workflow.awaitsDispatch || ingress.submitWorkflow(workflow),
  executeDispatch: ({ dispatchId, workflow }) =>
    gateway.probeClaim(dispatchId, `${workflow.workflowId}/0`, () => claimIngress.submitWorkflow(workflow)),
  getStatus: (workflowId) => ingress.getStatus(workflowId),
});
