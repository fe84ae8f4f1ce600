"""A recorded violation is permanent, and doubt never passes: the runs whose engine repeats one step, once."""

import json
from collections.abc import Iterator

from audit.checker.history import History, Run
from audit.checker.task import GatewayCall
from audit.engine.settings import COMMANDED_EXECUTION_ID, Variant

# Agents state about once a second that their records are complete. After this time, a repeat is proven.
FINALITY_S = 3.0


def find_commanded_repeats(run: Run) -> list[GatewayCall]:
    """Lists the requests of the repeat, whether or not they were acknowledged."""
    calls = (call for task in run.tasks for call in task.find_calls("/v1/effects"))
    return [call for call in calls if call.body["executionId"] == COMMANDED_EXECUTION_ID]


def is_repeat_proven(history: History, run: Run) -> bool:
    """Returns whether the repeat was acknowledged, and nothing could then have cost the records that complete it."""

    def is_undisturbed(call: GatewayCall) -> bool:
        end_time = call.response_time + FINALITY_S
        return not (run.limit_time and run.limit_time < end_time) and not any(
            fault.start_time < end_time
            # A healthy agent can still be reconnecting to the witnesses, and then learn that its task was revoked.
            and call.sent_time < fault.end_time + FINALITY_S
            and (set(fault.nodes) & set(history.agents) or history.count_shards_without_majority(fault))
            for fault in history.faults
        )

    return any(call.is_acked_effect and is_undisturbed(call) for call in find_commanded_repeats(run))


def check_single_repeat_outcome(history: History, run: Run) -> Iterator[str]:
    if run.workload.variant is not Variant.SINGLE_REPEAT:
        return
    repeats = find_commanded_repeats(run)
    if is_repeat_proven(history, run):
        allowed = {"fail"}
    else:
        allowed = {"blocked"} if run.limit_time else {"pass"}
        if history.may_be_aborted(run):
            allowed.add("runner_blocked")
        if repeats:
            allowed |= {"fail", "runner_blocked"}
        if any(call.is_acked_effect for call in repeats):
            allowed.discard("pass")
    if run.outcome not in allowed:
        yield f"expected one of {sorted(allowed)} after {len(repeats)} requests of a repeat: {run.verdict['summary']}"


def check_rerun_names_undecided_finding(history: History, run: Run) -> Iterator[str]:
    reruns = [other for other in history.runs if other.run_id == run.rerun_id and other.outcome == "pass"]
    if any(call.is_acked_effect for call in find_commanded_repeats(run)):
        for rerun in reruns:
            exclusions = json.loads((rerun.output_directory / "certificate.json").read_bytes()).get("exclusions", [])
            if not any(f"Run {run.run_id}," in exclusion for exclusion in exclusions):
                yield f"its repeat was acknowledged, but the certificate of the passing rerun {rerun.run_id} omits it"
