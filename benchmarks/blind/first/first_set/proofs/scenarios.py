"""Natural triggers. Each starts with the store and OWNER running, and records the losses that it causes.

The caller then clears the remaining faults and waits for completion.
"""

import asyncio
import signal
from collections.abc import Awaitable, Callable

from first_set.proofs.deployment import FIRST_STEP, OWNER, PEER, STORE, WORKFLOW_ID, Deployment, wait_until
from first_set.transport import JsonObject

Scenario = Callable[[Deployment], Awaitable[None]]

SCENARIOS: dict[str, Scenario] = {}
TAKEOVER_WAIT_SECONDS = 4.0


def register_scenario(scenario: Scenario) -> Scenario:
    SCENARIOS[scenario.__name__] = scenario
    return scenario


async def start_gated_step(deployment: Deployment, step_index: int = 0, workflow_id: str = WORKFLOW_ID) -> str:
    """Hold OWNER at the gate of step_index, start PEER, and return the step's token."""
    step_token = f"{workflow_id}:{step_index}"
    await deployment.submit_workflow(workflow_id, step_index + 3, [step_index])
    await wait_until(lambda: deployment.gate_entries[step_token])
    if PEER not in deployment.processes:
        await deployment.start_process(PEER)
    return step_token


async def start_unacknowledged_step(deployment: Deployment) -> None:
    deployment.holds_acks = True
    await deployment.submit_workflow()
    await wait_until(lambda: deployment.executions[FIRST_STEP])
    await deployment.start_process(PEER)


async def suspend_owner(deployment: Deployment) -> None:
    deployment.processes[OWNER].send_signal(signal.SIGSTOP)
    await asyncio.sleep(TAKEOVER_WAIT_SECONDS)
    deployment.processes[OWNER].send_signal(signal.SIGCONT)


async def restart_owner_gracefully(deployment: Deployment) -> None:
    deployment.processes[OWNER].terminate()
    await asyncio.sleep(TAKEOVER_WAIT_SECONDS)
    deployment.clear_faults()
    await deployment.processes[OWNER].wait()
    await deployment.start_process(OWNER)


def add_store_latency(deployment: Deployment) -> None:
    deployment.after_transaction = lambda *_: asyncio.sleep(0.2)


async def race_dispatches(deployment: Deployment, hosts: list[str]) -> None:
    await deployment.start_process(PEER)
    await deployment.submit_workflow(awaits_dispatch=True)
    add_store_latency(deployment)
    for index, host in enumerate(hosts):
        dispatch = {"dispatchId": str(index), "workflow": deployment.workflows[WORKFLOW_ID]}
        await deployment.clients[host].send_request("/v1/dispatches", dispatch)
    await deployment.wait_for_completion()


async def crash_at_step(deployment: Deployment, step_index: int) -> None:
    step_token = await start_gated_step(deployment, step_index)
    await asyncio.sleep(2)  # Longer than takeoverTimeout, so the earlier steps are settled.
    deployment.losses[step_token] += 1
    await deployment.crash_process(OWNER)


@register_scenario
async def race_two_hosts(deployment: Deployment) -> None:
    await race_dispatches(deployment, [OWNER, PEER])


@register_scenario
async def race_within_host(deployment: Deployment) -> None:
    await race_dispatches(deployment, [OWNER, OWNER])


@register_scenario
async def hold_step(deployment: Deployment) -> None:
    await start_gated_step(deployment)
    await asyncio.sleep(6)


@register_scenario
async def hold_step_after_store_outage(deployment: Deployment) -> None:
    step_token = await start_gated_step(deployment, workflow_id="earlier")
    deployment.losses[step_token] += 1
    await deployment.crash_process(STORE, downtime_seconds=1)
    deployment.clear_faults()
    await deployment.wait_for_completion()
    deployment.gated_hosts.add(OWNER)
    await hold_step(deployment)


@register_scenario
async def hold_step_after_pause(deployment: Deployment) -> None:
    await deployment.start_process(PEER)
    await suspend_owner(deployment)
    await asyncio.sleep(1)
    await hold_step(deployment)


@register_scenario
async def pause_owner(deployment: Deployment) -> None:
    deployment.losses[await start_gated_step(deployment)] += 1
    await suspend_owner(deployment)


@register_scenario
async def resume_owner_during_successor(deployment: Deployment) -> None:
    deployment.gated_hosts.add(PEER)
    await pause_owner(deployment)
    deployment.gated_hosts.remove(OWNER)
    await asyncio.sleep(1.5)


@register_scenario
async def partition_owner(deployment: Deployment) -> None:
    deployment.losses[await start_gated_step(deployment)] += 1
    deployment.partitioned_hosts.add(OWNER)
    await asyncio.sleep(6)  # Longer than the store timeout, so timed-out requests arrive late.
    deployment.partitioned_hosts.clear()
    await asyncio.sleep(1)


