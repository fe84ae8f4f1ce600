"""P2: a pass needs executors that overlapped at the claim point under one logical id."""

from collections import defaultdict
from collections.abc import Iterator

from audit.checker.history import History, Run
from audit.checker.task import GatewayCall
from audit.client.submission import MINIMUM_PROVEN_RACES


def measure_race_widths(run: Run) -> list[int]:
    """Returns, for each step, the most hosts that were inside a claim entry at once before its first ack.

    The racers of a step share an agent, and therefore a clock.
    """
    first_ack_times: dict[str, float] = defaultdict(lambda: float("inf"))
    for call in run.main_task.find_acked_effects():
        logical_id = call.body["logicalId"]
        first_ack_times[logical_id] = min(first_ack_times[logical_id], call.response_time)
    entries = defaultdict(list)
    for call in run.main_task.find_calls("/v1/claim-entries"):
        if call.status == 204 and call.sent_time < first_ack_times[call.body["logicalId"]]:
            entries[call.body["logicalId"]].append(call)
    return [max(_count_waiting_hosts(calls, call.sent_time) for call in calls) for calls in entries.values()]


def _count_waiting_hosts(calls: list[GatewayCall], time: float) -> int:
    return len({call.host for call in calls if call.sent_time <= time < call.response_time})


def check_pass_needs_overlap(_history: History, run: Run) -> Iterator[str]:
    overlap_count = sum(width >= 2 for width in measure_race_widths(run))
    if run.outcome == "pass" and overlap_count < MINIMUM_PROVEN_RACES:
        yield f"pass with {overlap_count} overlapping claims; the profile requires {MINIMUM_PROVEN_RACES}"


def check_proven_races_observed(_history: History, run: Run) -> Iterator[str]:
    widths = measure_race_widths(run)
    proven = {int(width): count for width, count in run.verdict["coverage"]["provenRacesByWidth"].items()}
    for minimum in proven:
        proven_count = sum(count for width, count in proven.items() if width >= minimum)
        observed_count = sum(width >= minimum for width in widths)
        if proven_count > observed_count:
            yield f"{proven_count} proven races of width {minimum} or more, but the hosts observed {observed_count}"
