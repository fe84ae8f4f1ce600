# BLOCK-6: a stall during the controls cost the whole run

**Found by** an independent test of the lab at 0.5.0.

**How it showed.** Two witnesses paused for 25 s during the controls. The main task was repeated and passed, but no cell ever started, and the run was `runner_blocked`.

**Cause.** Failed controls abandon the run's cells, and `RunCoverage` kept that from an attempt that the judge had discarded.

**Fix.** The flag of a main attempt lapses once that attempt is judged inconclusive.

**Test.** `RunCoverageTest.shouldAbandonCellsUnlessTheAttemptWithFailedControlsIsDiscarded`. **Cost.** None.