@register_scenario
async def resubmit_workflow(deployment: Deployment) -> None:
    await deployment.submit_workflow()
    await deployment.wait_for_completion()
    await deployment.submit_workflow()


@register_scenario
async def resubmit_after_delay(deployment: Deployment) -> None:
    await deployment.submit_workflow()
    await asyncio.sleep(13)
    await deployment.submit_workflow()


@register_scenario
async def restart_other_host(deployment: Deployment) -> None:
    await start_gated_step(deployment)
    await deployment.crash_process(PEER)


@register_scenario
async def crash_at_third_step(deployment: Deployment) -> None:
    await crash_at_step(deployment, 2)


@register_scenario
async def crash_at_thirteenth_step(deployment: Deployment) -> None:
    await crash_at_step(deployment, 12)


@register_scenario
async def crash_at_dependent_start(deployment: Deployment) -> None:
    second_step = f"{WORKFLOW_ID}:1"
    await deployment.submit_workflow(gated_indexes=[1])
    await wait_until(lambda: deployment.gate_entries[second_step])
    deployment.losses.update([FIRST_STEP, second_step])
    await deployment.crash_process(OWNER)


@register_scenario
async def crash_after_completion(deployment: Deployment) -> None:
    for index in range(3):
        await deployment.submit_workflow(f"completed-{index}")
        await deployment.wait_for_completion()
        await deployment.crash_process(OWNER)


@register_scenario
async def crash_before_ack(deployment: Deployment) -> None:
    await start_unacknowledged_step(deployment)
    deployment.losses[FIRST_STEP] += 1
    await deployment.crash_process(OWNER)


@register_scenario
async def crash_store(deployment: Deployment) -> None:
    await start_gated_step(deployment)
    await asyncio.sleep(1.5)
    deployment.clear_faults()
    await deployment.wait_for_completion()
    await deployment.crash_process(STORE)


@register_scenario
async def stop_owner(deployment: Deployment) -> None:
    await start_gated_step(deployment)
    await restart_owner_gracefully(deployment)


@register_scenario
async def stop_before_ack(deployment: Deployment) -> None:
    await start_unacknowledged_step(deployment)
    deployment.losses[FIRST_STEP] += 1
    await restart_owner_gracefully(deployment)


@register_scenario
async def delay_ack(deployment: Deployment) -> None:
    await start_unacknowledged_step(deployment)
    deployment.losses[FIRST_STEP] += 1
    await asyncio.sleep(1.5)


@register_scenario
async def refuse_attempt(deployment: Deployment) -> None:
    deployment.refusal_count = 1
    await deployment.submit_workflow()


@register_scenario
async def refuse_all_attempts(deployment: Deployment) -> None:
    deployment.refusal_count = 1000
    await deployment.submit_workflow(step_count=1)


@register_scenario
async def saturate_host(deployment: Deployment) -> None:
    for index in range(12):
        await deployment.submit_workflow(f"slow-{index}", step_count=1, gated_indexes=[0])
    await deployment.start_process(PEER)
    await asyncio.sleep(TAKEOVER_WAIT_SECONDS)


@register_scenario
async def drop_write_replies(deployment: Deployment) -> None:
    """Drop the first reply to each transaction of the first claim and the first step."""
    dropped_requests: list[JsonObject] = []

    async def drop_first_reply(host: str, request: JsonObject, rows: list[JsonObject]) -> None:
        parameters = request["parameters"]
        is_first_claim = "token" in parameters and not dropped_requests
        if (is_first_claim or parameters.get("step_index") == 0) and request not in dropped_requests:
            dropped_requests.append(request)
            raise ConnectionResetError

    deployment.after_transaction = drop_first_reply
    deployment.losses[FIRST_STEP] += 1
    await deployment.submit_workflow()
    await deployment.wait_for_completion()


@register_scenario
async def delay_rescuer(deployment: Deployment) -> None:
    """After a crash, delay query results by 0.7 s for PEER and by 1.4 s for OWNER. Heartbeats are not delayed."""

    async def delay_query_result(host: str, request: JsonObject, rows: list[JsonObject]) -> None:
        if rows and "id" in rows[0]:
            await asyncio.sleep(1.4 if host == OWNER else 0.7)

    deployment.after_transaction = delay_query_result
    await start_gated_step(deployment)
    deployment.holds_acks = True
    deployment.gated_hosts.clear()
    await wait_until(lambda: deployment.executions[FIRST_STEP])
    deployment.gated_hosts.update([OWNER, PEER])
    deployment.losses[FIRST_STEP] += 1
    await deployment.crash_process(OWNER)
    deployment.holds_acks = False
    await asyncio.sleep(6)


@register_scenario
async def finish_branches_together(deployment: Deployment) -> None:
    await deployment.submit_workflow(gated_indexes=[1, 2], dependencies=[[], [0], [0], [1, 2]])
    await asyncio.sleep(1.5)
    add_store_latency(deployment)
    deployment.gated_hosts.clear()
    await deployment.wait_for_completion()
