# TOOL-2: replay exited 0 without showing a fix

**Found by** an independent test of the teams' tools. The second case was its lead.

**Symptom.** `replay DIR SCENARIO` exited 0 for the unchanged, failing build. And the replay of a finding of the load could confirm the fix of another defect.

**Cause.** A scenario has one experiment for each owner, and its name selected the first. A finding of the load has no experiment, so `replay` borrowed one with the same reason.

**Fix.** A scenario's name selects all its experiments, the worst first. A borrowed experiment that passes gives exit code 2, and the command of the whole run.

**Test.** `CompatibilityTest.shouldListEveryExperimentOfAScenarioWorstFirst`. The second case has no test.
