"""Leases in Redis, on the server's clock.

A workflow is the hash `workflow:ID`. The sorted set `ready` has the runnable workflows without an owner, and `leases`
has the owned ones by expiry.
"""

import json
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import redis
from effectcert import Workflow, WorkflowStatus, get_claim_port, get_service_port

from .environment import Address
from .store import LEASE_MS, Claim, Lease, StoreError, StoreRefusalError

SOCKET_TIMEOUT_SECONDS = 1.0

PRELUDE = f"""
local time = redis.call('TIME')
local now = time[1] * 1000 + math.floor(time[2] / 1000)
local id, token = ARGV[1], ARGV[2]
local function get(field) return redis.call('HGET', 'workflow:' .. id, field) end
local function set(...) redis.call('HSET', 'workflow:' .. id, ...) end
local function extend() redis.call('ZADD', 'leases', now + {LEASE_MS}, id) end
local function has_lease() return tonumber(redis.call('ZSCORE', 'leases', id) or 0) > now end
local function release() set('token', '') redis.call('ZREM', 'leases', id) redis.call('ZADD', 'ready', now, id) end
local function claim()
  if not id then return false end
  set('token', token) redis.call('ZREM', 'ready', id) extend()
  return {{id, get('definition'), get('step_index'), get('intent')}}
end
"""
FENCE = "if get('token') ~= token then return 0 end "
INSERT = """
set('definition', ARGV[3], 'step_count', ARGV[4], 'step_index', 0, 'token', '', 'intent', '', 'abandoned', '')
if ARGV[5] == '0' then redis.call('ZADD', 'ready', now, id) end
"""
SCRIPTS = {
    "create": f"if get('definition') then set('started_again', now) else {INSERT} end",
    "status": "return get('definition') and {get('step_index') == get('step_count') and 1 or 0, get('abandoned')}",
    "dispatch": "return get('step_index') == '0' and not has_lease() and claim()",
    "poll": """id = redis.call('ZRANGEBYSCORE', 'leases', 0, now, 'LIMIT', 0, 1)[1]
        or redis.call('ZRANGE', 'ready', 0, 0)[1]
        return claim()""",
    "renew": "for i = 1, #ARGV, 2 do id = ARGV[i] if get('token') == ARGV[i + 1] then extend() end end",
    "confirm": FENCE + "set('token', token) extend() return 1",
    "save_intent": FENCE + "if get('step_index') ~= ARGV[3] then return 0 end set('intent', ARGV[4]) extend() return 1",
    "complete": FENCE
    + """local index = tonumber(ARGV[3])
        if tonumber(get('step_index')) == index then
          set('intent', '', 'abandoned', get('abandoned') .. (ARGV[4] == '1' and ' ' .. index or ''))
        elseif tonumber(get('step_index')) ~= index + 1 then return 0 end
        set('step_index', index + 1)
        if ARGV[5] == '1' then extend() else release() end
        if get('step_index') == get('step_count') then redis.call('ZREM', 'ready', id) end
        return 1""",
    "release": FENCE + "release()",
}


def create_client(address: Address, timeout_seconds: float | None = SOCKET_TIMEOUT_SECONDS) -> Any:
    return redis.Redis(*address, socket_timeout=timeout_seconds, decode_responses=True)


@contextmanager
def translate_errors() -> Iterator[None]:
    try:
        yield
    except redis.RedisError as error:
        raise (StoreRefusalError if isinstance(error, redis.ResponseError) else StoreError)(repr(error)) from error


class RedisStore:
    scripts = SCRIPTS

    def __init__(self, addresses: list[Address] | None = None, claim_addresses: list[Address] | None = None) -> None:
        """Take the members' addresses, by default those of the single server `store`."""
        addresses = addresses or [("127.0.0.1", get_service_port("store"))]
        claim_addresses = claim_addresses or [("127.0.0.1", get_claim_port("store"))]
        self.clients = [create_client(address) for address in addresses]
        self.claim_clients = [create_client(address, None) for address in claim_addresses]

    def find_primary_index(self) -> int:
        return 0

    def run_script(self, name: str, *arguments: str | int) -> Any:
        client = (self.claim_clients if name == "dispatch" else self.clients)[self.find_primary_index()]
        with translate_errors():
            pipeline = client.pipeline(transaction=False).eval(PRELUDE + self.scripts[name], 0, *arguments)
            return self.execute_pipeline(name, pipeline)

    def execute_pipeline(self, script_name: str, pipeline: Any) -> Any:
        return pipeline.execute()[0]

    def run_fenced_script(self, name: str, lease: Lease, *arguments: str | int) -> bool:
        return bool(self.run_script(name, lease["workflow_id"], lease["token"], *arguments))

    def create_workflow(self, workflow: Workflow) -> None:
        step_count, waits = len(workflow["steps"]), int(workflow["awaitsDispatch"])
        self.run_script("create", workflow["workflowId"], "", json.dumps(workflow), step_count, waits)

    def get_status(self, workflow_id: str) -> WorkflowStatus | None:
        row = self.run_script("status", workflow_id)
        return WorkflowStatus(completed=bool(row[0]), abandonedSteps=list(map(int, row[1].split()))) if row else None

    def claim_workflow(self, token: str, workflow_id: str | None) -> Claim | None:
        row = self.run_script("dispatch" if workflow_id else "poll", workflow_id or "", token)
        if not row:
            return None
        lease = Lease(workflow_id=row[0], token=token)
        return Claim(lease=lease, workflow=json.loads(row[1]), step_index=int(row[2]), intent=row[3] or None)

    def renew_leases(self, leases: list[Lease]) -> None:
        self.run_script("renew", *(value for lease in leases for value in (lease["workflow_id"], lease["token"])))

    def confirm_lease(self, lease: Lease) -> bool:
        return self.run_fenced_script("confirm", lease)

    def save_intent(self, lease: Lease, step_index: int, intent: str) -> bool:
        return self.run_fenced_script("save_intent", lease, step_index, intent)

    def complete_step(self, lease: Lease, step_index: int, is_abandoned: bool, keeps_lease: bool) -> bool:
        return self.run_fenced_script("complete", lease, step_index, int(is_abandoned), int(keeps_lease))

    def release_lease(self, lease: Lease) -> None:
        self.run_fenced_script("release", lease)
