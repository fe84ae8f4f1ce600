# DOC-47: a rerun's pass hid what the first run had left undecided

**Found by** a comparison of the promises of 0.4.0 and 0.5.0.

**How it showed.** A repeat that the records could not decide gave `runner_blocked`, or was only listed. The lab reran the build, the rare defect did not recur, and neither the certificate nor the build's record mentioned the repeat.

**Cause.** Nothing carried a finding from one run to another.

**Fix.** A run's `Completion` keeps its first five undecided findings: those of `coverage.tasks`, and undetermined repeats and losses. The build's record lists them all, and a new run's description gets those of its team's earlier runs of the build.

The list is fixed when the run is registered, and not when it is signed. A certificate must have the same bytes whichever coordinator writes it, and the description is already stored once, signed and checked by `verify`.
So a run that is still going on at that time is in the build's record only. The build can still be certified, since noise of the lab must not bar a correct engine for ever.

The bound on a witness's outage is in [ERASE-5](bug-partial-export-is-published.md).

**Tests.** `LabUndecidedFindingTest`, `ExclusionsTest.shouldFirstNameWhatAnEarlierRunLeftUndecided`, `StatusTextTest`.

**Cost.** The run record has version 6, and up to 3 KiB more.
