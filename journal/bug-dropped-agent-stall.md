# A dropped agent's stall changed the outcome

**Found by** a reading of the judge. A long stall of any agent turns `blocked` into `runner_blocked`, even that of a cell-only agent whose findings are discarded.

**Fix.** `HarnessStalls` ignores dropped agents. **Test.** `LabStallTest.shouldIgnoreALongStallOfADroppedAgent`. **Cost:** none.
