# A sparse file counted as data

**Found by** an independent test of the sandbox's limits. Hosts that each created an empty sparse file of 2 GiB, as some embedded stores do, were stopped for `isolation.dataMib`.

**Cause.** `DiskUsage` summed lengths.

**Fix.** Data counts by allocated blocks, from `statx`. Logs still count by length, because the lab copies them.

**Test.** `SandboxTest.shouldCountOnlyTheAllocatedBlocksOfSparseData`. **Cost:** one more system call a second for each data file above 4 KiB.
