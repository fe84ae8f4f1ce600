-- due_time is the lease's expiry while token is set, and 'infinity' while the workflow waits or after it has completed.
CREATE TABLE workflows (
    id text PRIMARY KEY,
    definition text NOT NULL,
    step_count integer NOT NULL,
    step_index integer NOT NULL DEFAULT 0,
    due_time timestamptz NOT NULL,
    token text,
    intent text,
    home_host integer,
    abandoned_steps integer[] NOT NULL DEFAULT '{}',
    signals integer[] NOT NULL DEFAULT '{}'
);

CREATE INDEX ON workflows (due_time);

CREATE TABLE claim_audit (workflow_id text NOT NULL, token text NOT NULL, claim_time timestamptz NOT NULL DEFAULT now());
