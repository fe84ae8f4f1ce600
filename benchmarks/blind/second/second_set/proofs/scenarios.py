"""The triggers. Each scenario applies to every engine, and leaves host 1 running."""

import time
from collections.abc import Callable

from second_set.proofs.deployment import STORE_INDEX, Deployment
from second_set.proofs.mocks import DeliveryFault, Hold, Phase

Scenario = Callable[[Deployment], None]

FIRST_STEP = "workflow:0"
TAKEOVER_SECONDS = 4.0  # Exceeds a lease and a poll interval.
SETTLEMENT_SECONDS = 2.0  # Exceeds takeoverTimeout.
SCENARIOS: list[Scenario] = []


def register_scenario(scenario: Scenario) -> Scenario:
    SCENARIOS.append(scenario)
    return scenario


def create_chain(step_count: int) -> list[list[int]]:
    return [[index - 1] if index else [] for index in range(step_count)]


def start_held_workflow(deployment: Deployment, step_index: int = 0, phase: Phase = "gate") -> Hold:
    """Return once step_index is held in phase. Two more steps follow it."""
    hold = deployment.gateway.add_hold(f"workflow:{step_index}", phase)
    deployment.create_workflow(create_chain(step_index + 3))
    if not hold.reached.wait(60):
        raise TimeoutError(f"step_index {step_index} did not reach phase {phase}")
    return hold


def release_holds(*holds: Hold, delay_seconds: float = 0) -> None:
    time.sleep(delay_seconds)
    for hold in holds:
        hold.released.set()


def inject_delivery_faults(deployment: Deployment, faults: list[DeliveryFault]) -> None:
    deployment.gateway.delivery_faults["workflow:1"] = faults
    deployment.create_workflow(create_chain(3))


def displace_owner(deployment: Deployment, later_faults: list[DeliveryFault]) -> None:
    hold = start_held_workflow(deployment)
    deployment.pause_host(0)
    deployment.wait_for_completion(1)
    deployment.gateway.delivery_faults[FIRST_STEP] = later_faults
    deployment.resume_host(0)
    release_holds(hold)


def crash_in_step(deployment: Deployment, step_index: int) -> None:
    hold = start_held_workflow(deployment, step_index)
    time.sleep(SETTLEMENT_SECONDS)
    deployment.restart_process(hold.host_index)


@register_scenario
def run_slow_step(deployment: Deployment) -> None:
    release_holds(start_held_workflow(deployment), delay_seconds=8)


@register_scenario
def run_slow_step_after_link_reset(deployment: Deployment) -> None:
    hold = start_held_workflow(deployment)
    deployment.proxies[0].failure = "drop-requests"
    deployment.gateway.record_host_loss(0)
    release_holds(hold, delay_seconds=0.8)
    deployment.proxies[0].failure = None
    deployment.wait_for_completion(1)
    later_hold = deployment.gateway.add_hold("later:0")
    deployment.create_workflow(create_chain(1), "later")
    release_holds(later_hold, delay_seconds=TAKEOVER_SECONDS)


@register_scenario
def stop_owner_gracefully(deployment: Deployment) -> None:
    hold = start_held_workflow(deployment)
    deployment.processes[0].terminate()
    release_holds(hold, delay_seconds=TAKEOVER_SECONDS)
    deployment.processes[0].wait(10)


@register_scenario
def delay_rescue_after_crash(deployment: Deployment) -> None:
    """Host 0 finds the expired task first, and its next request is delayed while host 1 takes over."""
    start_held_workflow(deployment, phase="ack")
    deployment.restart_process(0)
    deployment.proxies[1].failure = "drop-requests"
    deployment.proxies[0].nonempty_reply.clear()
    deployment.proxies[0].delays_after_nonempty_reply = True
    deployment.proxies[0].nonempty_reply.wait(TAKEOVER_SECONDS)
    deployment.proxies[1].failure = None
    deployment.wait_for_completion(1)
    time.sleep(TAKEOVER_SECONDS)


@register_scenario
def refuse_displaced_owner(deployment: Deployment) -> None:
    displace_owner(deployment, ["refuse"])


@register_scenario
def resume_owner_after_completion(deployment: Deployment) -> None:
    displace_owner(deployment, [])


@register_scenario
def restart_idle_host(deployment: Deployment) -> None:
    hold = start_held_workflow(deployment)
    deployment.restart_process(1)
    release_holds(hold, delay_seconds=1)


@register_scenario
def repeat_start_after_completion(deployment: Deployment) -> None:
    deployment.create_workflow(create_chain(2))
    deployment.wait_for_completion(1)
    time.sleep(12)
    deployment.start_workflow(1)
    deployment.dispatch_workflow(1)


@register_scenario
def repeat_start_during_step(deployment: Deployment) -> None:
    hold = start_held_workflow(deployment)
    deployment.start_workflow(1)
    release_holds(hold, delay_seconds=1)


@register_scenario
def change_clocks(deployment: Deployment) -> None:
    hold = start_held_workflow(deployment)
    for index, offset_seconds in ((1, 300), (0, -300), (STORE_INDEX, 3600), (STORE_INDEX, -3600)):
        deployment.set_clock_offset(index, offset_seconds)
        time.sleep(1)
    release_holds(hold)


