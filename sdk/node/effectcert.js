// The HTTP side of the effectcert engine contract.

import { randomUUID } from "node:crypto";
import { Agent, createServer, request } from "node:http";
import { json, text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

/**
 * @typedef {{stepToken: string, payload: string, dependsOn: number[], gated: boolean}} Step
 * @typedef {{workflowId: string, awaitsDispatch: boolean, steps: Step[]}} Workflow
 * @typedef {{dispatchId: string, workflow: Workflow}} Dispatch
 * @typedef {{completed: boolean, abandonedSteps?: number[]}} WorkflowStatus
 * @typedef {{stepToken: string, logicalId: string, deliveryId: string, executionId: string, payload: string}} Effect
 */

/**
 * @typedef {object} EngineHost
 * @property {(workflow: Workflow) => Promise<unknown>} startWorkflow Resolves once it is durable. Idempotent.
 * @property {(workflowId: string) => Promise<WorkflowStatus | undefined>} getStatus Undefined if it is unknown.
 * @property {(dispatch: Dispatch) => Promise<unknown>} executeDispatch Runs after the response has been sent.
 */

const MAX_ATTEMPTS = 8;
const RETRY_DELAY_MS = 100;
const SLOW_ACK_TIMEOUT_MS = 60_000;

/** The gateway refused a request, which must not be retried. */
export class RefusalError extends Error {}

/**
 * Returns the port, at 127.0.0.1, of the link to `service`.
 * @param {string} service
 */
export function getServicePort(service) {
  return Number(getVariable(`SERVICE_${service.toUpperCase().replaceAll("-", "_")}_PORT`));
}

/**
 * Returns the port of the link to `service` that carries only dispatched claims.
 * @param {string} service
 */
export function getClaimPort(service) {
  return getServicePort(`${service}-claim`);
}

/** A host's client of the gateway. */
export class GatewayClient {
  #url = getVariable("GATEWAY_URL");
  #headers = { authorization: `Bearer ${getVariable("GATEWAY_TOKEN")}`, "content-type": "application/json" };
  // Unlike fetch, node:http has no default timeout, and the harness can hold a response for minutes.
  #agent = new Agent({ keepAlive: true });
  #ackTimeoutMs;

  /** @param {number} ackTimeoutMs The manifest's ackTimeout. Declare a redeliveryHorizon of more than twice that. */
  constructor(ackTimeoutMs) {
    this.#ackTimeoutMs = ackTimeoutMs;
  }

  /**
   * Runs the body of `step` and delivers its effect, for an engine that has no outbox.
   * @param {Step} step
   * @param {string} logicalId
   */
  async runStep(step, logicalId) {
    await this.deliverEffect(await this.runStepBody(step, logicalId));
  }

  /**
   * Waits at the gate if `step` is gated, and returns its effect without sending it.
   * @param {Step} step
   * @param {string} logicalId
   * @returns {Promise<Effect>}
   */
  async runStepBody({ stepToken, payload, gated }, logicalId) {
    const executionId = randomUUID();
    if (gated) {
      await this.#retryRequest("/v1/gate-entries", { stepToken, executionId });
    }
    return { stepToken, logicalId, deliveryId: randomUUID(), executionId, payload };
  }

  /**
   * Sends `effect`, unchanged, until it is acknowledged or 8 attempts have failed. The timeout is ackTimeoutMs, then
   * twice that, then a minute more: a fixed timeout would never see an ack from a witness that is always slower.
   * @param {Effect} effect
   */
  deliverEffect(effect) {
    return this.#retryRequest("/v1/effects", effect, (timeoutCount) =>
      timeoutCount < 2 ? this.#ackTimeoutMs * (timeoutCount + 1) : this.#ackTimeoutMs + SLOW_ACK_TIMEOUT_MS,
    );
  }

  /**
   * Sends `effect` once, for an engine with its own retry policy. After an error it may or may not be stored.
   * @param {Effect} effect
   */
  attemptDelivery(effect, timeoutMs = this.#ackTimeoutMs) {
    return this.#postRequest("/v1/effects", effect, timeoutMs);
  }

  /**
   * Calls `claimStep`, whose result is truthy if it won, between a claim entry and a claim result.
   * @template T
   * @param {string} dispatchId
   * @param {string} logicalId
   * @param {() => Promise<T>} claimStep
   */
  async probeClaim(dispatchId, logicalId, claimStep) {
    await this.#retryRequest("/v1/claim-entries", { dispatchId, logicalId });
    let won = false;
    try {
      const claim = await claimStep();
      won = Boolean(claim);
      return claim;
    } finally {
      await this.#retryRequest("/v1/claim-results", { dispatchId, won });
    }
  }

  /**
   * @param {string} path
   * @param {object} body
   * @param {(timeoutCount: number) => number} [getTimeoutMs]
   */
  async #retryRequest(path, body, getTimeoutMs) {
    let timeoutCount = 0;
    for (let attemptCount = 1; ; attemptCount++) {
      try {
        return await this.#postRequest(path, body, getTimeoutMs?.(timeoutCount));
      } catch (error) {
        if (error instanceof RefusalError || attemptCount === MAX_ATTEMPTS) {
          throw error;
        }
        if (error instanceof Error && error.name === "AbortError") {
          timeoutCount++;
        }
        await sleep(RETRY_DELAY_MS);
      }
    }
  }

  /**
   * @param {string} path
   * @param {object} body
   * @param {number} [timeoutMs]
   */
  async #postRequest(path, body, timeoutMs) {
    const signal = timeoutMs === undefined ? undefined : AbortSignal.timeout(timeoutMs);
    /** @type {import("node:http").IncomingMessage} */
    const response = await new Promise((resolve, reject) => {
      request(this.#url + path, { method: "POST", headers: this.#headers, agent: this.#agent, signal }, resolve)
        .on("error", reject)
        .end(JSON.stringify(body));
    });
    const content = await text(response);
    const status = Number(response.statusCode);
    if (status >= 300) {
      const message = `POST ${path} returned ${status}: ${content}`;
      throw status === 429 || status >= 500 ? new Error(message) : new RefusalError(message);
    }
  }
}

