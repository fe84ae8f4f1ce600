"""Runs the proofs, and exits with status 1 if an outcome is unexpected."""

import sys
import time
from argparse import ArgumentParser
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from second_set.proofs.catalog import PROOFS
from second_set.proofs.deployment import ROOT_DIRECTORY, Deployment
from second_set.proofs.scenarios import SCENARIOS, Scenario

OBSERVATION_SECONDS = 2.5
CONCURRENT_DEPLOYMENTS = 20


def run_case(case: tuple[str, Scenario]) -> bool:
    """Return whether the outcome is as expected: a violation if and only if the engine is broken."""
    engine_name, scenario = case
    try:
        with ExitStack() as resources:
            deployment = Deployment(engine_name, resources)
            scenario(deployment)
            deployment.wait_for_completion(1)
            time.sleep(OBSERVATION_SECONDS)
            violations = deployment.find_violations()
        is_expected = bool(violations) == (engine_name in PROOFS)
        outcome = violations[0] if violations else "no violation"
    except Exception as error:
        is_expected, outcome = False, repr(error)
    print(f"{'ok' if is_expected else 'FAILED'} {engine_name} {scenario.__name__}: {outcome}", flush=True)
    return is_expected


def main() -> None:
    parser = ArgumentParser(description=__doc__)
    parser.add_argument("suite", choices=["defects", "correct"])
    parser.add_argument("engine_names", nargs="*")
    arguments = parser.parse_args()
    cases: list[tuple[str, Scenario]] = []
    if arguments.suite == "defects":
        for name in arguments.engine_names or PROOFS:
            base_name, scenario = PROOFS[name]
            cases += [(name, scenario), (base_name, scenario)]
    else:
        names = sorted({manifest.stem for manifest in ROOT_DIRECTORY.glob("*.yaml")} - PROOFS.keys())
        cases = [(name, scenario) for name in arguments.engine_names or names for scenario in SCENARIOS]
    with ThreadPoolExecutor(CONCURRENT_DEPLOYMENTS) as executor:
        results = list(executor.map(run_case, cases))
    print(f"{sum(results)} of {len(results)} cases had the expected outcome")
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
