# TOOL-1: --findings-from saw five failed experiments of each reason

**Found by** an independent test of the teams' tools.

**Symptom.** A nightly build had two defects with one reason. The pull request fixed one, `--findings-from` said that it repeated every failed experiment, and `pull-request` passed.

**Cause.** It read the requirements' findings, of which the verdict keeps five for each reason.

**Fix.** The verdict counts all failed experiments in `coverage.experiments.failures`, and lists 100. Their order prefers another step of another workflow, or other actions. Judging the evidence again was no option, since the option also takes a lone `verdict.json`. It still repeats at most 20, and now says of how many.

**Test.** `EarlierRunTest.shouldTakeAFailedExperimentThatTheRequirementsDoNotList`.