/**
 * Serves `host` on EFFECTCERT_PORT. It is healthy from then on.
 * @param {EngineHost} host
 */
export function serveHost(host) {
  // An idle connection stays open, since closing it could race with the harness's next request.
  return createServer({ keepAliveTimeout: 0 }, async (request, response) => {
    const [status, body = {}] = await routeRequest(host, request).catch((error) => {
      console.error(`${request.method} ${request.url} failed:`, error);
      return /** @type {const} */ ([500, { error: String(error) }]);
    });
    response.writeHead(status, { "content-type": "application/json" }).end(JSON.stringify(body));
  }).listen(Number(getVariable("PORT")), "127.0.0.1");
}

/**
 * @param {EngineHost} host
 * @param {import("node:http").IncomingMessage} request
 * @returns {Promise<[status: number, body?: object]>}
 */
async function routeRequest(host, request) {
  const route = `${request.method} ${request.url}`;
  if (route === "GET /v1/health") {
    return [200];
  }
  if (route === "POST /v1/workflows") {
    await host.startWorkflow(/** @type {Workflow} */ (await json(request)));
    return [200];
  }
  if (route === "POST /v1/dispatches") {
    host.executeDispatch(/** @type {Dispatch} */ (await json(request))).catch(console.error);
    return [202];
  }
  const workflowId = route.match(/^GET \/v1\/workflows\/(.+)/)?.[1];
  const status = workflowId && (await host.getStatus(decodeURIComponent(workflowId)));
  return status ? [200, status] : [404];
}

/** @param {string} suffix */
function getVariable(suffix) {
  const value = process.env[`EFFECTCERT_${suffix}`];
  if (value === undefined) {
    throw new Error(`the environment variable EFFECTCERT_${suffix} is not set`);
  }
  return value;
}
