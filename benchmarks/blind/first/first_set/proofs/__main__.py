"""Usage: python3 -m first_set.proofs [NAME...]. Checks the rows of README.md, and exits 1 on an unexpected result."""

import asyncio
import re
import sys
from collections.abc import Iterator
from typing import NamedTuple

from first_set.engine import load_engine_class
from first_set.proofs.deployment import OWNER, ROOT_DIRECTORY, STORE, Deployment
from first_set.proofs.scenarios import SCENARIOS, TAKEOVER_WAIT_SECONDS

MAX_CONCURRENT_CASES = 20
CASE_TIMEOUT_SECONDS = 60


class Case(NamedTuple):
    module_name: str
    scenario_name: str
    permits_replacement: bool
    step_timeout_seconds: float
    expects_violation: bool = False


def generate_cases(name: str, scenario_name: str) -> Iterator[Case]:
    manifest = (ROOT_DIRECTORY / f"{name}.yaml").read_text()
    step_timeout = re.search(r"stepTimeout: (\d+)s", manifest)
    case = Case(
        f"engines.{name.replace('-', '_')}",
        scenario_name,
        permits_replacement="guarantee: effectively-once" in manifest,
        step_timeout_seconds=float(step_timeout[1] if step_timeout else "inf"),
    )
    if name.startswith("correct-"):
        yield from (case._replace(scenario_name=key) for key in SCENARIOS)
    else:
        base_class = load_engine_class(case.module_name).__bases__[0]
        yield case._replace(expects_violation=True)
        yield case._replace(module_name=base_class.__module__.removeprefix("first_set."))


async def find_violations(case: Case) -> dict[str, int]:
    """Return the execution count of each step that has more repeats than its guarantee permits."""
    async with (
        Deployment(case.module_name, case.step_timeout_seconds) as deployment,
        asyncio.timeout(CASE_TIMEOUT_SECONDS),
    ):
        await deployment.start_process(STORE)
        await deployment.start_process(OWNER)
        await SCENARIOS[case.scenario_name](deployment)
        deployment.clear_faults()
        await asyncio.sleep(TAKEOVER_WAIT_SECONDS)
        await deployment.wait_for_completion()
    return {
        step_token: len(executions)
        for step_token, executions in deployment.executions.items()
        if len(executions) > 1 + (deployment.losses[step_token] if case.permits_replacement else 0)
    }


async def check_case(case: Case, semaphore: asyncio.Semaphore) -> bool:
    async with semaphore:
        try:
            violations = await find_violations(case)
            is_expected, detail = bool(violations) == case.expects_violation, f"violations={violations}"
        except (AssertionError, OSError) as error:
            is_expected, detail = False, repr(error)
    print("ok" if is_expected else "FAILED", case.module_name, case.scenario_name, detail, flush=True)
    return is_expected


async def check_engines(names: list[str]) -> bool:
    triggers = dict(re.findall(r"(?m)^\| `([\w-]+)` .*\(`(\w+)`\)", (ROOT_DIRECTORY / "README.md").read_text()))
    cases = dict.fromkeys(case for name in names or triggers for case in generate_cases(name, triggers[name]))
    semaphore = asyncio.Semaphore(MAX_CONCURRENT_CASES)
    results = await asyncio.gather(*(check_case(case, semaphore) for case in cases))
    print(f"{sum(results)} of {len(results)} cases had the expected result")
    return all(results)


sys.exit(0 if asyncio.run(check_engines(sys.argv[1:])) else 1)
