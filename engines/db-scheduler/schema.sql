-- A poll reads every row version that any open snapshot can see, and ANALYZE holds one.
CREATE TABLE scheduled_tasks (
  task_name            text        NOT NULL,
  task_instance        text        NOT NULL,
  task_data            bytea,
  execution_time       timestamptz NOT NULL,
  picked               boolean     NOT NULL,
  picked_by            text,
  last_success         timestamptz,
  last_failure         timestamptz,
  consecutive_failures integer,
  last_heartbeat       timestamptz,
  version              bigint      NOT NULL,
  PRIMARY KEY (task_name, task_instance)
) WITH (vacuum_truncate = false, autovacuum_analyze_threshold = 2000000000);
CREATE INDEX ON scheduled_tasks (picked, execution_time);
CREATE INDEX ON scheduled_tasks (last_heartbeat) WHERE last_heartbeat IS NOT NULL;

-- Every statement has an index, so none needs statistics. Only a plain index scan marks the entries of dead rows.
ALTER ROLE engine SET enable_seqscan = off;
ALTER ROLE engine SET enable_bitmapscan = off;

-- A host that is paused or partitioned during a poll would otherwise keep its row locks, and every dead row version.
ALTER ROLE engine SET idle_in_transaction_session_timeout = '2s';