@register_scenario
def saturate_host(deployment: Deployment) -> None:
    holds = []
    for index in range(12):
        holds.append(deployment.gateway.add_hold(f"workflow-{index}:0"))
        deployment.create_workflow(create_chain(1), f"workflow-{index}")
    release_holds(*holds, delay_seconds=TAKEOVER_SECONDS)


@register_scenario
def run_slow_branch(deployment: Deployment) -> None:
    """Host 1 is down at the fork, so that both branches run on host 0."""
    slow_hold, fast_hold = (deployment.gateway.add_hold(f"workflow:{index}") for index in (1, 2))
    deployment.kill_process(1)
    deployment.create_workflow([[], [0], [0], [1, 2]] if deployment.has_parallel_branches else create_chain(4))
    slow_hold.wait_for_host()
    release_holds(fast_hold, delay_seconds=0.5)
    deployment.start_process(1)
    release_holds(slow_hold, delay_seconds=TAKEOVER_SECONDS)


@register_scenario
def crash_store_after_completion(deployment: Deployment) -> None:
    deployment.create_workflow(create_chain(1))
    deployment.wait_for_completion(1)
    deployment.restart_process(STORE_INDEX)
    time.sleep(TAKEOVER_SECONDS)


@register_scenario
def crash_store_during_step(deployment: Deployment) -> None:
    hold = start_held_workflow(deployment, 1)
    deployment.kill_process(STORE_INDEX)
    release_holds(hold)
    time.sleep(TAKEOVER_SECONDS)
    deployment.start_process(STORE_INDEX)


@register_scenario
def drop_store_replies(deployment: Deployment) -> None:
    """No loss is recorded, which is stricter than the guarantee: idempotent retries must prevent every repeat."""
    deployment.create_workflow(create_chain(30))
    for _ in range(15):
        deployment.proxies[0].failure = "drop-replies"
        time.sleep(0.13)
        deployment.proxies[0].failure = None
        time.sleep(0.11)


@register_scenario
def dispatch_running_step(deployment: Deployment) -> None:
    hold = start_held_workflow(deployment)
    deployment.dispatch_workflow(1)
    deployment.dispatch_workflow(0)
    release_holds(hold, delay_seconds=1)


@register_scenario
def dispatch_without_store(deployment: Deployment) -> None:
    deployment.create_workflow(create_chain(1))
    deployment.wait_for_completion(1)
    deployment.proxies[0].failure = "drop-requests"
    deployment.dispatch_workflow(0)
    time.sleep(1)
    deployment.proxies[0].failure = None


@register_scenario
def delay_ack(deployment: Deployment) -> None:
    inject_delivery_faults(deployment, ["delay"])


@register_scenario
def close_delivery_connection(deployment: Deployment) -> None:
    inject_delivery_faults(deployment, ["close"])


@register_scenario
def refuse_later_step(deployment: Deployment) -> None:
    inject_delivery_faults(deployment, ["close", "refuse", "refuse", "refuse"])


@register_scenario
def withhold_ack(deployment: Deployment) -> None:
    hold = start_held_workflow(deployment, phase="ack")
    deployment.gateway.record_loss(deployment.gateway.executions_by_step[FIRST_STEP][0])
    release_holds(hold, delay_seconds=TAKEOVER_SECONDS)


@register_scenario
def resume_owner_during_successor(deployment: Deployment) -> None:
    hold = start_held_workflow(deployment)
    successor_hold = deployment.gateway.add_hold(FIRST_STEP)
    deployment.pause_host(0)
    successor_hold.wait_for_host()
    deployment.resume_host(0)
    release_holds(hold)
    release_holds(successor_hold, delay_seconds=TAKEOVER_SECONDS)


@register_scenario
def run_slow_successor(deployment: Deployment) -> None:
    start_held_workflow(deployment, phase="ack")
    successor_hold = deployment.gateway.add_hold(FIRST_STEP)
    deployment.restart_process(0)
    successor_hold.wait_for_host()
    release_holds(successor_hold, delay_seconds=TAKEOVER_SECONDS)


@register_scenario
def crash_in_short_workflow(deployment: Deployment) -> None:
    crash_in_step(deployment, 2)


@register_scenario
def crash_in_long_workflow(deployment: Deployment) -> None:
    crash_in_step(deployment, 102)


@register_scenario
def return_workflow_to_first_owner(deployment: Deployment) -> None:
    hold = start_held_workflow(deployment, 1)
    successor_hold = deployment.gateway.add_hold("workflow:3")
    deployment.pause_host(hold.host_index)
    successor_index = successor_hold.wait_for_host()
    deployment.resume_host(hold.host_index)
    release_holds(hold)
    time.sleep(SETTLEMENT_SECONDS)
    deployment.kill_process(successor_index)
    deployment.wait_for_completion(hold.host_index)
    deployment.start_process(successor_index)


@register_scenario
def restart_owner_after_completion(deployment: Deployment) -> None:
    start_held_workflow(deployment, phase="ack")
    deployment.kill_process(0)
    deployment.wait_for_completion(1)
    deployment.start_process(0)
