# Retries, timers, signals and schedules

## Problem

The contract knew only steps that succeed at once. Three of 16 public duplicate reports need a timer, a schedule or a signal, and no
engine's retry code ran. The additions had to be small enough for an adapter to pass them straight to its engine, and cheap to run.

## The contract

These options were compared by reasoning, not by runs.

| Feature | Chosen | Rejected |
|---|---|---|
| Retry | The gate answers 409 | A failure count in the step: the adapter would need the engine's attempt number, which a crash also raises |
| Timer | A delay after the dependencies | A due time: a held step 0 would use up the wait |
| Signal | One bit for one step | Names and payloads: neither changes how often a step runs |
| Schedule | Many ticks, and a deletion | A few ticks and a status: real engines do not record skipped ticks, and slow restarts would outlast the ticks. Tick index modulo the step count: a wrap would invent a duplicate |

A host that declares none of them receives the same bytes as before.

## The experiments

- A failing body is an action, not a workflow shape. A point is the first occurrence of a message after the previous fault, so in a shape the
  retry's claim would have been hidden behind the first claim. As an action it also joins branches, settled steps and sampled pairs.
- After an early signal the client sends no other, which would hide its loss.
- Engines skip ticks, so points number the ticks in the order in which they begin. Faults on a schedule end by time, because the next tick
  would pass for a successor.
- A step was settled only once a dependent step had begun. A crash at any time in a wait therefore explained a repeat of the step before it, and
  a tick was never settled. A wait now counts as a dependent step.

## Cost

The first enumeration gave 582 experiments for `reference:effectively-once`, because it put every process fault at requests too. With only delays
and drops there, as in the other secondary shapes, it gives 412.

| Reference engine | Traced exchanges | Attempts | Mean | Total |
|---|---|---|---|---|
| Failed body | 0 | 29 | 3.1 s | 89 s |
| Short timer | 3 | 18 | 2.9 s | 52 s |
| Long timer | 3 | 77 | 5.8 s | 446 s |
| Signal | 4 | 108 | 3.5 s | 377 s |
| Schedule | 8 | 144 | 4.5 s | 643 s |

That is one run of 372 experiments, which took 163 s of harness time with 16 cells on 4 cores of a busy machine, under this profile:

```yaml
{extends: thorough, experiments: {pairsPerFault: 0, filter: "timer|signal|a schedule|body fail"}}
```

## Results

`reference` and `reference:effectively-once` each passed that profile once. With the four capabilities declared, `at-most-once` and
`effectively-once-step-timeout` passed a 35% sample of it.

| Variant | Replays that failed, seeds 1 to 5 | Twin | Replays that passed | Harness time to find it, with `--fail-fast` |
|---|---|---|---|---|
| `effectively-once-unrenewed-retry` | 5 | `effectively-once` | 5 | 33 s |
| `copied-timer` | 5 | `idempotent-timer-copy` | 5 | 34 s |
| `signal-resumes-running-step` | 5 | `unmodified` | 5 | 58 s |
| `effectively-once-forgotten-ticks` | 5 | `effectively-once` | 5 | 37 s |

```sh
./effectcert selftest --variants VARIANT --seeds 5 --keep --output DIR
./effectcert replay DIR/VARIANT-seed-1 F1 --engine reference:TWIN
```

The variants and the experiments have one author, so this shows that the mechanism works, and not how many real defects it finds.

## What failed

- `unmodified` was the first twin of `copied-timer`. All 5 replays were blocked, since it never sends the message at the experiment's point.
- An earlier replay of `effectively-once-forgotten-ticks`, one of four at once on an overloaded machine, was `blocked`: a wait of 278 ms for the
  store left both repeats undetermined. The judge was not changed for it.

## Open

- The time zone is east of UTC. A defect that needs a zone west of it, or a change of daylight saving time, is not reached.
- A tick that is lost looks like one that was skipped.
