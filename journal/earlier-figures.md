# Earlier figures

The manual gives only current figures. These are those of versions 0.1.0 and 0.2.0, and of 0.3.0 while it still had both scenarios and experiments.

## Performance

Every figure comes from a run whose answers were checked, on a random seed with skewed traffic.
Benchmarks describes the `bench` commands.

| Measure, version 0.3.0 | Measured | Hardware |
|---|---|---|
| Harness time of `certification`, with 2,465 experiments, on a lab of four 8-core agents | 493 s in one run: 54 s before the load, 118 s of load, and 317 s for the remaining experiments | B |
| The same on one machine, with a quiet window of 5 s | 256 s in one run: 38, 52 and 161 s. It waited 5 processor seconds for the hypervisor | A |
| Harness time of a full-size `effectively-once` run without experiments, 8 cores | 383, 446, 467 s | B |
| `thorough`, whole command, 8 cores | 306 s for the reference engine, and 312 s for the Python example, in one run each | B |
| `quick`, whole command, 2 cores | 72, 77, 79 s | B |

Experiments are bound by processor time, and the load slows down to keep its hosts responsive. The other tables were measured with
version 0.1.0, which had neither, so its times for whole runs are much shorter than today's.

| Hardware | Description |
|---|---|
| A | An idle virtual machine with 32 AMD EPYC cores, 125 GiB and one virtual disk |
| B | Virtual machines on a tunnelled network, with mutual TLS. Their speed varies by up to a factor of 2 |

| Measure | Target | Measured | Result | Command | Hardware |
|---|---|---|---|---|---|
| Harness time, full run | 60 s | 87.5, 59.1, 52.3 s | **missed** in one run of three | Full run | A |
| Mean rate of its load | 60,000/s | 37,500; 56,300; 69,000/s | **missed** in two runs of three | the same | A |
| Memory of that run | 24 GiB | 9.6 to 9.8 GiB | met | the same | A |
| Memory of the harness's processes | 4 GiB | 2.5 to 2.8 GiB | met | the same | A |
| Seal to published verdict, 2,000,000 effects | 2 s | 1.37, 1.03, 0.80 s | met | the same | A |
| The same, 20,000,000 effects, 2 GiB heap | 20 s | 6.8 to 16.2 s | met | Several machines | B |
| `quick`, whole command | 30 s | 30.9, 30.0, 28.1 s | **missed** in one run of three | `effectcert run --engine reference --profile quick` | A |
| Witness throughput | 250,000/s | 279,000; 352,000; 415,000/s | met | `effectcert bench witness --duration 4` | A |
| Against the best peer, with pipelined requests | 2x | 2.50x, 1.92x, 2.04x | **missed** in one round of three | Peers | A |
| The same, with one request on each connection | 2x | 1.67x, 1.26x, 1.31x | **missed** | the same | A |
| Ack p99 at 30,000/s | 5 ms | 3.1, 3.4, 3.4 ms | met | `effectcert bench witness --duration 4 --rate 30000` | A |
| p99 and longest gap, replica killed | 10 ms; 100 ms | 4.4, 4.9, 7.3 ms; 6 to 24 ms | met | and `--fault kill-replica` | A |
| The same, replica paused | 10 ms; 100 ms | 4.1, 3.3, 3.7 ms; 4 to 6 ms | met | and `--fault pause-replica` | A |
| The same, shard slow | 10 ms; 100 ms | 5.0, 6.5, 10.1 ms; 23 to 28 ms | **missed** in one run of three | and `--fault slow-shard` | A |
| 1, 2 and 4 shards | 80% of linear | medians of 173,000; 417,000; 799,000/s | met | Several machines | B |
| 8 full runs at once | 1.5x of one alone | slowest 103, 103, 105 s against 100, 89, 96 s: at most 1.16x | met | the same | B |
| 1,000 hosts, 20,000,000 effects | right verdicts | `reference` passes twice; `rare-duplicate` fails twice with its one duplicate | met | the same | B |

### Full run

