import pg from "pg";

/** The queue's operations on the table of postgresql.sql, over one link. */
export class Store {
  #pool;
  #lease;

  /** @param {number} port @param {number} leaseMs */
  constructor(port, leaseMs) {
    this.#pool = new pg.Pool({ host: "127.0.0.1", port, user: "engine", max: 6 }).on("error", console.error);
    this.#lease = `${leaseMs} ms`;
  }

  /** @param {import("./effectcert.js").Workflow} workflow */
  async insertWorkflow(workflow) {
    await this.#pool.query(
      `INSERT INTO workflows (id, definition, due_at) VALUES ($1, $2, CASE WHEN NOT $3 THEN now() END)
       ON CONFLICT DO NOTHING`,
      [workflow.workflowId, workflow, workflow.awaitsDispatch],
    );
  }

  /**
   * @param {string} workflowId
   * @returns {Promise<import("./effectcert.js").WorkflowStatus | undefined>}
   */
  async getStatus(workflowId) {
    return (await this.#pool.query("SELECT completed FROM workflows WHERE id = $1", [workflowId])).rows[0];
  }

  /**
   * Claims `workflowId` or, without it, any workflow that is due.
   * @param {string} owner
   * @returns {Promise<import("./host.js").Claim | undefined>}
   */
  async claimWorkflow(owner, workflowId = "") {
    const { rows } = await this.#pool.query(
      `UPDATE workflows SET owner = $2, due_at = now() + $3 WHERE id = (
         SELECT id FROM workflows
         WHERE NOT completed AND ($1 = '' AND due_at <= now() OR id = $1 AND coalesce(due_at <= now(), true))
         ORDER BY due_at LIMIT 1 FOR UPDATE SKIP LOCKED)
       RETURNING definition AS workflow, step_index AS "stepIndex", owner`,
      [workflowId, owner, this.#lease],
    );
    return rows[0];
  }

  /** @param {string} workflowId @param {string} owner */
  async renewLease(workflowId, owner) {
    const statement = "UPDATE workflows SET due_at = now() + $3 WHERE id = $1 AND owner = $2";
    await this.#pool.query(statement, [workflowId, owner, this.#lease]);
  }

  /**
   * Returns false if the workflow has another owner.
   * @param {string} workflowId @param {string} owner @param {number} stepIndex @param {boolean} isLast
   */
  async completeStep(workflowId, owner, stepIndex, isLast) {
    const { rowCount } = await this.#pool.query(
      "UPDATE workflows SET step_index = $4, completed = $5, due_at = now() + $3 WHERE id = $1 AND owner = $2",
      [workflowId, owner, this.#lease, stepIndex + 1, isLast],
    );
    return rowCount === 1;
  }
}
