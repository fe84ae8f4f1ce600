# An engine that commits both branches together was blocked

**Found by** a tester, with a correct engine that runs all ready steps in parallel and commits their effects in one write.

**Symptom.** `blocked`, as `branches-not-concurrent`.

**Cause.** The judge required a branch's effect while its sibling was held. The contract asks only that its body can run.

**Fix.** The branch's gate entry counts too. The engine now passes. No repeat is excused by this.

**Test.** `JudgeTest.shouldJudgeBranchesThatSendTogetherByTheirGateEntries`. Its second case, in which the branches run one after the other, is still blocked.

**Open.** An engine that runs the later branch first, and only then the earlier one, also meets the requirement, since the two need not overlap. A tester showed that in one run. It has no test.