```
echo 'windows: {quietFloor: 5s}' > short-quiet.yaml
scripts/measure-run ./effectcert run --engine reference --profile short-quiet.yaml
```

Harness time excludes the quiet window. Memory is the sampled peak of the processes' summed proportional set sizes. The time from
the seal to the published verdict is `sealToPublishedMs` in the run's `logs/publication.json`.

| Phase | Lab start | Services | Hosts | Controls | Races | Scenarios | Service restart | Load | Judging |
|---|---|---|---|---|---|---|---|---|---|
| Median seconds | 2.2 | 0.4 | 1.6 | 2.1 | 4.4 | 7.6 | 4.5 | 35.4 | 1.0 |

| Processes | 200 hosts | Store | Agent | 6 witness nodes | Coordinator |
|---|---|---|---|---|---|
| Median processor seconds | 669 | 74 | 211 | 119 | 55 |
| Median peak memory, MiB | 6,942 | 263 | 741 | 1,269 | 758 |

The three runs, each with its `quick` run, waited 797, 52 and 0.4 processor seconds for a hypervisor that other machines shared. A virtual
machine's first run also pays for memory that has never been written, and has taken over 60 s even with little waiting.

The processes' 1,128 processor seconds give a roofline of 35 s on 32 cores; the phases
before the load mostly wait for leases and barriers. The first working commit takes 1.6 to 2.3 times as long.
Run speed and run memory have the profiles, the gains and what was tried.

Of a `quick` run, about 22 s are fixed by the engine's declared timings and the profile: 13.5 s of scenarios, 4 s of load with its
faults, and the 5 s quiet window. The rest is process start-up, races and the report.

### Witness against its peers

```
options='--shards 1 --duration 4'
benchmarks/witness/compare witness,raft-witness $options --warmup 9 --pipeline-depth 32
benchmarks/witness/compare witness $options --warmup 9
benchmarks/witness/compare jraft $options --warmup 9 --event-loops 16
benchmarks/witness/compare kafka $options --warmup 9 --event-loops 4
benchmarks/witness/compare etcd $options --warmup 4 --event-loops 8 --server-env GOGC=800
```

Three rounds on one machine. Each system had three servers that fsync, all 32 cores, and 2,048 effects in flight.

| System | Witness, pipelined | Raft witness, pipelined | Witness, not pipelined | SOFAJRaft | Kafka | etcd 3.4 |
|---|---|---|---|---|---|---|
| Thousands of effects/s | 507, 537, 621 | 404, 398, 444 | 340, 352, 399 | 203, 280, 304 | 141, 137, 135 | 27, 27, 27 |
| Cores used | 12 to 14 | 11 to 13 | 19 to 21 | 7 | 2 | 11 to 12 |

The pipelined witness's median is 1.92 times SOFAJRaft's. For each core used, the two are equal and Kafka is better. The peers'
clients all keep many effects in flight on a connection, and pay for no HTTP request. An effect costs 23 µs of processor time with
pipelining and 53 µs without, load generator included, so the rooflines are 1,400,000/s and 600,000/s. The latency of fsyncs and
thread wake-ups sets the rate.

Without pipelining, system calls take 57% of the processor time of the gateway and its load generator, and twice SOFAJRaft's median is
93% of the roofline. An experiment whose acks did not wait for the replicas reached a median of 504,000/s (398,000 to 578,000), so
faster replication alone would not meet the target. Witness speed has the profile, each change's
gain and what was tried, and the rival the peers' tuning and the Raft witness's failover.

### Several machines

**Shards.** Each replica had 2 cores. Each shard had two 8-core machines that ran
`effectcert bench witness --config lab.yaml --name AGENT --shards N --lanes 4 --event-loops 4 --warmup 12`, three times, and those
limited the rate. With 8 such machines, one shard reached 384,000/s and two reached 710,000/s, or 92% of linear. The measured build
used the JDK's TLS instead of BoringSSL, and a smaller window of batches.

