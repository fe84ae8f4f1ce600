# Tests that could fail by chance (J57, J58, J59, L14)

**Found by** a reading of [the journal](ci-time.md), whose causes were inferred.

## A slow kill (J58)

**How it showed.** A coordinator's restart took about 80 s, twice.

**Cause.** `Process.descendants` scans /proc again until the machine's number of processes stops growing. On 3 cores it took 37 ms, and up to 2,622 ms while 2,500 processes were
started. A single scan at the same time took up to 464 ms. That confirms the mechanism, not the 80 s. The earlier fix skipped only exited processes, so killing a live node still waited for it.

**Fix.** `CommandProcess.listDescendants` scans once. `DaemonLab` still uses the JDK's listing, but not before a kill.

**Test.** `ProcessCleanupTest` and `LabAgentFaultTest` use it. No test measures its time.

## The others

| Row | State |
|---|---|
| J57 | Gone, by reading. Spare scenarios no longer exist, a scenario's hosts share one cell on one agent, and no test runs an adapter on two agents |
| J59 | Not reproduced, so the cause is still inferred. Each tested command still gets its own session. The unit test failed only under an injector that CI does not have |
| L14 | [One cause is fixed](bug-first-election-on-slow-disks.md). As a non-root user on 2 cores that a CI run shared, the first 7 cases of `RegistryFaultTest` passed in under 7 minutes, and I stopped there. The whole suite has not run that way |

## A test expected a broken engine to pass

`DbSchedulerAdapterTest` required `pass` of default polling under `quick`, and got `blocked` in one CI run. The harness was right. A partition in the load began while a host waited for the read
that follows its compare-and-set. When it healed, that host ran step 28, 25 ms after the step's owner. That is the configuration's [known duplicate](../engines/db-scheduler/README.md).

The replacement keeps the profile and the seed. Every other requirement must be met, and each finding must be a repeat in the load for which the engine's log, or the wait for that read, shows
this defect. An independent review confirmed the cause from that log, and asked for the second condition. The test of `engine.yaml`, which differs only in its polling, still requires `pass`.

## A count of retries that a fast machine does not reach

**Found by** CI: `SlowShardTest` counted 48 retries and needed 64, on a commit that had just passed.

**Cause.** The test assumed that one pause times out 64 workflows. That was written before `LoadPacer`, which starts with 16 in flight and may go down to 8. The pauses also end with the load,
so their number depends on the machine's speed, and the load needs as little as 2.7 s. The product was right in every run.

| On 3 cores | Pauses | Retries |
|---|---|---|
| Beside 9 busy loops | about 56 | 545 |
| Alone | 8 | 354 |
| Pauses limited to 2, as in a short load | 2 | 40 |
| No pause, so only the staged faults | 0 | 18 |

**Wrong guess.** Load was the suspect, but it raises the count. 3 cores cannot end the load within two pauses, so the third row imitates that.

**Fix.** Seed, timing and workload are unchanged. In all three cases, every request whose connection closed before its ack must have another attempt of the same host that was acked, unless
that host was killed. The count allowed any number to go without. With both shards paused, one such wait must outlast `ackTimeout` in the load with no fault on its host. That holds on the first three
rows and fails on the last, whose retries the old count included.

**Rejected.** Repeating the run until 64 retries have accumulated, which reruns a test until it passes.

## Unit tests that the system tests starved (J29)

**Found by** comparing each test's time in a passing CI run with its timeout. `LinkProxyTest.shouldResetTheHostWhenTheServiceResetsOrIsDown` took 43 of its 60 s there, and takes 2 s alone.

**Cause.** Linux divides processor time among sessions. The whole unit suite, with its compilers, up to 16 test JVMs and the registry's members, was one session beside more than a hundred
of the system tests. On 3 cores, with 9 busy loops in sessions of their own and 3 in the test's, that case timed out. The suite also has about 50 waits with Awaitility's default of 10 s.

**Fix.** `scripts/test` runs the suites in turn on every machine. No test, limit or workload changed.

**Rejected.** A session for each test JVM: beside 12 busy loops the case still took 41 s. Longer timeouts would change the tests' limits.

**Result.** In the next CI run that case took 5.6 s, and the case of J29 took 27 s instead of 172 s.

**Cost.** The system tests start about 7 minutes later.

## The slow restart again (J58)

**Found by** CI, beside other load. In `LabCoordinatorFaultTest`, 138 s passed between a standby's takeover and the test's restart of the killed coordinator. The run passed meanwhile, so the test never saw
its stage `races`. An exited process is no longer listed, so the cause above does not explain this one. [A reused pid](bug-reused-pids.md) does.

| Guess | Check |
|---|---|
| The waiting thread ran other tests | Neither `Process.onExit` nor `sendAsync` did so in a pool of one thread |
| The test's JVM was starved | Unlikely: all its test threads together waited 195 s for a processor in 25 minutes |
| The request to the standby, or the deletion of the old disk | Not checked |

## Replays that a slow disk blocked

**Found by** replaying all 115 variants that have an exposing experiment, on busy cores and beside a lab that saturated the disk. Three broken ones were `blocked`.

**Cause.** In each, the store took 220 to 390 ms for one request, which is doubt under `late-renewal` with a lease of 1.5 s. Stalls discard an attempt, but waits do not, since a long poll or a lock
makes them in every attempt. So the experiment counted as done.

| Option | Assessment |
|---|---|
| Discard every attempt with a wait | Blocks correct engines that wait by design |
| Have the test replay until it fails | Users would still get `blocked` |
| Have the coordinator queue the experiment when it has judged the task | A further quiet window for each attempt |
| **The cell judges the attempt's workflows, and returns the experiment to the queue if an undetermined repeat cites a wait** | Chosen. No finding changes, so it can only turn `blocked` into `fail`. It costs up to six attempts, in a run that cannot pass |

## A paused registry member that exited

**Found by** a CI run in which `RegistryFaultTest.shouldStayLinearizableWhileMembersFailUnderLoad` found no leader. The member that the test had paused had exited in order, with an empty log.

**Cause.** That CI ran in the background, and the shell that had started it exited in the same second. A small script showed what follows on that machine: each stopped process of the group gets SIGHUP, and a running one does not.
So neither the registry nor the test was at fault. A suite that pauses processes must run in the foreground, or in a session of its own.

**Wrong guesses.** The kernel's OOM killer had not run, and nothing in Ratis's server calls its own exit function.
