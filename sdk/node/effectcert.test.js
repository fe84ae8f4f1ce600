import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { findTickStep, GatewayClient, RefusalError, StepFailureError, serveHost } from "./effectcert.js";

const STEP = { stepToken: "token", payload: "pässword", dependsOn: [], gated: false };

/**
 * Starts a gateway that gives each of `responses` in turn, and then 204.
 * @param {import("node:test").TestContext} context
 * @param {(number | "close" | "hold")[]} responses
 */
async function startGateway(context, responses) {
  /** @type {string[]} */
  const requests = [];
  const server = createServer(async (request, response) => {
    const action = responses[requests.push(`${request.url} ${await text(request)}`) - 1] ?? 204;
    if (action === "close") {
      request.socket.destroy();
    } else if (action !== "hold") {
      response.writeHead(action).end();
    }
  }).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  Object.assign(process.env, { EFFECTCERT_GATEWAY_URL: `http://127.0.0.1:${port}`, EFFECTCERT_GATEWAY_TOKEN: "t" });
  return { gateway: new GatewayClient(1000), requests };
}

test("resends the same bytes after each kind of failed attempt", async (context) => {
  const { gateway, requests } = await startGateway(context, [503, 429, "close", "hold"]);
  await gateway.runStep(STEP, "logical");
  assert.equal(requests.length, 5);
  assert.equal(new Set(requests).size, 1);
  assert.match(String(requests[0]), /^\/v1\/effects .*pässword/);
});

test("does not retry a refusal", async (context) => {
  const { gateway, requests } = await startGateway(context, [410]);
  await assert.rejects(gateway.runStep(STEP, "logical"), RefusalError);
  assert.equal(requests.length, 1);
});

test("fails the body without an effect when the gate answers 409", async (context) => {
  const { gateway, requests } = await startGateway(context, [409]);
  await assert.rejects(gateway.runStep({ ...STEP, gated: true }, "logical"), StepFailureError);
  assert.equal(requests.length, 1);
});

test("maps only the ticks of a schedule's steps to a step", () => {
  const schedule = { scheduleId: "s", periodSeconds: 2, timeZone: "UTC", startEpochMs: 4000, steps: [STEP] };
  const steps = [3999, 4000, 5999, 6000].map((dueEpochMs) => findTickStep(schedule, dueEpochMs));
  assert.deepEqual(steps, [undefined, STEP, STEP, undefined]);
});

test("serves signals and schedules", async (context) => {
  /** @type {unknown[]} */
  const calls = [];
  const recordCall = (/** @type {string} */ name) => async (/** @type {unknown} */ argument) => {
    calls.push([name, argument]);
    return undefined;
  };
  Object.assign(process.env, { EFFECTCERT_PORT: "0" });
  const server = serveHost({
    startWorkflow: recordCall("start"),
    getStatus: recordCall("status"),
    executeDispatch: recordCall("dispatch"),
    signalWorkflow: recordCall("signal"),
    createSchedule: recordCall("create"),
    deleteSchedule: recordCall("delete"),
  });
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  await fetch(`http://127.0.0.1:${port}/v1/signals`, { method: "POST", body: '{"workflowId":"w"}' });
  await fetch(`http://127.0.0.1:${port}/v1/schedules`, { method: "POST", body: '{"scheduleId":"s"}' });
  await fetch(`http://127.0.0.1:${port}/v1/schedules/s`, { method: "DELETE" });
  assert.deepEqual(calls.flat(), ["signal", { workflowId: "w" }, "create", { scheduleId: "s" }, "delete", "s"]);
});

test("answers a status that JSON cannot encode with 500", async (context) => {
  Object.assign(process.env, { EFFECTCERT_PORT: "0" });
  const status = { completed: true, version: 1n };
  const server = serveHost({
    startWorkflow: async () => {},
    getStatus: async () => status,
    executeDispatch: async () => {},
  });
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  assert.equal((await fetch(`http://127.0.0.1:${port}/v1/workflows/w`)).status, 500);
});

test("bounds the number of attempts", async (context) => {
  const { gateway, requests } = await startGateway(context, Array(9).fill(503));
  await assert.rejects(gateway.runStep(STEP, "logical"), /returned 503/);
  assert.equal(requests.length, 8);
});

test("reports a claim that throws as lost", async (context) => {
  const { gateway, requests } = await startGateway(context, []);
  await assert.rejects(
    gateway.probeClaim("d", "logical", () => Promise.reject(new Error("reset"))),
    /reset/,
  );
  assert.equal(requests[1], '/v1/claim-results {"dispatchId":"d","won":false}');
});