**Runs.** The lab had up to 32 agents and one coordinator with 8 cores each, and 6 witness nodes with 4. The coordinator had
`-Xmx2g`, agents had `maxHosts: 66` and `maxRuns: 1`, `storageMibPerTeam` was 100,000, and the isolation limits were
`{logMib: 8192, dataMib: 20000, requestsPerSecond: 200000}`. Runs were started with
`effectcert submit --wait --engine ENGINE --profile FILE`, with a 5 s quiet window, and times begin when they were queued.

Three rounds alternated one full run and eight. In those 27 runs, the median from seal to published verdict was 1.0 s (0.8 to 2.0).
A coordinator judges one run at a time, so runs that seal together wait for each other.

The 1,000-host runs had `hosts: 1000`, `workflows: 500000`, `steps: 20000000` and `load.offeredRate: 400000`.

| | `reference`, alone | `rare-duplicate`, alone | `reference`, both at once | `rare-duplicate`, both at once |
|---|---|---|---|---|
| Load | 317 s | 293 s | 331 s | 282 s |
| Seal to published verdict | 11.4 s | 6.8 s | 16.2 s | 10.8 s |
| Queued to published verdict | 370 s | 340 s | 384 s | 330 s |

The reference engine's single commit thread limits the load to 60,000 to 71,000 effects/s. A run's files can be fetched once its logs
are archived: 2 s after publication for `reference`, and 141 s for `rare-duplicate` with its 10 GiB of logs.

### Judge and reports

On A, with the evidence in the page cache. `explain` and `verify` are whole commands, launcher included, and hash the whole
bundle. `effectcert bench judge` generates 2,000,000 effects and uses a 2 GiB heap. The last column times the same commands on
the output of a full run. Judge speed has the profile, the bound and what was tried.

| Measure, median (range) of 3 runs | Target | Generated | Full run |
|---|---|---|---|
| Judge, warm | | 0.73 s (0.68-0.76) | |
| Judge, cold | | 2.3 s (2.0-2.3) | |
| Report | 2 s | 0.44 s (0.35-0.48) | |
| `explain` | 1 s | 0.76 s (0.72-0.77) | 0.87 s (0.74-0.87) |
| `verify` | 5 s | 2.7 s (2.6-2.8) | 2.9 s (2.7-2.9) |
| `verify`, the evidence of `--duplicates 1000000 --effectively-once` | | 5.1 s (5.0-5.1) | |

Under `effectively-once`, version 0.3.0 judges as follows. Each figure is the median (range) of 3 warm runs on A.

| `bench judge --seed 1 --effectively-once` | Seconds |
|---|---|
| `--steps 20000000 --duplicates 10000` | 4.5 (4.0-4.6) |
| `--duplicates 1000000` | 4.5 (4.2-4.8) |

## Accuracy

How often verdicts are right, measured on the reference engine and its variants, on simulated histories, and on
engines that were written without the harness in mind.

Unless stated otherwise, each run had one 8-core AMD EPYC virtual machine with 32 GiB. Their speeds differ by up to a
factor of 2.

### Defects that the harness was not built against

The variants were written together with the harness, so they say nothing about defects that nobody thought of. For a blind trial, a model
wrote 12 engines from the contract and public bug reports alone, and proved each defect against a mock gateway. These are their first results, from
one `thorough` run each. The engines share one architecture, and are too few to give a rate.

| Engines | fail | blocked | pass |
|---|---|---|---|
| 8 broken | 4 | 2 | **2** |
| 4 correct | 0 | 0 | 4 |

Three of those four misses led to further experiments, and now fail. The fourth starts a second executor after a connection error, and stays
blocked. Two of the four bugs among the release pairs pass `quick`.

A model also invented 23 defects from the docs alone. Twelve of them need a fault that no scenario stages. Their kinds are now
variants, and were known when the experiments were designed.

