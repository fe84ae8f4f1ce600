# A certification of 0.2.0 still certified after an upgrade

**Found by** an independent test of upgrades, with a full certification. A run that was sealed at the upgrade got a certifying pass under the new rules with no experiment, and `verify` reported no change for a finished one.

**Cause.** The judge copied `certifying` from the stored schedule, where the planner of that time had compared the profile with its own `certification`.

**Fix.** The judge also compares the run's profile with today's. The lab then reruns such a run, and `verify` prints `NO LONGER CERTIFYING`, as both already did for a changed flag.
The 16-minute upgrade was not repeated.

**Tests.** `StoredCertificationTest`, and `StoredScheduleTest`, which expected the stored flag of a weak profile to certify.

**Cost.** A stronger `certification` now needs a new `rulesVersion`. A run of 0.3.0 that is sealed at the upgrade has today's profile, so it certifies with the experiments that 0.3.0 planned.
