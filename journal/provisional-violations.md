# Showing a violation before the verdict

## Problem

A racy claim is on record in a run's first seconds, but its team waited minutes for the verdict, and so did every matrix of broken engines.

## Who judges

| Option | Result |
|---|---|
| Each agent judges its cells in memory | Not built. The agent would depend on the judge, and a repeat through another agent would need a second mechanism |
| The coordinator judges everything every few seconds | Not built. A judgment of 2,000,000 effects takes every core for about a second, which is noise, and correct engines would pay for it |
| The coordinator follows the witness, keeps one fingerprint a step, and judges a deployment only when it has a new repeat | Chosen. The export that it already made now runs each second. Shared ids need no repeat, so a deployment is also judged when its attempts have grown eightfold |

An excuse can be recorded after its repeat, or be in a stream that lags. So an unjustified repeat counts only once every earlier record has arrived,
and every fault or experiment that began before it has ended. Late noise needs no wait: it makes the repeat undetermined, which denies a pass too.
A lost effect is proven by the quiet window alone, so it is never provisional.

In one `thorough` run of `effectively-once-read-then-write` on 3 cores, the violation was shown at most 1.7 s after the races began, and `--fail-fast`
gave the verdict `fail` after 22 s. The delay at full size was not measured. A judgment is followed by a pause of three times its duration, and a repeat
in a cell waits for the end of its experiment, so it can exceed 5 s there and for engines with long leases.

## Ending early

Cancelling the run would void every finding that rests on absence, and `unjustified-repeat` does. So the agents only record `RemainingWorkSkipped`,
heal their faults and keep the quiet window. That record blocks every requirement that has not failed, so a wrong provisional finding costs a run and never gives a wrong verdict.
