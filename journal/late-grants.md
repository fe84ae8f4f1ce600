# When a long poll may have been a late grant

*T* is `takeoverTimeout`. The expected outcomes of real runs are model-labelled.

## Problem

The release check gave `blocked` for BullMQ 6.7.16 in 3 of 3 replays, where it had failed. Its records, with *T* = 2 s:

| Time | Record |
|---|---|
| 0.05 s | Host A starts E1, and is partitioned until 3.25 s |
| 3.24 s | Host B starts U, and crashes before its effect |
| 6.29 s | A starts E2. All the while it has a long poll open, of 1 s each |
| 12.1 s | E1 ends, and the defect stops the renewal of E2's lock |
| 15.3 s | A starts E3 |

The partition explains E2. Nothing happened to E2, so E3 is the violation. But a long poll that waits for work looks like one whose grant is answered late, and the search found two orders that used one:

1. **E2 was granted during the partition, and expired unseen.** The rule demands a successor within *T* of the owner's start, and E3 came 9 s later. That demand was waived whenever any execution without an
   effect had entered the gate before the owner, since it could have been the successor. U qualified, although it preceded the polls that were blamed.
2. **E3 was granted in a poll at 4 s, expired, was succeeded by E2, and started 11 s later.** The manifest omits `claimsAhead`, so a late start only leaves doubt.

Both orders had always been in the rules. They were hidden while `late-renewal` offered only its earliest expiry, which lay in the partition and was rejected.

## Options

| Option | Result |
|---|---|
| Offer later expiries only at recorded delays | Still `blocked`. The polls still filled the lease at those times |
| The execution without an effect must follow the earliest expiry | The scripted history failed, but 3 of 3 replays were still `blocked`. The script had one long poll, and so lacked both orders |
| Also ignore the polls that follow that execution (kept) | Removes order 1 |
| Declare `claimsAhead: false` in BullMQ's manifest | Not run. It is true, but would leave every manifest of 0.4.0 `blocked` |
| No long poll may end any execution that starts late | Not built. It would fail an engine that prefetches, after one slow reply |
| A long poll ends a process's *second* execution only if that starts at once (kept) | Removes order 2. One pause already had that limit |

Each poll now offers its own expiry, apart from the recorded delays. Otherwise a stall that overlapped a longer poll would have been rejected as a poll, and a poll right after a partition was rejected as
that partition. An execution without an effect that starts just *after* the owner now counts as a successor too. It did not before, which could have failed a correct engine.

## Results

The stored evidence of all four blocked replays now fails.

| Simulator, seeds 4,000,001 to 4,100,000 | Wrong verdicts | Correct engines blocked | Violations beside a fault that fail |
|---|---|---|---|
| With the second option alone | 0 | 2,761 of 51,999 | 4,099 of 9,145 |
| With all changes | 0 | 2,761 | 4,100 |

The two further modes, with 50,000 histories each, had no wrong verdict either. In new replays of that experiment, 6.7.16 fails, and BullMQ 6.9.14 and Temporal pass.

## What remains

A correct engine now fails if all of these coincide: it claims ahead through long polls, one process loses the same step twice, the second time only because the store delayed that poll's reply and no other
request, and it starts that execution later than the stall threshold. No run or simulated history has shown that.
