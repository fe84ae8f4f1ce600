# Judging cells, and replaying their findings

## The problem

A `thorough` run has about 1,600 experiments on 40 cells. Each needs the main deployment's rule for repeats, a proof that it happened, and a way
to run it again.

## One judge for both

Each cell is a small evidence source with a plan of its own, and takes the same step checkers.

The first version read every step of a cell, and so skipped the call that selects a run's nontrivial steps. That call also built the index of
colliding ids, so no cell could show a shared id, and `unseparated-logical-id` passed. Only a variant for that reason revealed it.

## What noise discards

| Option | Result |
|---|---|
| Discard a noisy attempt with its undetermined repeats | Rejected. A stall and a clean retry would turn a `fail` into a `pass` |
| Discard it from the coverage only | Chosen. Runs of 1,575 to 1,853 experiments on 8 cores retried 3 to 5 |
| Count every host stall as noise | Rejected. A pause causes one, so the experiment could never land |
| Count a host's stall only before the first point | Chosen. A later one is still doubt for any repeat |

Optional experiments were first allowed to be missing for any cause. An audit showed passes in which stalls had removed a pair, or all pairs of a
fault. Only the engine may now be the cause. The same audit found that a lost agent's stored duplicate was ignored if its declaration was missing.

## Shrinking

Running the subsets of a pair again was planned. It is unnecessary: the run has judged every single fault, so shrinking is a look-up.

The fewest faults are not always the best reproduction. Each first finding of a `thorough` run with seed 1 was replayed 20 times:

| Variants | Recurred |
|---|---|
| `rate-limit-dropped`, `close-taken-for-ack`, `exhausted-retries-skipped`, `branch-error-ignored`, `refused-resend-rerun`, `uncommitted-retry-id`, `check-then-commit` | 20 of 20 each |
| `refused-resend-dropped` | 3 of 20 |

That finding had one fault, but needed a takeover that the fault did not force. A replay that passes with the unchanged build now tries the actions
that failed most often. In one trial it found the pair that forces the takeover, and `selftest`'s version of that pair recurred in 20 of 20. So did its
experiments for `unseparated-logical-id` and `expired-outbox`.

At commit `80fde60`, `replay F1` of a run of the experiments with a refusal exited 1 in 20 of 20 tries: 9 by the finding's own experiment, and 11 by that pair.

With `--engine reference`, seven of the eight replays exited 0. That of `check-then-commit` exited 2, because the correct engine does not send the
request at its point.

## Time

The goal was a median of 10 s, and it is missed. On 8 cores:

| Version | Time |
|---|---|
| First, two replays at a time | 19 to 29 s |
| The experiment is read from the verdict, not from the evidence; the status is polled after a refusal; one at a time | 14 to 20 s, median 15 s |

The first version spent 5 to 6 s outside the run itself, including judging all cells again, and the second about 1 s. What remains is about 2.5 s to start
the lab, 1 s for the cell, 1.8 s of idle baseline, 2 to 3 s for the experiment, 1.1 s of controls and 4.5 s of quiet window. Ending at the first
violation would meet the goal, but a lost effect is proven only by the quiet window, and no verdict is published without one.
