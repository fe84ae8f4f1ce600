# CORE-1: a schedule was deleted before a late duplicate of its ticks

**Found by** an independent test, with `schedule_deleted_before_late_duplicate.py`.

**Symptom.** An `exactly-once` engine passed whose restarted hosts queue old ticks again, with a delay of 15 s. It declared a `redeliveryHorizon` of 20 s.

**Cause.** The experiment deleted its schedule two ticks after the recovery, and a deletion rightly cancels queued ticks. So no quiet window could show the duplicate.

**Fix.** A schedule outlives each fault by `redeliveryHorizon`, and `HoldPremise` checks that. It cannot stay through the quiet window, which its own ticks would restart.
A duplicate of a tick that comes later than the declared horizon is therefore still cancelled.

**Test.** `CapabilityExperimentsTest.shouldKeepScheduleForRedeliveryHorizonAfterAFault`, `PremiseTest`, and the variants `late-catch-up` and `idempotent-catch-up`.

**Cost.** Up to `redeliveryHorizon` for each experiment on a schedule. Most already waited for longer than the horizons of the reference engine and of DBOS.
