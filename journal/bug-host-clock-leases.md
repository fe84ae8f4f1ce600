# Leases on the hosts' clocks pass (J1, D1): no test separates them from correct engines

**Found by** the second blind trial.

**Symptom.** `host-clock-leases` passes `thorough`. Its duplicate needs a skew of a whole lease, and an `effectively-once` engine gets an eighth.

**Attempt.** `SkewClock` was changed to give `effectively-once` the skew of `exactly-once`, and the skews at a gate were run once on each engine:

| Engine | Outcome | Records of the first finding |
|---|---|---|
| `host-clock-leases` | `fail`, `unjustified-repeat` | The owner is live and connected at its gate, its clock is shifted, and the step begins again 0.2 s after it first did |
| db-scheduler 16.7.1, unmodified | `fail`, `unjustified-repeat` | The same, 1.5 s after |

Both store a host's time in the lease, and compare it with a host's time. They differ only in that db-scheduler documents that clocks must agree, which no record and no manifest states.
The manual has permitted such a lease since 0.3.0, so the change was dropped.

| Other option | Result |
|---|---|
| Skew beyond the lease, and excuse the repeat | This engine still passes |
| A declared tolerance in the manifest | Changes nothing by default, or else fails the existing manifests of such engines |

**Fixed.** The certificate was silent about the limit whenever the small skews landed. It now excludes a larger skew: `ExclusionsTest`.

**Test.** `ActionsTest.knownIssueSkewEndsNoLease`.
