# REVIEW-4: an upgrade dropped undetermined repeats, and demoted proven violations

**Found by** a second reader of the judge's changes, by reading. Tests confirmed both.

**How it showed.** A run that an upgrade interrupted lost its `undetermined-repeat`, so the rerun's certificate did not name it. Its violations of `stable-identity` became undecided, and the rerun could certify.

**Cause.** `UpgradedVerdict` had lists of reasons of its own. `Completion` had a third, which lacked a missing effect in a stall of the lab and a repeat that needs an omitted setting, for every run.

**Fix.** It fails for each violation in `ResultTable.PROVEN_BY_PRESENCE`. `Finding.leavesStepUndecided` is the one definition of a doubt that a build's record keeps.

**Tests.** `CompletionTest`, and in `CompatibilityTest` `shouldFailAnInterruptedRunForAnyViolationThatNoRecordCouldExcuse` and `shouldListAnyOtherViolationOfAnInterruptedRunAsUndecided`. **Cost.** None.
