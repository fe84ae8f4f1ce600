# A correct engine that gave up after missing acks failed

**Found by** two independent tests of verdicts (N3, and the single-attempt case), and a reading of the manual (D17). An engine gave up after two timeouts and reported
its steps as abandoned, as the contract says. After a partition in the load, or a 3 s stop of the agent and the witnesses, it got `lost-effect`. So did an
`at-most-once` engine that sends once. In the other direction, one refusal excused abandoning a workflow although a retry had been acknowledged.

**Cause.** `MissingEffectClassifier` counted missing acks only in cells, ignored noise, and did not look at what followed a refusal.

**Fix.** `DeliveryFailures` applies one rule everywhere: a refusal or two missing acks (one under `at-most-once`), with no acknowledged attempt after them. If only noise can
supply them, the result is `harness-stalled` or `undetermined-loss`. That includes attempts that left no record, because a stalled gateway never accepted them or they
timed out in the host's queue behind other late acks. A control workflow that is abandoned this way is the lab's fault.

**What failed.** The first draft took a step's own late acks for a queue in front of its successor, and blocked an engine that abandons after one missing ack. Counting a
paused host's time as unrecorded attempts was rejected: it would block, not fail, every engine that abandons steps at a takeover.

The first version also counted an attempt that its sender had closed at once. A review showed an engine that lost 120 effects that way and passed. Such a close now counts only after `ackTimeout`, or
in an exit or a partition. In a stall of the lab it is a doubt.

**Result.** The partition's run passes, and the stall's no longer fails.

**Test.** `DeliveryFailuresTest`: 12 of its first 16 cases failed before. I deleted `shouldFailTheStepsAfterUnacknowledgedAttemptsUnderLoad` as asserting the bug, which was wrong: its
second attempt was an early close. It is back as `shouldFailAbandonmentAfterOneTimeoutAndOneEarlyClose`.
**Cost:** a broken abandonment beside a long stall of the lab is `runner_blocked`, not `fail`.

## The other paths to `fail`

| Reason | Can lab noise cause it? |
|---|---|
| `repeated-effect`, the three id reasons | No. They rest on the engine's own ids in records that are present |
| `unjustified-repeat` | It could through three delays that had no record: [one tunnel](bug-tunnel-delay-unrecorded.md), [the disk](bug-disk-stall-blamed-on-engine.md), [a full pipeline](bug-pipeline-backlog-unrecorded.md) |
| `lost-effect` without a report | No. An attempt that the gateway read is stored however late, and an engine that drops one without saying so has lost it |
| `endless-redelivery` | It needs three resends, each after a prompt ack with no stall within `ackTimeout`. The same three records now count there |

A scheduler that starves one thread of a host, while its others answer, still leaves no record. No black-box observation tells that from a stuck thread.
