# A slow disk of the agent left no record (OPERATOR-6, second cause of CORE-2)

**Found by** independent tests of the operator's tools and of the verdicts. For 40 s of the load, each write on the agent's disk took about 200 ms. A correct engine was `blocked` as `undetermined-repeat`, and so not rerun.

**Cause.** `DiskProbe` recorded only a single write that exceeded the stall threshold. A store's queue adds up shorter ones, here to a wait of 40 s.

**Fix.** The probe records `DiskDelayed` if four writes take a tenth of the threshold on average. The record only says whose noise a wait was: an undetermined repeat or abandonment whose wait it overlaps gives `runner_blocked`.
A lower threshold for `DiskStalled` was rejected. That record creates doubt by itself, delays the quiet window and discards experiments, so an ordinary shared disk would hide duplicates.

**Tests.** `DiskProbeTest.shouldRecordWritesThatAreSlowOnAverage`, `LabStallTest.shouldChargeADoubtToASlowDiskOnlyIfItOverlapsTheWait`. **Cost:** an engine that saturates the disk itself is rerun before it is blocked.
