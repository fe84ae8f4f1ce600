// Runs one Restate server beside a load balancer that leads to the hosts, and registers the hosts' deployment.

import { spawn } from "node:child_process";
import { createRequire } from "node:module";
import { setTimeout as sleep } from "node:timers/promises";
import { startBalancer } from "./balancer.js";

const ADMIN_PORT = 9070;
const REGISTRATION_DELAY_MS = 200;

const { EFFECTCERT_IP: ip, EFFECTCERT_HOST_IPS: hostIps, ENDPOINT_PORT: endpointPort } = process.env;
const memberIndex = Number(process.env.EFFECTCERT_MEMBER_INDEX);
const fabricUrls = String(process.env.EFFECTCERT_SERVICE_SERVER_FABRIC_ADDRESSES)
  .split(",")
  .map((address) => `http://${address}`);

function startServer() {
  const program = createRequire(import.meta.url).resolve(
    `@restatedev/restate-server-linux-${process.arch}/bin/restate-server`,
  );
  const env = {
    RESTATE_NODE_NAME: `server-${memberIndex}`,
    RESTATE_BASE_DIR: process.env.EFFECTCERT_DATA_DIRECTORY,
    RESTATE_BIND_IP: ip,
    RESTATE_ADVERTISED_HOST: ip,
    RESTATE_ADVERTISED_ADDRESS: fabricUrls[memberIndex],
    RESTATE_AUTO_PROVISION: String(memberIndex === 0),
    RESTATE_METADATA_CLIENT__ADDRESSES: JSON.stringify(fabricUrls),
    // Otherwise the client for AWS Lambda looks for an instance's credentials and region.
    AWS_EC2_METADATA_DISABLED: "true",
    AWS_REGION: "us-east-1",
    DO_NOT_TRACK: "1",
  };
  spawn(program, ["--no-logo", "--config-file", "restate.toml"], { env, stdio: "inherit" }).on("exit", (exitCode) =>
    process.exit(exitCode ?? 1),
  );
}

/** Succeeds once the cluster has formed and a host answers the discovery. Repeating it changes nothing. */
async function registerDeployment() {
  const response = await fetch(`http://${ip}:${ADMIN_PORT}/deployments`, {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify({ uri: `http://127.0.0.1:${endpointPort}` }),
  });
  await response.arrayBuffer();
  return response.ok;
}

startBalancer(Number(endpointPort), String(hostIps).split(","), memberIndex);
startServer();
while (memberIndex === 0 && !(await registerDeployment().catch(() => false))) {
  await sleep(REGISTRATION_DELAY_MS);
}
