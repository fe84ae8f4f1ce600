"""Prints a run's outcome, its detection power and the noise of its load as one line of JSON.

Usage: python3 benchmarks/noise/summarize.py OUTPUT_DIRECTORY
"""

import json
import subprocess
import sys
from collections import Counter
from pathlib import Path

LAUNCHER = Path(__file__).resolve().parents[2] / "effectcert"
NOISE_TYPES = ("AgentStalled", "HostStalled", "ServiceDelayed", "StatusDelayed", "AckAnomaly")


def measure_load_noise(output_directory: Path) -> dict[str, str]:
    """Returns the count and the total duration of each type of noise record in the load phase."""
    counts: Counter[str] = Counter()
    durations_ns: Counter[str] = Counter()
    with subprocess.Popen([LAUNCHER, "export", output_directory], stdout=subprocess.PIPE, text=True) as export:
        records = [json.loads(line) for line in export.stdout or [] if '"type":"Attempt"' not in line]
    phases_by_agent: dict[int, str] = {}
    for record in sorted(records, key=lambda record: (record["agent"], record["sequence"])):
        event = record["event"]
        if record["type"] == "PhaseStarted":
            phases_by_agent[record["agent"]] = event["phase"]
        elif record["type"] in NOISE_TYPES and phases_by_agent.get(record["agent"]) == "load":
            counts[record["type"]] += 1
            durations_ns[record["type"]] += event.get("durationNs", event.get("delayNs"))
    return {name: f"{counts[name]} in {durations_ns[name] / 1e9:.0f} s" for name in NOISE_TYPES}


def summarize_run(output_directory: Path) -> dict[str, object]:
    verdict = json.loads((output_directory / "verdict.json").read_text())
    return {
        "outcome": verdict["outcome"],
        "findings": [finding["message"] for row in verdict["requirements"] for finding in row["findings"]],
        "detectionPower": verdict.get("detectionPower"),
        "explainedRepeatCount": verdict["coverage"]["explainedRepeatCount"],
        "loadEffectsPerSecond": verdict["coverage"].get("loadEffectsPerSecond"),
        "loadNoise": measure_load_noise(output_directory),
    }


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    print(json.dumps(summarize_run(Path(sys.argv[1]))))
