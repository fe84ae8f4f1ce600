# Classifying the repeats of an effectively-once engine

This rule was replaced by the [ownership model](ownership-model.md).

## Problem

A correct effectively-once engine runs a step again after a crash or an expired lease. A broken one runs it again after a
lost race. Both look alike at the witness: two executions under one logical id. A full run lands some 250 faults, so nearly
any repeat has a fault somewhere nearby, and a loose rule passes broken engines. A tight rule fails correct ones on a busy
machine. The rules are in `docs/verdicts.md`; this entry gives the counterexamples that shaped them. They were reasoned
out and are kept as histories in `RepeatClassifierTest`, `RepeatCausesTest` and `ReasonTest`; none comes from a run of a
real engine.

## Rules that were rejected

| Rule | Counterexample | What replaced it |
|---|---|---|
| A fault on either host explains the repeat | DBOS with a shared executor id: the rival is stopped, restarts, and adopts a live step. Its own stop would excuse it | A cause must touch the incarnation that ran the execution |
| The cause must touch the first execution witnessed | An owner paused before sending delivers after its successor, as Temporal's does | Every execution but any one needs a cause |
| One fault explains one repeat in the run | One crash interrupts every step on its host | A cause's capacity is counted for each step |
| Count all causes against all repeats | A race doubles a step, and a later crash would excuse it | Each prefix of the executions is judged by the causes before its end |
| A held gate is a stall, so it explains a repeat | A sibling branch is planned again after 50 ms, but the held execution delivers only after the lease | An execution is timed from its gate entry, and a stall explains nothing before `takeoverTimeout` |
| A late ack explains a repeat | With a slow witness every ack is late, the repeat's own included | The attempt must precede the repeat, and `ackTimeout` must have passed |
| A prompt ack means that the attempt succeeded | A host paused with the ack in its socket buffer times out when it resumes | A pause or stall near an attempt counts as a possible failed attempt |
| The next step's effect shows that this step was complete | An engine may schedule the next step before it records this one | Only the workflow's status shows completion |
| A repeat within `takeoverTimeout` with no cause in its window fails | A lease that covers a host can expire just after that host resumes and claims a new step | A long interruption just before the window makes the repeat undetermined |
| A crash explains any later repeat of a step that its host sent | The restarted host runs a long-completed step again | An execution that shows well after completion needs a cause of its own |
| An explained repeat leaves a race proven | With a 200 ms lease every lockstep hold outlasts the lease, so a read-then-write claim would pass | Such a race does not count toward `race-proven` |

## Doubt

Each test runs on one of two windows. "Unjustified" takes the widest window that the clock bounds allow and counts faults
that were started but never confirmed. "Explained" takes the narrowest and counts only confirmed ones. A repeat that
satisfies neither is undetermined, so more uncertainty can only move a result toward `blocked`.

Two constants are judgments, not measurements. A stall counts from half of a timeout, because the lease may have been half
used and shorter stalls go unrecorded. Timeouts may end 2% early, because engines round their timers.

## First runs

With the `quick` profile and seed 1, on a 32-core machine whose load average was above 80, the `effectively-once` variant
passed with 31 explained steps and none undetermined. With a read-then-write claim it failed as `unjustified-repeat`.

## A displaced owner that runs a later step

db-scheduler with default polling was `blocked` in one run of a seed that usually passes. Host 5 was paused for 7.7 s,
against a lease of 5 s, between the update that picks a row and the query that reads it back. On resuming it read the row
as host 3 had just picked it, 13 steps later, and ran that step 8 ms after the pause ended. Its log shows
`pickedBy=host-3`. The step's window was 85 ms long, so no lease could expire within it.

| Option | Result |
|---|---|
| Keep the repeat undetermined | One seed gives `pass` or `blocked`, although the cause is recorded |
| One row for each step in the adapter | Hides a behavior of the engine, and leaves the gap for any lease that covers a workflow |
| Count a fault of a whole lease if it overlaps the window | Misses a step whose window opens in the few milliseconds between the resumption and the read |
| Count it if the execution shows within the stall threshold of its end (chosen) | Only undetermined repeats become explained, because the test for unjustified ones comes first and is unchanged |

## A stall that followed its repeat

DBOS with a shared executor id adopted a live step, and the repeat was "explained by: stall". The adopting host was paused by the next
scenario, 0.3 s after it had begun the second execution. A host's stall is measured from a health check that precedes it, here 47 ms
before that execution, and its whole 3.7 s counted. So a later fault could excuse a real duplicate. Only the part of a stall, pause or
partition before the window's end now counts toward an ack timeout.

## Scenarios do not begin on healthy hosts

The rule for aged leases applied only to the load, on the guess that scenarios begin on healthy hosts. Quartz with locking then failed in
one run. Its owner had resumed from the previous scenario's pause of 8.2 s, against a `takeoverTimeout` of 7.5 s. It won the next step
156 ms later, and another node ran that step within a second. Quartz's lease covers a node, so the verdict was wrong. The rule now applies to every step.

## Known limits

- A slow service is not measured. A lease that expires because the engine's database stalled gives an undetermined repeat.
- Two successors that both take over one crashed step are undetermined, not unjustified, if a lease could have expired in
  the window. Without takeover they are unjustified.
- An engine whose lease covers a host or a workflow must declare the lease less its renewal interval as
  `takeoverTimeout`. A takeover during a partition that comes sooner than declared is unjustified.