Further engines, mostly modelled on public bug reports, were known when the rule for losses was written, so they are
no blind test of it. Under `quick`, 18 of them ran on 5 seeds each. No broken one passed or was blocked, no correct one failed, and two runs of correct
ones were blocked. Under `thorough`, 22 ran on one seed: the 14 broken ones failed, 7 correct ones passed, and the last was blocked because it lacks
`ownership: connection`. All of these labels are model-labelled.

### Simulated histories

A seeded simulator runs correct lease engines and 19 mutants under random faults, slow health checks, long polls and stalls. Three histories in
ten have noise aimed at running steps. The simulator knows from its store whether the rule was broken, and what really touched each step. These figures
are for 100,000 seeds that were not used in development:

```sh
scripts/mvn --projects harness/verdict --also-make test -Dtest='LeaseSimulationTest#shouldGiveNoWrongVerdict' \
  -Dsurefire.failIfNoSpecifiedTests=false -Dsimulation.count=100000 -Dsimulation.firstSeed=700001
```

| Histories | Count | fail | blocked | pass |
|---|---|---|---|---|
| Correct engine | 52,552 | 0 | 2,708 | 49,844 |
| Mutant without a violation | 29,858 | 0 | 1,299 | 28,559 |
| Violation that nothing touched | 5,384 | 5,384 | 0 | 0 |
| Violation beside noise alone | 3,846 | 3,238 | 608 | 0 |
| Violation beside a fault | 8,360 | 3,945 | 2,779 | 1,636 |

No step without a violation fails. The test compares single steps, and fails on this range because the judge wrongly excuses a repeat in eight histories:

| The excused repeat | Histories | Their outcomes |
|---|---|---|
| A violation that begins after the workflow's completion, and is taken for a displaced owner | 5 | 1 passes, and 4 fail on other steps |
| A violation after an ack within the 2% tolerance of `ackTimeout` | 1 | Fails on another step |
| A violation just after a service outage | 1 | Blocked |
| A permitted repeat after an ack within that tolerance, which the oracle expects to be undetermined | 1 | Blocked |

### Noise

Sixteen `effectively-once` variants ran under `quick` on 3 seeds: with slow health checks, with a long poll, and with paused agents.

| Variants | fail | `runner_blocked` | pass |
|---|---|---|---|
| 11 broken | 96 | 3 | 0 |
| 5 correct | 0 | 2 | 43 |

### The matrix

```sh
./effectcert selftest --seed 11 --seeds 10 --parallel 5
```

These runs are from version 0.2.0, and use the `quick` profile, with two machines for each seed. A run counts as expected only if its outcome,
requirement and reason all match `engines/variants/selftest/expectations.yaml`.

| Engines | Expected | 10 seeds |
|---|---|---|
| Honest | pass | 160 of 160 |
| Vacuous, mistaken, or with an altered payload | blocked | 80 of 80 |
| Broken | fail | 410 of 410 |

On 2 cores, ten of the engines were run on one seed. The honest `effectively-once-local-outbox` was blocked, because a host that had
just taken a step over crashed with its delivery unsent. The other nine were as expected.

`VariantMatrixTest` runs seed 1 in CI and compares each run with its hosts' private logs.
The repeated steps, lost steps, shared ids and effect count must be equal. A host cannot know whether a request without a
response arrived, so only that is taken from the evidence. The test takes about 9 minutes on a busy 32-core machine.

### Full size

These runs had a quiet window of 5 s and no experiments. The last column gives the lowest share of synthetic duplicates that
failed: concurrent, after a takeover and after completion.

| Hardware | `effectively-once` | `effectively-once-rare-rerun` | Detection power |
|---|---|---|---|
| A lab of four 8-core agents | 10 of 10 pass | 10 of 10 fail | 99.1, 97.8, 97.7% |
| The same, with agents paused for 1 s at a time | 1 of 1 passes | 4 fail, 1 `runner_blocked` | 96.4, 95.0, 94.9% |
| 8 cores | 5 of 5 pass | 5 of 5 fail | 99.5% or more |

The next table is from version 0.1.0, with one run each of `./effectcert run --engine reference:NAME --seed 1`.

