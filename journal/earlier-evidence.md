# Earlier releases' evidence is not judged again

**Problem.** Up to 0.4.0, `verify` judged every stored bundle by the newest rules. Each rule therefore needed a second branch for records that older bundles lack, and the
planner of 0.1.0 (421 lines) fixed the order of today's random draws, because that release stored no schedule. The rules of version 5 need records of connections that no earlier bundle has.

| Option | Result |
|---|---|
| Judge old bundles, and take each missing record for doubt | Rejected by reasoning: most old repeats would be undetermined, which says nothing, and the branches stay |
| Keep the old judge for old bundles | Rejected: it would repeat the stored verdict, and the release that wrote the bundle can do that |
| Check the signature, the digests and the fields that no rule decides; list records without a diagnosis | Chosen |

**The bundle decides, not the verdict.** If `rulesVersion` decided, a verdict that names older rules would switch off the judgment of today's evidence. So the format does, and `Bundle.open` compares
it with the harness version in `run.json`. The first attempt lacked that comparison, and `BundleTest` found that one flipped bit turns format 5 into 4.

**`explain`** selects records by step, host and time (`UnjudgedEvidence`), so that the judge's facts need not know old event types. For 0.1.0 it has no plan, and so shows neither a step's workflow nor a fault's kind. That is the price of deleting the old planner.

**An upgraded lab.** Cancelling an unpublished run would have been less code, but its evidence would have been unreachable and impossible to purge. It is sealed, exported in its own format and published as an
unjudged `runner_blocked`, like a run whose judgment was abandoned. A violation that it had recorded is not reported, so the rerun must find it again. `LabUpgradeTest` covers the disks of all four releases.
