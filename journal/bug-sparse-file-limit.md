# A sparse file counted as data

**Found by** an independent test of the sandbox's limits. Hosts that each created an empty sparse file of 2 GiB, as some embedded stores do, were stopped for `isolation.dataMib`.

**Cause.** `DiskUsage` summed lengths.

**Fix.** Data counts by allocated blocks, from `statx`. Logs still count by length, because the lab copies them.
The first fix took the smaller of the length and the blocks, and a test of it held twice the limit with `fallocate --keep-size`.

**Test.** `SandboxTest.shouldCountOnlyTheAllocatedBlocksOfSparseData`. **Cost:** one more system call a second for each file.
