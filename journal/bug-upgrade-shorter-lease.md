# STAGE-5: an upgrade was tested only for the new build's lease

**Found by** an independent test of the verdicts, with `upgrade_shorter_lease.py`.

**Symptom.** A release passed that renews its leases where the previous one does not look. It had also shortened its lease from 10 s to 2 s.

**Cause.** The slow steps lasted for a multiple of the new `takeoverTimeout`, so the previous build's lease never ended.

**Fix.** In an upgrade experiment, a live owner stays in its step for the new `recoveryDeadline`, even if the new build has no takeover. A previous build with a longer one is already refused, so that covers both leases, and no further manifest is refused.

**Test.** `RequiredHoldsTest`, and the script. No variant has the defect, since the reference engine's lease is in its store, which both builds share.

**Cost.** Four of the upgrade experiments last up to `recoveryDeadline`. They run in parallel.
