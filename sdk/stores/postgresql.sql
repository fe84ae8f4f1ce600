-- The queue. Each operation is one statement, and uses the server's clock.
CREATE TABLE workflows (
    id text PRIMARY KEY,
    definition json NOT NULL,
    step_index integer NOT NULL DEFAULT 0,
    completed boolean NOT NULL DEFAULT false,
    owner text,
    due_at timestamptz -- When it can be claimed. NULL while it awaits a dispatch.
);

CREATE INDEX ON workflows (due_at) WHERE NOT completed;
