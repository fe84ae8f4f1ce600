# VERDICT-1 and CORE-4: a resend blocked a correct engine, and no wait was long

**Found by** two independent tests of the new premises, with `resend_unsettles_step.py` and `long_wait_is_never_staged.py`.

**Symptom.** An `effectively-once` engine that sends each effect once more, 3 s after its ack, met no settled step and was `blocked`. An engine passed whose sweep restarts any workflow that has waited for 12 s.

**Cause.** The judge counts from a step's last attempt, but the interpreter waited from its first, and the premise also read the attempts after the point. The timer and the wait for a signal derived from the lease.

**Fix.** The hold counts from the latest attempt, for at most a minute more, and a resend no longer undoes a settlement that followed a prompt ack.
The first fix hid later attempts only from the premise. A successor that resent a delivery and then ran its step again was still excused, which the same test showed (VERDICT-7, `resend_hides_rerun.py`). A long timer, and the wait for a signal before its point, outlast `recoveryDeadline` for every kind of engine.

**Test.** `ResendSettlementTest`, `PremiseTest.shouldCountOnlyAResendThatPrecedesTheSettlement`, `InterpreterTest.shouldSettleAStepOnlyAfterItsResend`, and `CapabilityExperimentsTest.shouldCrashEveryHostOnceStepIsSettledAndBeforeSignal`.

**Cost.** The delay of the resends, for an engine that has any.
