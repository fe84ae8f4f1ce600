# Auditing cells

The [audit](audit.md) had one run with experiments, of a correct `exactly-once` engine. No duplicate occurred in a cell, no agent held
only cells, and the coverage of experiments was the verdict's own claim.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| How to see that a cell ran through the quiet window | The recorder notes when each host's connection ends, which covers every pass. One variant also sends from its cells at 80% of the window | Heartbeats, which would multiply the records of several hundred hosts |
| How a cell learns that its run is silent | Two files in the sandbox's `/tmp`. Its duplicate came 7.2 s into a window of 10 s | A signal from the client, which reaches no other machine |
| Times from cells with a shifted clock | `clock_gettime` from the C library's own handle | The recorder's clock, whose time does not precede the request |
| What a host tries to reach | A listener of the recorder and one of each run, which send their owner's name | The lab's ports, where a connection proves less and disturbs a node |

## Processor time

All on a shared machine with a load average of 120 to 250 on 32 cores.

| Lab | Cores | Result |
|---|---|---|
| 7 agents that each see all cores; all 915 experiments in one run, and 15% in two | 6 | About 77 cells starved the agents. After 4 minutes the first run had 35 experiments and 114 retries |
| Each daemon sees 2 processors | 8 | After 5 minutes it had 150 experiments and 44 retries, and 4 of 26 runs had finished |
| Also 5 cells a run, no C2, a filter of 147 experiments, and 8% in two runs | 8 | The first run passed after 5 minutes |

The last row's changes were not measured apart. C2 had taken about a quarter of three daemons' time. TLS handshakes for the client's polls were the
likely cause of 35 s of a coordinator's 60 s, so the client now keeps its connections. The run with every experiment remains in `submit`.

## Findings

1. **A correct `effectively-once` engine was blocked if an agent held only cells**, in 4 of 4 runs. The judge took a cell's agent modulo
   the agents with hosts, and so could prove no loss. The first guess was the pauses of those agents, but two runs had no stall. With the
   fix, the same evidence passes, and its 38 to 44 explained repeats are those that the audit counts.
2. **The scheduler counted inapplicable attempts that the judge discards**: those of a dropped agent, and those that a later stall touched. It
   then stopped before the two that a waiver needs. This was found while writing a mutant, and reproduced only in `ExperimentSchedulerTest`.

`check_pass_needs_every_point` was wrong twice, and was changed after it had fired. A 3-step workflow is tested only at its middle step,
whose gate has experiments only after a settled step, and a background point has only optional ones.

A second reading of the scenarios' new checks found one loosening: they took `required` from the product's plan. They no longer do.

## Mutants

The first four ran together at d33afb5, on 3 cores, with three workloads of the round `cells` and only the faults that lose two agents. The
audit exited 1. The two older patches still apply, and were not run again.

| Build | Result |
|---|---|
| `ignore-cell-findings` | Two passes with 20 repeated steps. A separate replay exited 0, although its hosts repeated a step |
| `ignore-cell-attempts` | A seal 3.5 s after a cell's attempt, by the evidence, and at most 3.8 s by the clients |
| `count-dropped-agent` | A pass in which 38 of 86 required experiments had not landed on a remaining agent |
| `omit-reply-points` | Both traces had points without an experiment |
| `export-one-agent` | 2,755 to 4,297 records were missing from each of the four released bundles |
| `isolation.enabled: false` | 32 hosts reached the recorder's listener. It was stopped before two runs shared an agent, so the other listener has fired only in a unit test |
| Sandboxes without a network namespace | Discarded: no gateway could bind its port, so no host started |

`check_provisional_violation_never_passes` should have fired too, but no status of that run showed a provisional violation. The cause is unknown;
the load average was 339, and earlier runs showed one. That check has fired only in a unit test, as have `check_hosts_outlive_quiet_window`,
`check_one_experiment_at_a_time` and `check_seed_fixes_experiments`.
