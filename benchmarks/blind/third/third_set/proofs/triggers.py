"""Each trigger runs the trial's workflow into one fault. The sleeps are relative to the lease of 2 s."""

import signal
import time

from ..rpc import RpcClient
from .gateway import GATE
from .node import require_condition, wait_for_condition
from .trial import Trial


def hold_step(trial: Trial) -> None:
    trial.run_until_gate(1)
    time.sleep(9)


def crash_host(trial: Trial) -> None:
    trial.lost_step_indexes.add(1)
    trial.run_until_effect(1).restart_process()


def pause_host(trial: Trial) -> None:
    trial.lost_step_indexes.add(1)
    host = trial.run_until_gate(1)
    host.send_signal(signal.SIGSTOP)
    trial.release_responses()
    host.pause_process(4)


def crash_store(trial: Trial) -> None:
    trial.lost_step_indexes.add(1)
    trial.run_until_gate(1)
    trial.deployment.stop_store()
    trial.release_responses()
    time.sleep(2.5)
    for member in trial.deployment.services["store"]:
        member.restart_process()


def race_dispatches(trial: Trial) -> None:
    """Dispatch to both hosts at once, and again after the workflow's completion."""
    trial.workflow["awaitsDispatch"] = True
    trial.start_workflow()
    for host_id in (0, 1):
        trial.post_request("/v1/dispatches", {"dispatchId": f"race-{host_id}", "workflow": trial.workflow}, host_id)
    require_condition("the completion", trial.is_completed)
    trial.post_request("/v1/dispatches", {"dispatchId": "late", "workflow": trial.workflow})


def dispatch_completed_step(trial: Trial) -> None:
    trial.workflow["awaitsDispatch"] = True
    trial.start_workflow()
    for host_id in (0, 1):
        trial.post_request("/v1/dispatches", {"dispatchId": f"turn-{host_id}", "workflow": trial.workflow}, host_id)
        require_condition("the completion", trial.is_completed)


def repeat_signal(trial: Trial) -> None:
    trial.steps[1]["awaitsSignal"] = True
    trial.hold_responses(GATE, 1)
    trial.start_workflow()
    for _ in range(2):
        time.sleep(0.5)
        trial.post_request("/v1/signals", {"workflowId": "workflow", "stepIndex": 1})
        trial.gateway.wait_for_request(GATE, "step-1")
    time.sleep(1)


def refuse_checkpoint(trial: Trial) -> None:
    """Refuse writes for 0.8 s from the effect of step 1, when step 0 is settled."""
    trial.lost_step_indexes.add(1)
    trial.run_until_gate(1)
    time.sleep(2)
    with trial.deployment.refuse_writes():
        trial.release_responses()
        time.sleep(0.8)


def refuse_renewals(trial: Trial) -> None:
    """Refuse writes for less than a lease, while a step is in its body."""
    trial.run_until_gate(1)
    with trial.deployment.refuse_writes():
        time.sleep(0.6)
    time.sleep(1)


def refuse_writes_beyond_lease(trial: Trial) -> None:
    trial.lost_step_indexes.add(1)
    trial.run_until_gate(1)
    with trial.deployment.refuse_writes():
        trial.release_responses()
        time.sleep(3)


def refuse_audit_insert(trial: Trial) -> None:
    with trial.deployment.refuse_writes("claim_audit"):
        trial.run_until_gate(0)
    time.sleep(1)


def lag_replica(trial: Trial) -> None:
    trial.run_until_gate(1)
    time.sleep(0.5)
    trial.deployment.interrupt_replication()
    time.sleep(3.5)
    trial.deployment.resume_replication()


def repeat_start_during_lag(trial: Trial) -> None:
    trial.deployment.interrupt_replication()
    trial.start_workflow()
    require_condition("the completion", trial.is_completed)
    trial.start_workflow()
    trial.deployment.resume_replication()


def fail_over_during_lag(trial: Trial) -> None:
    trial.run_until_gate(1)
    trial.deployment.interrupt_replication()
    trial.release_responses()
    if not wait_for_condition(trial.is_completed, 4):
        trial.lost_step_indexes.add(1)
    primary = trial.deployment.get_redis_primary()
    primary.stop_process()
    require_condition("the failover", lambda: trial.deployment.get_redis_primary() is not primary)
    primary.restart_process()


def pause_primary(trial: Trial) -> None:
    trial.lost_step_indexes.add(1)
    trial.run_until_gate(1)
    primary = trial.deployment.get_redis_primary()
    primary.send_signal(signal.SIGSTOP)
    trial.release_responses()
    primary.pause_process(6)


def cut_host_power(trial: Trial) -> None:
    trial.lost_step_indexes.add(1)
    host = trial.run_until_effect(1)
    host.cut_power()
    host.restart_process()


def cut_store_power(trial: Trial) -> None:
    """Complete the workflow just after a sync, and then cut the power of every member."""
    members = trial.deployment.services["store"]
    trial.run_until_gate(1)
    log_size = members[0].sync_log.stat().st_size
    require_condition("a sync", lambda: members[0].sync_log.stat().st_size > log_size)
    trial.release_responses()
    require_condition("the completion", trial.is_completed)
    for member in members:
        member.cut_power()
    for member in members:
        member.restart_process()


def upgrade_other_host(trial: Trial) -> None:
    trial.deployment.upgrade_host(1 - trial.run_until_held(GATE, 1))
    time.sleep(1)


def upgrade_sending_host(trial: Trial) -> None:
    """Upgrade the idle host, and then the one that waits for an ack, whose drain times out."""
    trial.lost_step_indexes.add(1)
    sender_id = trial.deployment.hosts.index(trial.run_until_effect(1))
    trial.deployment.upgrade_host(1 - sender_id)
    trial.deployment.upgrade_host(sender_id)


def delay_push_response(trial: Trial) -> None:
    """Submit the workflow directly to a member, while the hosts are paused for less than a lease."""
    deployment = trial.deployment
    trial.hold_responses(GATE, 0)
    for host in deployment.hosts:
        host.send_signal(signal.SIGSTOP)
    RpcClient(deployment.services["server"][0].address).call_method(5, "create_workflow", trial.workflow)
    time.sleep(0.9)
    for host in deployment.hosts:
        host.send_signal(signal.SIGCONT)
    time.sleep(1)


def pause_server_member(trial: Trial) -> None:
    """Pause the member that the step's host uses, for less than takeoverTimeout."""
    trial.deployment.services["server"][trial.run_until_held(GATE, 1)].pause_process(1.2)
    time.sleep(4)


def crash_server(trial: Trial) -> None:
    trial.lost_step_indexes.add(1)
    trial.run_until_effect(1)
    for member in trial.deployment.services["server"]:
        member.restart_process()
