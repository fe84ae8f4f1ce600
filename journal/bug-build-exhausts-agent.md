# One build's disk, memory or busy loops ended other teams' runs (J53, D45, D25)

**Found by** reading the manual, and then shown by a developer on a lab with two teams and two cores.

**Cause.** The limits apply to each run, and their sum may exceed the machine. With 256 cells, the default `memoryMib` alone is above 128 GiB. Nothing limited processor time.

**Fix.** While an agent has several runs, `SharedResources` stops only the one that exhausts the machine. That run is `runner_blocked`, because it has kept its limits.

| The other team's build | The neighbour, before | Change | The neighbour, after |
|---|---|---|---|
| Writes 100 MB/s to a disk of 1,200 MiB | `runner_blocked` | Below 256 MiB, the run with the most data is stopped and its data deleted. The others continue if 32 MiB were still free, so that none of their writes can have failed | Its own verdict |
| Allocates 1,100 MiB of that disk with `fallocate` | Not run | The same | Its own verdict, since tmpfs allocates gradually |
| Leaks memory | Not run: the kernel kills the largest process of any run | Below 512 MiB, the run with the most memory is stopped | Tested with real sandboxes and an injected measurement |
| 32 busy processes in one session | `pass`, since the kernel grouped them | | |
| 32 busy processes in 32 sessions, as hosts would be | `runner_blocked`: the agent did not answer for 20 s | Above two threads a processor that never sleep, `BusyThreadLimiter` moves those to half of the processors. After 10 s their run is stopped | `pass`, with a stall of 12 s while both started |

**What failed.** The affinity alone kept the agent responsive, but the neighbour saw 47 stalls of up to 6.3 s and was still `runner_blocked`. It stays, because it lets the agent accept a second run.

An independent test then tried a correct engine whose hosts compute for seconds before they are ready, which looks the same. No run is now stopped for busy threads while one of its processes starts.
So a build that loops before it is ready, as that of the last row did, is only moved to half of the processors until its `startTimeout`. With 8 ready hosts of 4 loops each, the neighbour passed.

With 8 such hosts that never became ready, on two cores, the neighbour was `runner_blocked`. With nice 10 written to the `autogroup` of each of those sessions, it passed, in one run each. That is not in the agent:
it does nothing in a control group with a CPU controller, and a correct host whose priority is not restored would become noise (`SandboxTest.knownIssueBusyThreadsKeepTheirPriority`).

Rejected by reasoning: control groups need root or delegation. `RLIMIT_FSIZE` would refuse [sparse files](bug-sparse-file-limit.md). A low priority feeds itself, since a starved
thread never gets to sleep. Counting runnable threads would also stop a correct engine under its load.

A seccomp filter that answered an `fallocate` of over 128 MiB with `EOPNOTSUPP` was tried and undone. glibc's `posix_fallocate` fell back to writes, but an independent test showed a correct engine that runs
`fallocate -l 256M` and no longer started. That is worse than a rerun. Only a quota for each run can tell that call from one that fills the disk.

**A quota for each run** was considered again for 0.5.0, and not built. Project quotas need root and a file system that was made for them. A `tmpfs` works unprivileged, but moves the engine's data into memory and makes `fsync` free.
A sparse ext4 image on a loop device does contain the fault: `fallocate -l 7G` inside it left the image at 13 MiB, and `mkfs` took 25 ms. But it needs root too, and it tripled the median `fdatasync` of 8 KiB, from 0.28 to 0.37 ms to 0.89 to 0.97 ms
(three alternating runs of 400, on a busy machine). Every engine's store would pay that, in noise and in load time, to spare a rerun after a rare accident that gives no wrong verdict.

**The wrong run was stopped for memory.** The gauge sums resident sizes while that sum is below the limit, so PostgreSQL's buffers counted once for each backend: 3,347 MiB instead of 166. The choice of a run now uses proportional sizes, which are measured only once
memory is short (`SharedResourcesTest.shouldCountSharedMemoryOnceWhenItChoosesTheRunToStop`).

**Still open.** The cells of one run share their files and ports (`SandboxTest.knownIssueCellReadsTheFilesOfAnotherCell`); a sandbox for each would need a helper JVM for each.
One `fallocate` can fill an ext4 or XFS disk at once, which ends every run there (`knownIssueAllocationOfTheWholeDiskEndsOtherRuns`). Disk bandwidth is unlimited. Memory in
unmapped memory files and kernel buffers is charged to no run.

**Tests.** `SharedResourcesTest`, `SandboxTest.shouldKeepManyBusyThreadsOnHalfOfTheProcessors`. **Cost:** while the machine has over two runnable threads a processor, each run's threads are read every 2 s.
An engine that busy-polls on that many threads finishes only with an agent to itself. None of this was run with 200 hosts.
