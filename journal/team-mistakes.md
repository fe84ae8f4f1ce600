# A team's mistakes

## Problem

The manifest decides which tests run and what may excuse a repeat, and the adapter supplies the ids by which repeats are
counted. An honest mistake in either could turn a failure into a pass. Four did: ids derived from the step, an omitted
`takeoverTimeout`, a [wrapper script](process-groups.md#graceful-stops-through-wrappers), and `workflows: 1900000`.

## Decision

Where the harness can run the test whatever the manifest says, it does. Otherwise the judge compares the declaration with
the evidence, and blocks only on records that a truthful engine cannot produce. Such a finding never fails an engine.

Results of `quick` with seed 1. Rows with a measured "before" are the Python example with one change, run on d4426a7.

| Mistake | Before | Now |
|---|---|---|
| Both ids derived from the step, with a read-then-write claim | pass, as reported | `execution-id-reused`, 48 findings |
| No `takeoverTimeout`, and no fence | pass, as reported | fail, and `undeclared-takeover`. With a fence, blocked |
| `unfenced-drain` behind a wrapper | pass, as reported | fail |
| The gate call is not awaited | pass | `gate-not-awaited`, 5 findings |
| All requests but the claims bypass the proxy | pass | `scenario-not-staged`, since a partition must now hold traffic |
| The status is always complete | blocked, but only because a takeover was missing | `completion-premature`, 13 findings |
| The host runs outside its command's process tree | blocked, with advice about the gate | `host-outlived-command`, 18 findings |
| `ackTimeout: 1s` for a real 4 s, and a new `deliveryId` after a timeout only | pass, at 8a9ad5e | fail |
| A `stepTimeout` that the engine lacks | The setting did not exist | `step-timeout-not-observed` |

`reference`, `no-takeover`, `at-most-once`, `optimistic-win`, `effectively-once-step-timeout`, the Python example, DBOS,
Temporal and Quartz passed on that seed.

## Reused execution ids

Attempts cannot show a reuse: two hosts that send equal ids may be a duplicate, or a correct resend. Only gate entries
count runs of the body. A crash at the gate makes every engine run the body again, except an `at-most-once` one, whose
broken claim would have stayed hidden. Raced steps are therefore gated too, at one more request for each winner.

A third fingerprint for each step would find an id that any two steps share, for 160 MB more at 20 million steps. It was
not built. A counter, or an id for each claim or process, already collides within a control workflow, and the second pass
loads those anyway.

## Undeclared takeovers

The first draft counted any later win or first attempt of another host. That would block correct engines. An owner whose
attempt failed may requeue its step, a relay may send first, and optimistic racers all report a win. Only an owner that is
held, paused or crashed at its gate has provably released nothing. A live one may still abandon its step or requeue it at
`stepTimeout`, so those count only after a crash.

## An understated ack timeout

The withheld ack used to end with a closed connection just after the declared `ackTimeout`, so the engine took its path for
a reset, and never that for a timeout. Blocking on a late retry was rejected, since an engine may back off. The ack is now
withheld for as long as its connection is open and the workflow is incomplete, up to `recoveryDeadline` more. A truthful host has
disconnected by then: the harness time of `reference` was 27.4 s before and 26.9 s after, in one run each.

## Measuring the timings

A run finds a wrong timing only after minutes, and names a symptom. `check` now measures each under one fault. One sample refutes a bound and cannot prove
it, so a declared value stays unless it is contradicted. A takeover is timed from the submission, before which no lease begins; timed from the fault, a slow
`check` would accuse a truthful manifest. A host that exits at once on SIGTERM only gets a warning, since an engine may lack a drain. The templates of `init` had none.

## One executor

Wrong guess: two dispatches that wait at one host's claim entry together contradict `host.executors: 1`. That rule blocked
Quartz, which enters concurrently and then claims one at a time. The rule is gone, and races within a host now always have
two dispatches. A host that really takes one at a time costs a `barrierTimeout` for each such race.

## Profiles

"Higher is stricter" was false for most counts, because they share the run. Requiring equality would have refused a larger
run, so [ratios](../docs/profiles.md#certifying-profiles) are compared. Four settings had no stricter direction and must be
equal. The 1,000-host benchmark no longer certifies unless its load faults grow with its hosts.

## Mistakes that need no check

These were settled by reading the code, not by a run.

| Mistake | Why it cannot pass |
|---|---|
| Claim results always say lost | A race without a winner is not proven: `claim-not-reported` |
| Claims bypass the proxy | No result waits for a held reply: `claim-not-observed` |
| The command daemonizes and exits | Its other processes are killed with it: `engine-not-started` |
| A child starts its own session or group | It is found by its parent or its environment marker |
| `takeoverTimeout` is too low | It is a lower bound, and a live owner is held for `recoveryDeadline`. It still lets shorter faults explain a repeat |
| `recoveryDeadline` is below the lease | The paused owner returns before any takeover: `recovery-not-observed`. Without takeover, `recovery-deadline-exceeded` applies |

## Not found

- An `ackTimeout` that is too low by more than `recoveryDeadline`, or too low in an engine that reports completion before the ack.
- A host that sends only some requests, such as its commits, around the proxy.
- Ids derived from the step in an `at-most-once` engine that never runs a gated step twice, unless they equal the `logicalId`.
