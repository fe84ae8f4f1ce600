-- The rows never change. An ANALYZE of this table would hold a snapshot, which slows the polls of the engine's queue.
CREATE TABLE workflow_steps (
  workflow_id text    NOT NULL,
  step_index  integer NOT NULL,
  step_json   bytea   NOT NULL,
  PRIMARY KEY (workflow_id, step_index)
) WITH (autovacuum_enabled = false);
