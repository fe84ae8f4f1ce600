# Fault trials of the lab

The lab's promises rest on fsync and on majorities, which one machine cannot test. These trials ran on virtual machines. "Faults" and "Soak" are from
version 0.1.0, and the others from the development of 0.3.0.

**Faults.** 23 virtual machines on a tunnelled network, with TLS and isolation: 6 witness nodes of 4 cores, and 2
coordinators and 15 agents of 8 cores. Every run had 200 hosts on three agents and 2,000,000 steps: `certification` with a
`quietFloor` of 5 s. `unmodified` is the reference engine with a log of each send and ack, which
`benchmarks/lab/check_acks.py` compares with the evidence.

- *A:* five runs at once. Three times each, one witness machine at a time lost power, was partitioned for 8 s, or returned
  with an empty disk, which was repaired in 10 to 23 s.
- *B:* three runs at once. During the load all witness machines lost power together, twice. In between, the active
  coordinator was killed and its disk erased; the takeover took 12 s. `endless-redelivery` was still running from A.
- *C:* three runs. Two agents of each were partitioned from each other for 10 s, in its races, its scenarios or its load.

| Test | Engine | Outcome | Acks | Acks not in the evidence | Attempts never sent | Effects |
|---|---|---|---|---|---|---|
| A, B, C | `reference`, five runs | `pass` | not logged | | | 2,000,000 each |
| A | `unmodified` | `pass` | 2,000,841 | 0 | 0 | 2,000,000 |
| A | `read-then-write-claim` | `fail` | 2,095,521 | 0 | 0 | 2,094,546 |
| A | `per-executor-id` | `fail` | 2,000,853 | 0 | 0 | 2,000,000 |
| A and B | `endless-redelivery` | `fail` | 2,216,491 | 0 | 0 | 2,000,000 |
| B | `unmodified` | `pass` | 2,000,439 | 0 | 0 | 2,000,000 |
| B | `per-executor-id` | `fail` | 2,000,451 | 0 | 0 | 2,000,000 |

None needed a rerun. All witness machines then lost power again, and both coordinators' disks were erased. All 11 runs were
fetched again with the same bytes, and verified.
The system tests `Lab*FaultTest` are the short forms, with signals in place of power loss. They also
kill or pause the coordinator in each of the 11 stages from `services` to `publishing`, and kill it in `reporting`.

**Restores and outages.** 12 virtual machines: 6 witness nodes of 2 cores, 2 coordinators of 4, and 4 agents of 8. Each run had 97 hosts
on two agents, 400,000 steps at 10,000 a second, and no experiments. Two ran at once, except in the last row. Each fault was
applied once. All 3,623,873 logged acks of the nine runs are in their evidence, and each run had the logs of all its hosts.

| Fault | Result |
|---|---|
| The first shard's disks are restored to the middle of a `pass` and a `fail`, with the coordinators erased; and again with them running | The lab stops and lists both verdicts. One newer disk brings the same files back, and `--accept-loss` both outcomes |
| Both coordinators' disks are full for 45 s from a publication | `pass` and `fail`, as expected |
| One agent of each run is partitioned for 12 s in the scenarios | Both `pass` |
| The first shard is capped at 40 IOPS in the load, and paused for 2 s | A leader within 7 s; `pass` and `fail`, as expected |
| Two nodes of the second shard are down for 150 s | Both `runner_blocked`, with the witness as the cause. Both reruns `pass` |
| The coordinators, the first shard and an agent lose power in `reporting` | The status stays `published` until the run finishes |

On the same machines, a `thorough` run lost the agent that held two thirds of its experiments after a minute. It passed with 1,241
experiments after 10 minutes, and its status named the missing logs. `read-then-write-claim` failed under the same fault.

**Upgrades.** `benchmarks/lab/upgrade.py` stopped a lab of version 0.2.0 in each of its 13 stages, once with SIGKILL and once with SIGTERM, and
started this version. In all 26 trials the state only advanced, the run had one signature, and its last attempt passed. After
SIGKILL every log was served. After SIGTERM the old agent had deleted them.

**Soak.** `benchmarks/lab/soak.py HOME DIR 60 4` keeps 4 `quick` submissions in flight for an hour, over the 45 engines of
`selftest`. The lab had 4 cores of a busy 32-core machine, and ran one run at a time. All 89 runs had the expected outcome and
reason, with no rerun. Medians of minutes 5 to 20, then of minutes 45 to 60:

| Daemon | Heap after GC, MiB | Resident, MiB | Threads | File descriptors |
|---|---|---|---|---|
| Witness, the one of three that grew most | 20, 24 | 280, 292 | 106, 106 | 119, 119 |
| Agent | 23, 24 | 554, 563 | 66, 66 | 279, 284 |
| Coordinator | 17, 17 | 343, 434 | 42, 43 | 128, 128 |

The resident sizes of the agent and the witness nodes grew by 0.2 to 0.3 MiB a minute. The coordinator's rises to as much as 700 MiB
and falls back as its heap is resized; its minimum went from 286 to 302 MiB. `lab up` and the systemd units set
`MALLOC_ARENA_MAX=4`; set it too if you start a daemon another way (measurements).

With 40 submissions of 8 teams in flight, on 8 shared cores, the first 40 ended within 1,554 s, all as expected.

## The cost of the sandbox

`benchmarks/lab/measure-isolation DIR` runs the reference engine with 16 hosts and 1,000,000 steps, alternately with and without
the sandbox. The whole lab was on one virtual machine of 8 cores, as root, and all six runs passed.

| | Load, effects/s | Harness time, s |
|---|---|---|
| Sandbox | 13,970, 12,818, 12,357 | 101.5, 106.0, 112.2 |
| Unconfined | 13,900, 13,052, 12,286 | 99.0, 106.1, 110.4 |
