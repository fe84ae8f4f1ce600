# The processor time of CI

The target of 12 minutes was missed: [the first complete run](#on-the-whole-machine) took 23:25.

## Problem

`.ci/run` took 25 minutes on 32 cores: 7 before the first system test, and 18 in the system tests. No log had each test's time.
A count of the runs in each test gave an estimate of 23,000 processor seconds for the system tests, 7,000 of them in the variants. That alone is
12 minutes of 32 cores, so no schedule could meet the budget, and the work had to shrink.

Unless stated, each figure is one run on 5 cores of a machine with a load average of 40 to 180. That inflates processor time too: the same `quick` run took 123 s and 150 s.

## Where a run's processor time goes

| Processor seconds | Hosts | Agent | Three witnesses | Stores | Coordinator | Total |
|---|---|---|---|---|---|---|
| `quick` | 45 | 42 | 34 | 18 | 9 | 150 |
| `quick` with 4 of 28 scenarios | 29 | 33 | 29 | 11 | 9 | 113 |
| The same with 500 of 4,000 steps | 19 | 22 | 19 | 5 | 7 | 75 |
| The same with 250 steps and 10 of 54 races | 19 | 20 | 17 | 5 | 7 | 70 |
| A replay on a lab of its own | 2 | 7 | 13 | 1 | 8 | 32 |
| A replay on a shared lab, as the mean of 32 | | | | | | 9 |

## Changes

| Change | Its own gain |
|---|---|
| 40 variants replay their exposing scenarios instead of `quick` | From about 120 processor seconds each to 32 |
| Replays share one lab | From 32 to 9, also for the 28 variants that already replayed an experiment |
| 22 variants that need the races or the load run a smaller profile | 66 processor seconds each on average, with `--fail-fast` |
| Lab tests that only need some run use `short-load.yaml` | From 150 to 75 for each complete run |
| A Maven process for each module's unit tests | 4:00 instead of 8:04 on 32 shared cores at the lowest priority. The second figure includes the linter |
| The linter, the build and the other languages' checks run beside the unit tests | The linter needs 3 minutes under load, and has left the critical path |
| C1 alone in test JVMs and in `DaemonLab`, and 8 concurrent registry fault tests instead of 4 | Not measured alone |

Four correct variants keep the whole `quick` run, among them one for `effectively-once`, `at-most-once` and connection ownership. So do the tests that inject a fault of the
harness into the scenarios or the load, since a shorter stage could end before the fault.

**Cost.** A replay does not show that a whole run still finds the defect, only that its scenario exists and convicts.
A correct variant's replays cover two or three of 28 scenarios. Plain `selftest` and `-Dvariants.whole=true` keep the whole matrix for releases.

## On the whole machine

Meanwhile `quick` had grown from 28 scenarios to between 50 and 57, since each host must be the owner once, and the suite had gained 5 classes and 18 variants.

| Concurrent system tests | Until the first system test | Total | Result |
|---|---|---|---|
| 16 | 4:31, beside other work and with up to 47% of the time stolen by the hypervisor | Stopped after 14 minutes | The run queue was 300 to 490 long, Quartz completed 10 steps a second, and replays were `runner_blocked` |
| 10, and fewer scenarios in about 25 more runs | 2:42 | 23:25 | 10 of 337 system tests failed. Nine had a cause in the code or the test, and one kept no verdict |

The second run used 27,200 processor seconds, which is 14 minutes of 32 cores. The machine was 65% busy, 23% idle and 10% stolen. The tests' times summed to 11,290 s, without
the 406 s of the variants' replays:

| Tests | Seconds |
|---|---|
| The six adapter classes | 1,800 |
| 31 variants with a whole run | 1,417 |
| `CellAgentFaultTest` | 932 |
| `LabRollbackTest` | 678 |
| No other class | Over 480 |

So 12 minutes needs about half the work. These were not tried:

| Option | Estimate |
|---|---|
| Skip the ancestors that adopt no orphan, when `ProcessTable` looks for orphans | That search was 27% of the agents' samples in the overloaded run, and agents used 12 of 32 cores. It reads a file for each thread of each ancestor, and these include three JVMs |
| Weigh tests by their cost | Ten adapter and lab runs left 10% idle, and ten light tests 30% |
| One round of each scenario and a short load for the passing adapters and `CellAgentFaultTest` | Perhaps 1,300 of the 11,290 s, but it tests less |

## Wrong guesses

- 16 concurrent tests looked right at two cores for each. A run of a real engine takes 3 to 5.
- The estimate of the work after the changes was 16,000 processor seconds for the system tests. It had not been measured, and left out what was added meanwhile.
- `crash/after-ack` failed `assumed-delivered` in one replay and passed it in another, so that variant runs all the scenarios after an ack.
- The variants looked like most of the time. They were under a third.
- The 28 scenarios, each with a cell, looked like most of a run. They are a quarter, and the load is another.
- Fewer races looked worthwhile. They save 5 of 75 seconds, so `short-load.yaml` keeps them all.
- `assumed-delivered` needs a crash between a commit and its send. Three guessed scenarios passed it before `crash/after-ack` failed it.

## Not chosen

| Option | Why not |
|---|---|
| The unit tests beside the system tests | They [starved](bug-flaky-system-tests.md#unit-tests-that-the-system-tests-starved-j29) |
| One JVM for a local lab's witnesses | It would save about 8 s a run, but several tests kill one witness |
| Installing the modules, so that each can be tested without its dependencies | Checkouts would overwrite each other's artifacts in the Maven repository |
| Selecting a module's tests by package | A test in another package would silently not run. The script lists the module's files instead, and ran the same classes as one Maven process |
| A cheaper search for proxy bypasses | Reading `/proc/net/tcp` was 27% of the agent's samples with 30,000 sockets on the machine, but that is 5% of a run |
