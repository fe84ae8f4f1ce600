# Ownership by connection

## Problem

An advisory lock survives a pause. The harness required a takeover from a paused owner, so such an engine was always `blocked`, after 75 s of
`quick` scenarios that waited for it.

## Options

| Option | Why not |
|---|---|
| Omit `takeoverTimeout` | That declares no takeover at all, and the one after a crash contradicts it |
| Infer the kind from the run | The schedule must follow from the manifest, and a broken lease that never expires would pass |
| Leave out pauses | A lease declared as a connection would then skip the test of its fence |
| Reuse `lost-reply` as the displacement | It resets only connections that carry a reply, and a lock's connection is idle |

Chosen: the manifest declares the kind, a `reset` fault displaces the owner, and the pauses stay. The pause at the gate lasts
`recoveryDeadline`, so each wrong declaration has its own finding. `pause-recovery` is `met` and not `inapplicable`, since the pauses
must still land and their workflows complete. `takeoverTimeout` defaults to `ackTimeout`, because every hold is measured in it.

## Results

| Engine, `quick` | Declares | Outcome | Scenarios, s |
|---|---|---|---|
| A Python engine with session locks | `lease` | `blocked`, 6 of 6; `ownership-is-connection` | 75 |
| | `connection` | `pass`, 7 of 7 | 14 |
| A Python engine with leases | `connection` | `blocked`, 1 run; `ownership-is-lease` | 26 |
| `reference:session-lock`, under noise | `connection` | `pass`, 9 of 9 | 18, against 14 with a lease |
| `reference:session-lock-idle-timeout`, under noise | `connection` | `fail`, 9 of 9 | 18 |

A node-postgres engine on PostgreSQL's session advisory locks, one `quick` run each:

| Behavior | Outcome |
|---|---|
| Correct | `pass` |
| Correct; `pg_terminate_backend` ends a slow step's session | `pass` |
| Unlocks during a slow step | `fail` |
| The same, with `idle_session_timeout` on its other connections | `fail` |

No engine on a real broker was run.
