# Real releases with real bugs

## Problem

Our variants have the defects that we thought of. A release with a public duplicate bug, and the release that fixed it, test the
harness against defects that we did not invent.

## The pairs, chosen before any run

They come from BullMQ's changelog and DBOS's issue tracker, and are those that an existing adapter could load.

| Engine | Buggy, fixed | Bug | Prediction |
|---|---|---|---|
| BullMQ | 4.12.7, 4.12.8 | Pull request 2259: a closing worker stops renewing its locks | `quick` fails the first, by a graceful stop at a gate |
| BullMQ | 6.7.16, 6.8.0 | Pull request 5296: when a worker runs its own stalled job again, the end of the first run stops the renewal for the second | A miss: it needs one worker to succeed itself, and the two executions to end in order and a lease apart |
| DBOS for Java | 1.1.0-m6, 1.1.0 | Issue 491: recovery at launch adopts a workflow that the process started in the same millisecond | A miss: a host gets no request until it is healthy, which is later |

db-scheduler's issue 365, heartbeats that stop first at shutdown, was fixed in April 2023. The adapter calls a constructor of
today's `Scheduler`, so that pair was not tried.
