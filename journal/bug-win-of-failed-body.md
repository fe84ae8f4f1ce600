# A failed body's won claim was credited to a later execution

**Found by** the simulator, once it failed bodies: one correct engine in 4,166 failed.

**Cause.** An execution without an effect used up no reported win. When its host ran the step again within *S*, after another host had lost it, that run seemed to begin at the old win, before the loss.

**Fix.** Each earlier gate entry without an effect uses up a win.

**Test.** `StepTriggerTest.shouldNotTakeTheWinOfAFailedBodyForThatOfALaterExecution`. **Cost:** none.
