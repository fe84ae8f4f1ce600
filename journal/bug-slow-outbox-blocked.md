# A correct engine with a slow outbox was blocked (N19)

**Found by** an independent test with engines of its own. Rebuilt here: a host saves each delivery, and resends what it finds 33 s after a restart, within a horizon of 40 s. Two load steps were undetermined.

**Cause.** An ungated delivery was credited to the crashed process only within `recoveryDeadline` of the restart.

**Fix.** The limit starts after the longest delay of a resend that the run's cells show, up to `redeliveryHorizon`. There the same execution id is on record before and after the crash, so it is the outbox. The stored run now passes.

**Rejected.** The declared horizon as the limit: any outbox would then excuse a late rerun.

**Test.** `LossMatcherTest.shouldAllowAnOutboxTheDelayThatACellShows`. With a prompt outbox, the same late delivery stays undetermined.

**Not reproduced.** The second engine runs its body again after each missing ack. A rebuilt one passed `quick` on two seeds, with up to four executions of a step through a partition of 3 s.
