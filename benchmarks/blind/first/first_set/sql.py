"""The schema and shared statements. Transactions must be idempotent, because hosts retry after a lost reply."""

SCHEMA = """
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA temp_store = MEMORY;
    BEGIN;
    CREATE TABLE IF NOT EXISTS clock AS SELECT 0.0 AS seconds;
    CREATE TABLE IF NOT EXISTS workflows (id TEXT PRIMARY KEY, creation_time REAL);
    CREATE TABLE IF NOT EXISTS sessions (id TEXT PRIMARY KEY, expiry REAL);
    CREATE TABLE IF NOT EXISTS steps (
        workflow_id TEXT,
        step_index INTEGER,
        definition TEXT,
        outcome TEXT, -- NULL, completed or abandoned
        PRIMARY KEY (workflow_id, step_index)
    );
    -- A task is the unit of ownership: a workflow, a message or a job, depending on the architecture.
    CREATE TABLE IF NOT EXISTS tasks (
        id INTEGER PRIMARY KEY,
        workflow_id TEXT,
        step_index INTEGER,
        state TEXT, -- undispatched, available, running or done
        unique_key TEXT UNIQUE,
        token TEXT, -- the fencing token of the current claim
        session TEXT, -- the host and incarnation of the current claim
        expiry REAL,
        intent TEXT -- the outbox entry or start marker of step_index
    );
    CREATE INDEX IF NOT EXISTS tasks_by_workflow ON tasks (workflow_id, state);
    CREATE INDEX IF NOT EXISTS tasks_by_token ON tasks (token, state);
    CREATE INDEX IF NOT EXISTS tasks_by_state ON tasks (state);
    COMMIT;
"""

OWNED_TASK = "token = :token AND state = 'running' AND step_index <= :step_index"
IS_OWNER = f"EXISTS (SELECT 1 FROM tasks WHERE {OWNED_TASK})"
LISTED_TASKS = "state = 'running' AND token IN (SELECT value FROM json_each(:tokens))"
NEXT_STEP = "workflow_id = :workflow_id AND step_index = :step_index + 1"
STEP_KEY = "workflow_id || '/' || step_index"

INSERT_WORKFLOW = "INSERT OR IGNORE INTO workflows VALUES (:workflow_id, :now) RETURNING id"
INSERT_STEPS = "INSERT OR IGNORE INTO steps SELECT :workflow_id, key, value, NULL FROM json_each(:steps)"
INSERT_TASKS = "INSERT OR IGNORE INTO tasks (workflow_id, step_index, state, unique_key, expiry)"
ASSIGN_TASKS = "UPDATE tasks SET state = 'running', token = :token, session = :session, expiry = :expiry"
REQUEUE_TASKS = "UPDATE tasks SET state = 'available', token = NULL, session = NULL, expiry = 0"
RELEASE_TASK = f"{REQUEUE_TASKS} WHERE {OWNED_TASK}"
COMPLETE_TASK = f"UPDATE tasks SET state = 'done' WHERE {OWNED_TASK}"
SELECT_CLAIM = """
    SELECT step_index, definition FROM tasks JOIN steps USING (workflow_id, step_index)
    WHERE token = :token AND state = 'running'"""
RECORD_OUTCOME = f"""
    UPDATE steps SET outcome = :outcome
    WHERE workflow_id = :workflow_id AND step_index = :step_index AND {IS_OWNER}"""


def build_enqueue_statement(step_condition: str, unique_key: str = "NULL") -> str:
    """Return a statement that adds a task for each step matching step_condition, unless its unique_key exists."""
    return (
        f"{INSERT_TASKS} SELECT workflow_id, step_index, 'available', {unique_key}, 0 FROM steps WHERE {step_condition}"
    )
