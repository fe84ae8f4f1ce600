# The audit of tasks

**Problem.** A run became a set of tasks, and the audit still read one set of streams, one quiet window and dropped agents. It also allowed `runner_blocked` after any fault of a run's agent,
and accepted a seal right after the attempt of a closing workflow.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| Which agent ran a task? No bundle says | The status's `hostsByAgent`; the host's data directory; the ancestors of the process that connects to the recorder | The ancestors. The status covers only the current main task, and both others are the product's own word |
| What shows that only unsealed tasks are repeated? | Count all attempts at an item; count the sealed tasks in which it landed | The latter, with a cause for each lost task. A cell repeats experiments itself, so attempts prove nothing |
| Faults of agents and coordinators | One round; two | Two. A takeover restarts `outageTimeout`, so no task would be revoked, and alone a coordinator's fault must lose no task at all |
| Every stage for both engines | 13 pairs of runs; 7 pairs, with the seed's parity swapping the targets | 7 pairs, which take 15 minutes |

**Wrong guesses.** The first checks let no sealed cell be repeated unless a stall overlapped the experiment. The manual also allows it after a stall in the quiet window, and a pause of 18 s there showed that.
And a lab that did not finish two small runs on 4 cores looked like overload. It was the first finding below.

## Findings

| Finding | How it showed | After the fix |
|---|---|---|
| With TLS, each call to the witness built key stores with PBKDF2 | The coordinator used 1.5 to 2.2 cores, fences timed out, and healthy agents lost over 30 cells | 0.4 cores, and no such loss |
| An agent that restarted got no backoff | Restarted whenever it had the main task, it cost six attempts in 23 s, while another agent was idle: `runner_blocked` | The task moved after one restart |
| An idle task did not notice that it was cut off from the witness | The outage used up the drain deadline, and a correct engine's hosts were killed in 8 cells. Their work was repeated | Not audited again |
| A stall of the agent's disk did not discard an attempt | 7 experiments counted as landed, against the manual | Not audited again |

## Runs

All had seed 502, and shared a machine whose load average was 35 to 140. Every outcome was the expected one, and no acknowledged attempt was missing. The only violations were the last two findings.

| Rounds | Runs | Sealed tasks | Lost tasks | Acknowledged attempts, and those of lost tasks | Faults |
|---|---|---|---|---|---|
| `agents` | 14 | 345 | 38 | 37,245 and 4,247 | 28 |
| `coordinators`, stopped in its fourth pair | 6 | 88 | 0 | 13,776 and 0 | 13, with those of the fourth pair |
| `variants`, `cells`, `outages`, `restart`, `rollback` | 30 | 760 | 94 | 135,031 and 9,508 | 160 |
| `resumption` | 2 | | | | 9 interruptions |

Not run: a second seed, `slow-disk`, `cancellations` and `upgrade`, and any mutant through its round. One build with five of the six new or rewritten mutants compiled, and on a local run of it the checks of the quiet window fired.
