# Leases on the hosts' clocks pass (J1, D1): open

**Found by** the second blind trial.

**Symptom.** `host-clock-leases` passes `thorough`. Its duplicate needs a skew of a whole lease, and an `effectively-once` engine gets an eighth.

**Why it stays open.** The manual has promised since 0.3.0 that a lease may depend on the hosts' clocks. db-scheduler and Quartz do the same as this engine, and document that clocks must agree (clock-faults.md).
No black-box test separates them.

| Option | Result |
|---|---|
| Skew beyond the lease, and fail the repeat | Fails those two, and every program that followed the manual |
| Skew beyond the lease, and excuse the repeat | This engine still passes |
| A declared tolerance in the manifest | Changes nothing by default, unless it is the first option |

No fix was built.

**Test.** `ActionsTest.knownIssueSkewEndsNoLease`.
