# `ReplayTest` assumed that the first finding is an experiment's

**Found by** a run of the README's commands in a fresh clone, as non-root on 2 cores. It was the only one of 90 system tests that failed.

**Cause.** A partition of the load hit the winner of a race. The engine without fencing then repeated that step, and `exclusive-claim` is listed before `single-effect`. The verdict was right, but F1 had no experiment to replay.

**Fix.** The test computes the id of the experiment's finding from the number of race findings, and makes the same assertions about it. Its engine, profile and seed are unchanged.
The manual's example had the same assumption, and now uses a variant that only an experiment exposes.
