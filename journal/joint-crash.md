# Scenarios with more than one crash

Scenarios have since [become experiments](one-mechanism.md), which replaced this design.

## Problem

A model that had read only the docs wrote an engine in Node.js with six defects of its own choice. Five got `pass` under `quick`, and no
seed or profile staged what they need: the services crashed only before a commit, no step had two faults, no branched
workflow had any, and nothing touched a completed workflow after the services restarted.

| Defect | Scenario added for it | Outcome now (seed 1) |
|---|---|---|
| Committed deliveries are kept only in memory | Successor crash, first half | `fail`, `single-effect` |
| A takeover moves the committed delivery out of the store | Successor crash, second half | `fail`, `single-effect` |
| Replay of a repeated start resets the workflow | Resubmission after restart | `fail`, `single-effect` |
| Recovery restores only a prefix of the finished steps | Branch crash | `fail`, `single-effect` |
| Recovery skips every step below the highest finished one | Branch crash | `fail`, `no-lost-effect` |

## Options

A successor or a branch can run on any host, so its crash cannot be confined to a pair.

| Option | Added time in `quick` | Drawback |
|---|---|---|
| More scenarios in each pair's sequence | About 4 s, estimated | A crash can kill another pair's owner, and remove that scenario's coverage |
| A stage of their own, and then the service crash | About 6 s, estimated | Exceeds the target of 30 s |
| All around the one service crash (chosen) | 3 s | Once per host group, not per round. A defect that a service restart repairs can be hidden |

The phase went from 1.1 s to 4.2 s at 8 hosts and 4.6 s at 200, and `quick` from 25.2 s to 28.2 s (one run each, on a shared
machine). With 200 hosts on three agents, all 49 of the phase's faults landed.

## Details that matter

- The successor's breakpoint is armed before the owner crashes, and ignores the owner. An engine that locks on a
  connection takes over at once, and an owner's retry can arrive after its crash.
- The `parallel-branches` requirement took the step after a gated branch as its sibling. For the second branch that is the
  join, so the requirement now counts only its own scenario.
