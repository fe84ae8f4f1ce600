"""Each request and command that the audit probed gave its documented result."""

from collections.abc import Iterator

from audit.checker.history import History, ProbeTopic


def _find_mismatches(history: History, topic: ProbeTopic) -> Iterator[str]:
    for probe in history.probes:
        if probe.topic == topic and probe.actual not in probe.expected:
            yield f"{probe.request} gave {probe.actual} instead of {probe.expected}: {probe.output[:200]!r}"


def check_team_isolation(history: History) -> Iterator[str]:
    yield from _find_mismatches(history, ProbeTopic.ACCESS)
    for probe in history.probes:
        # An error may repeat the id that the caller sent.
        run_ids = [run.run_id for run in history.runs if run.run_id in probe.output and run.run_id not in probe.request]
        if probe.topic == ProbeTopic.ACCESS and run_ids:
            yield f"{probe.request} revealed the runs {run_ids}"


def check_invalid_requests_refused(history: History) -> Iterator[str]:
    return _find_mismatches(history, ProbeTopic.INVALID_REQUEST)


def check_team_limit(history: History) -> Iterator[str]:
    return _find_mismatches(history, ProbeTopic.TEAM_LIMIT)


def check_api_available(history: History) -> Iterator[str]:
    return _find_mismatches(history, ProbeTopic.AVAILABILITY)


def check_purge(history: History) -> Iterator[str]:
    return _find_mismatches(history, ProbeTopic.PURGE)


def check_rollback(history: History) -> Iterator[str]:
    return _find_mismatches(history, ProbeTopic.ROLLBACK)


def check_replay(history: History) -> Iterator[str]:
    return _find_mismatches(history, ProbeTopic.REPLAY)


def check_resumption(history: History) -> Iterator[str]:
    return _find_mismatches(history, ProbeTopic.RESUMPTION)


def check_released_data(history: History) -> Iterator[str]:
    return _find_mismatches(history, ProbeTopic.UPGRADE)


def check_offline_verification(history: History) -> Iterator[str]:
    return _find_mismatches(history, ProbeTopic.VERIFICATION)