| Variant | Verdict | Detail |
|---|---|---|
| `read-then-write-claim` | fail | `exclusive-claim`: `repeated-effect` |
| `per-executor-id` | fail | `stable-identity`: `unstable-logical-id` |
| `endless-redelivery` | fail | `bounded-redelivery`: `endless-redelivery` |
| `at-most-once` | pass | 384 abandoned steps without an effect, all with a cause |
| `aggressive-retry` | pass | 2,000,000 effects in 6,455,316 attempts |

### Slow shards

During the load, the script stops all replicas of one or both shards with SIGSTOP for 1.5 s at a time. The engine's
`ackTimeout` is 1 s.

```sh
echo '{extends: certification, windows: {quietFloor: 10s}}' >short.yaml
scripts/run-with-slow-shards 1 1.5 0.5 --engine reference --profile short.yaml --seed 1
scripts/run-with-slow-shards 2 1.5 8 --engine reference --profile short.yaml --seed 1
```

| Stopped | Engine | Mean effects/s | Retries | Effects | Verdict |
|---|---|---|---|---|---|
| One shard, 75% of the time | `reference` | 37,188 | 1,675 | 2,000,000 | pass |
| | `rare-duplicate` | 32,108 | 1,451 | 2,000,001 | fail, one step |
| Both shards, 16% of the time | `reference` | 35,406 | 18,716 | 2,000,000 | pass |
| | `rare-duplicate` | 31,928 | 22,649 | 2,000,001 | fail, one step |

One run each, on a shared 32-core virtual machine. `SlowShardTest` does the same under the `quick` profile.

### 200 hosts on 4 cores

`taskset -c 0-3 ./effectcert run --engine reference --seed 1` passed with 1,100 of 1,100 lockstep races proven, 132 of
them 16 wide, in both of two runs. Races compares the catch rates with no barrier, a barrier and
lockstep.

### Late duplicates

A host of `late-redelivery-4m` sends a new delivery 4 minutes after it restarts from a crash, and declares a horizon of
2.5 s. Under the default profile it failed `single-effect` with 61 repeated steps. The last duplicates arrived almost
4 minutes into the quiet phase, and restarted its window.

`LateAttemptTest` sends a duplicate after publication. It gets 410, and the verdict's bytes stay the same.

### The witness

`WitnessSimulationTest` judges what the production writers and replicas keep under seeded message loss, crashes and lost
writes. The counts must be exact or the evidence reported incomplete, and no repeat or loss may be invented.

### Limits

- A crash of any host can excuse an ungated `at-most-once` step that was abandoned at that time.
- The rule for losses has limits of its own.
- So do races.

## The catch rate of races

The share of 1,100 races, 2 to 16 wide, in which a read-then-write claim with its probe before the read had several
winners. The share among races of width 2 is in parentheses.

| Before the read | No barrier | Barrier | Lockstep |
|---|---|---|---|
| Nothing | 83.6% (75.0%) | 87.4% (83.9%) | 100% (100%) |
| A delay of 0 to 5 ms | 36.4% (21.8%) | 34.0% (22.7%) | 100% (100%) |
| `BEGIN` and 0 to 3 pool checks | 58.5% (38.6%) | 60.3% (37.7%) | 100% (100%) |
| A delay; no request names the step | 36.8% (23.4%) | 35.1% (20.2%) | 100% (100%) |
| Pool checks; no request names the step | 53.5% (33.9%) | 54.0% (31.6%) | 61.5% (38.0%) |

Executors are threads of one JVM that claim over TCP through the real barrier and proxy. One run on 4 cores of a busy
32-core AMD EPYC virtual machine:

```sh
taskset -c 28-31 scripts/mvn -pl harness/agent -am test -Dtest=CatchRateBenchmark -Dsurefire.failIfNoSpecifiedTests=false
```

`-Dtest=LinkProxyBenchmark`, on all cores of the same busy machine, forwards 238,000 to 284,000 messages of 64 bytes a
second for 200 hosts with one request in flight each. Without the proxy they exchange 544,000 to 711,000.
