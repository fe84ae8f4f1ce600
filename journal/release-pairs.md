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

## What happened

[The results](../docs/release-pairs.md) match the three predictions, but only after a change to the adapter.

- **The first run of 4.12.7 missed its bug.** The scenario stops a host whose dispatched step is at its gate, and the adapter
  closed only its main worker and exited, which is a crash. Once it closed every worker, 4.12.7 failed in that scenario. The
  harness does not say when a host never drains, so an adapter with this mistake leaves the engine's drain untested.
- **The fixed release did not pass.** 4.12.8 failed with the first adapter, and was `blocked` with the second. In both runs a host
  that was partitioned from its replies popped a job without locking it, the stall check gave the job to another host within a
  second, and the first host ran it after its workflow had completed. A script with two plain workers and a TCP relay that held
  one's replies, and no effectcert, ran the job twice on 4.12.8 and once on 5.0.0. The judge left the second run undetermined
  because the partition also covered the witness.
- BullMQ 6.8.0 and DBOS 1.1.0 could not be installed. 6.9.14 stands in for the first.

## A second round, chosen before any run

The experiments now exist, so every pair runs under `thorough`. The new pairs come from the engines' commit histories.

| Engine | Buggy, fixed | Bug | Prediction |
|---|---|---|---|
| BullMQ | 4.18.3, 5.0.0 | The pop and the lock are two requests, up to the last release of version 4 | `fail`, by a delay of the pop's reply until completion |
| BullMQ | 6.7.16, 6.9.0 | Pull request 5296, as above | Still a miss: no experiment makes a host succeed itself |
| db-scheduler | 11.7, 12.0.0 | Issue 365: a stopping scheduler ends its heartbeats before it drains | `fail`, by a graceful stop at a gate |
| pg-boss | 12.34.0, 12.35.0 | Issue 925: a worker whose claim has expired can still fail the job, which its successor is running | `fail`, by a pause at a gate until a successor is at its gate |

## What happened in the second round

- **BullMQ 4.18.3** failed after 134 experiments. The five findings that the verdict lists all hold the pop's reply or the lock request.
- **BullMQ 6.7.16** was not run under the old experiments: none of them gives one host two executions of a step. A new sequence does. It
  displaces the owner, crashes the successor while the third host is down, and lets the owner's first execution end before its second. That
  needed a slow step to stop holding its predecessor's gate. The bug fired in 4 of 4 attempts. The judge first left the repeat undetermined,
  because the pause that displaced the first execution might also have hit the second. With that corrected, 3 of the 4 fail.
- **db-scheduler 11.7** failed in `stop/after-claim`. To load it, the adapter now uses only the builder, and narrows the poll in its data
  source. A second adapter for old releases was the alternative, but the pair would then have said nothing about the shipped one.
- **pg-boss 12.34.0** failed as predicted, and also when only its own timer and its supervisor expired a job together.

The fixed releases were the more useful half, because each is a correct engine that the harness had not seen:

| Run | Wrong result | Cause |
|---|---|---|
| db-scheduler 12.0.0 | `fail` | A held heartbeat of step 0 blocked the host's only heartbeat thread, so step 1 lost its lease. The judge ignored holds that began before a step was claimable |
| db-scheduler 16.7.1 | `blocked` | A displaced owner read its input through an outage, and showed 13 s after its pause |
| BullMQ 6.9.14 | `blocked` | Storing 1,000 steps stalls the host for 0.5 to 0.8 s, which discarded 8 of 9 attempts at a point 30 s later. Engine noise before the tested steps no longer does |
| pg-boss 12.35.0 | `blocked` | The first adapter left an expired job in a queue that only dispatches read |
| pg-boss 12.35.0 | `runner_blocked` | 14 cells on 3 cores stalled the agent 33 times. Half of the proxy's samples were in the shapes of long statements, but caching those did not end the retries: its thread waited 4.7 s for a processor while it ran 1.4 s. `--cells 9` did |
| pg-boss 12.35.0 | `blocked` | A host exits if PostgreSQL is down when it starts, and an injected outage outlasted its three attempts. A retry now waits for the services |
