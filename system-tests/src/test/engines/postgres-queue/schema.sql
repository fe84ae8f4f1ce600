CREATE TABLE workflows (
  id text PRIMARY KEY,
  definition text NOT NULL,
  step_index int NOT NULL DEFAULT 0,
  completed boolean NOT NULL DEFAULT false,
  assigned_until timestamptz,
  is_released boolean NOT NULL,
  has_failed boolean NOT NULL DEFAULT false
);

CREATE TABLE claims (id text PRIMARY KEY, owner text NOT NULL, expires_at timestamptz NOT NULL);

CREATE FUNCTION get_lease() RETURNS interval RETURN interval '2200 ms';

-- A negative step stands for any, even a finished one.
CREATE FUNCTION claim_step(workflow text, claimer text, step int) RETURNS boolean LANGUAGE sql AS $$
  WITH granted AS (
    INSERT INTO claims SELECT id, claimer, now() + get_lease() FROM workflows
    WHERE id = workflow AND (step < 0 OR step_index = step)
    ON CONFLICT (id) DO UPDATE SET owner = excluded.owner, expires_at = excluded.expires_at
    WHERE claims.expires_at < now() RETURNING 1)
  SELECT EXISTS (SELECT FROM granted)
$$;
