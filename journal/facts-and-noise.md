# Only facts explain a repeat

## Problem

The [loss matcher](ownership-model.md) took timing for proof: any stall or wait that filled half of a timeout explained a repeat. Health checks
of 300 ms let an engine pass that repeated about 100 steps, a long poll hid a missing heartbeat, and one-second pauses of the agents gave a rerun
after completion a signed pass in 3 of 3 full-size runs. It also failed three correct histories, because it knew no timeout below the stall
threshold and let two doubts add up to a failure. Its simulator passed with both shares set to 1/20, since the oracle repeated the judge's formulas.

## Options

| Option | Result |
|---|---|
| Keep the rules, and treat noise as doubt | Removed 13 of 13 known wrong passes from 239 stored runs and lost none of 93 others. It leaves the three wrong failures, and knows nothing of held messages |
| Sort the executions by their grants, without a search | 35 lines, and right in the simulator when it is told which reply was the grant. With the body's start in its place, it failed 60 of 3,489 correct histories. Real traffic does not mark the grant |
| One search, run twice: with facts alone, and with noise and two more rules (chosen) | The first invariant holds by construction, because the proof is given no noise. All 13 known histories get their expected result |

The rule now fits one page, but the code did not shrink: the classifier had 1,323 lines and has 1,500. Five searches became two, and the
shares of proof, the third certainty and the guesses about outboxes are gone. The new records, the descriptions and the bound on claims cost more than that saved.

## Decisions

- **An idle connection that a service closes is neither a loss nor noise under a lease.** An engine that never reconnects would otherwise
  pass, and so would any engine whose store has a keep-alive timeout.
- **The timeout of a completion write is not declared,** so any delay of it is doubt. Only the time after the first attempt counts: an
  executor that gave a step up does not go on to send it. A takeover from a healthy owner at its gate therefore still fails on a busy machine.
- **A takeover between half of `takeoverTimeout` and all of it, from a held owner, blocks.** The manifest then probably declares the whole lease.
- **The bound on a claim yields to noise just before it.** The plan was that a claim after completion fails under any noise. But an engine may
  claim by a key of its own and read the workflow next, and the controls cannot tell that from a claim that carries the id.
- **The floor on detection power applies only to certifying runs.** `quick` has so many faults for each step that up to 4.6% of a real engine's
  post-completion duplicates fall beside a real loss. At full size it is 0.1%.

## Wrong guesses

- A hold that ended before a step was claimable was taken to explain nothing. A correct engine with host leases was blocked on its first run: after
  a partition, its owner ran seven more steps before another host noticed the expired lease. The claim is the workflow's, and it preceded the hold.
  The first form of that rule also excused a displaced owner that ran on beside its successor, so no other host may have sent the previous step.
- That rule does not clear the run that prompted it. Two of its seven steps belong to workflows that the host claimed after the healing. A partition of replies
  had let one renewal through, so the lease ended 0.3 s after the healing. The records equal those of a broken claim, so the judge cannot excuse
  them. One-way partitions of two `takeoverTimeout`s would end such a lease in time.
- Every winning claim counted as held by the harness. The new oracle found four histories in 40,000 where a claim that was merely slow explained a repeat.
- Held polls counted as a hold on the rivals' leases, which explained the duplicate that the experiment was built to provoke. A host that first sees the
  workflow when its poll is released had nothing to lose.
- A message that was held in one step carried into the next whenever the same host ran both. That excused db-scheduler's stale worker when its successor
  was another thread of the same host.
- An aged lease was first allowed to recur, so one pause explained any number of reruns at its end.
- A last execution could follow the workflow's completion by the stall threshold. Under `quick`, 9% of the synthetic post-completion duplicates then
  passed, and 1% once that was denied to a step whose dependent had already begun.

## The simulator's oracle

The oracle reads no record. It knows from the store whether a step broke the rule, and from the injector what really happened to its hosts. A step
without a violation must never fail, and must not be excused unless a fault touched it. A violation must fail if nothing touched it, and must not pass beside noise
alone. Beside a fault any outcome is allowed, but more than 43% must fail and fewer than 19% may pass.

Each rule was mutated alone, on seeds 1 to 4,000. The two shares were chosen after these runs, so they guard against regressions and are no blind test.

| Mutation | Wrong verdicts | Violations beside a fault: fail / blocked / pass | Caught |
|---|---|---|---|
| None | 0 | 144 / 119 / 51 | |
| Noise proves a loss | 63 | 144 / 39 / 131 | Yes |
| The shares of doubt are 1/20 | 0 | 130 / 133 / 51 | By a share |
| The shares of doubt are a whole timeout | 4 | 169 / 94 / 51 | Yes |
| A hold needs 1/20 of `takeoverTimeout` | 0 | 143 / 105 / 66 | By a share |
| A late ack needs 1/20 of `ackTimeout` | 2 | 134 / 115 / 65 | Yes |
| No step is ever settled | 0 | 134 / 127 / 53 | By a share |
| One loss explains several repeats | 0 | 138 / 122 / 54 | No |
| No doubt about a completion write | 1 | 150 / 113 / 51 | Yes |
| A service crash is no loss | 21 | 152 / 127 / 35 | Yes |

With noise at random times, the two mutations that remove doubt and the late ack gave no wrong verdict: a step takes milliseconds, so the noise missed it. Three
histories in ten now aim it at running steps.
