import { readFileSync } from "node:fs";
import { Redis } from "ioredis";

const SCRIPT = readFileSync(new URL("redis.lua", import.meta.url), "utf8");

/** Calls the operations of redis.lua over one link. */
export class Store {
  #redis;
  #leaseMs;

  /** @param {number} port @param {number} leaseMs */
  constructor(port, leaseMs) {
    this.#redis = new Redis(port, "127.0.0.1", { retryStrategy: () => 100 }).on("error", console.error);
    this.#leaseMs = leaseMs;
  }

  /** @param {import("./effectcert.js").Workflow} workflow */
  insertWorkflow(workflow) {
    const { workflowId, awaitsDispatch } = workflow;
    return this.#callScript("insert_workflow", workflowId, "", JSON.stringify(workflow), Number(awaitsDispatch));
  }

  /** @param {string} workflowId */
  async getStatus(workflowId) {
    const completed = await this.#redis.hget(workflowId, "completed");
    return completed === null ? undefined : { completed: completed === "1" };
  }

  /**
   * Claims `workflowId` or, without it, any workflow that is due.
   * @param {string} owner
   * @returns {Promise<import("./host.js").Claim | undefined>}
   */
  async claimWorkflow(owner, workflowId = "") {
    const row = await this.#callScript("claim_workflow", workflowId, owner);
    return Array.isArray(row) ? { workflow: JSON.parse(row[0]), stepIndex: Number(row[1]), owner } : undefined;
  }

  /** @param {string} workflowId @param {string} owner */
  renewLease(workflowId, owner) {
    return this.#callScript("renew_lease", workflowId, owner);
  }

  /**
   * Returns false if the workflow has another owner.
   * @param {string} workflowId @param {string} owner @param {number} stepIndex @param {boolean} isLast
   */
  async completeStep(workflowId, owner, stepIndex, isLast) {
    return (await this.#callScript("complete_step", workflowId, owner, stepIndex, Number(isLast))) === 1;
  }

  /** @param {string} operation @param {string} workflowId @param {string} owner @param {(string | number)[]} values */
  #callScript(operation, workflowId, owner, ...values) {
    return this.#redis.eval(SCRIPT, 0, operation, workflowId, owner, this.#leaseMs, ...values);
  }
}
