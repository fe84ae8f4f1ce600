# An upgrade of the lab erased a recorded duplicate

**Found by** reading the code against the rule that a violation is permanent.

**How it showed.** A run that was running at an upgrade ended as `runner_blocked` without any judgment. If it had a rare duplicate, the rerun passed, and nothing named the duplicate.

**Cause.** Old evidence lacks records that could excuse a repeat under the new rules, so none of it was judged. But no record can excuse a second effect of an `exactly-once` or `at-most-once` engine.

**Fix.** `UpgradedVerdict` judges evidence that has tasks, and keeps only the rows that are unmet for `repeated-effect`. Without such a row, every other violation becomes an undecided finding, which the build's record and the rerun's certificate name.
`verify` repeats that. A run from before 0.5.0 stays unjudged, since today's judge has never been tested on its records.

**Tests.** In `CompatibilityTest`, `shouldKeepTheDuplicateOfARunThatAnUpgradeInterrupted` and `shouldListAnyOtherViolationOfAnInterruptedRunAsUndecided`. `LabUpgradeTest` has the correct engine.

**Cost.** One judgment for each run that an upgrade interrupts.
