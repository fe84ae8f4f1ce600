# The manual's simulator command failed, and its bounds were fitted (J11, J60, D22, D62)

**Found by** reading the manual, which said so.

**Cause.** Both failing seeds were errors of the oracle. It denied `stepTimeout` the 2% that the rules allow, and it did not count a long request before a step's start as noise, although that can be a late grant. The bounds on shares were
those of seeds 1 to 4,000, and the command ran only the one test without bounds.

**Fix.** The oracle knows both, and the simulated store now really ends some leases early. Both seeds were right before the generator changed. Each bound is a share measured on seeds 2,000,001 to 2,050,000, plus three standard errors, so
it holds on any range. The default count is 10,000, and the command runs the whole class.

| Bound | Before | Now, at the default count |
|---|---|---|
| Correct engines blocked under faults | 4% | 3.9% |
| Repeats without a violation or noise that do not pass | 1% | about 1.8% |
| Violations beside a fault that do not fail | 52% | 59% |
| Violations beside a fault that pass | 16% | 25% |

The last three are looser at the default count, where the sampling error is large. The old limits for violations did not hold on other seeds. A further test pins the default seeds' exact counts, so the margin hides no regression.

**What the new histories found.** In 62,000 seeds: two wrong failures ([a failed body's win](bug-win-of-failed-body.md), [a late completion write](bug-late-completion-write.md)), one [wrong excuse](bug-violations-beside-a-fault.md), and three errors of the oracle.
It had denied that a stop and the exit after it can end two executions, that an owner whose message was held may appear *T*/2 late, and that an abandoned step starts its successor's timer.

The manual's 100,000 seeds then found five more errors of the judge. Four reruns after completion had passed: three by the long limit for an owner whose message was held, which now applies only to a host's first execution of the step,
and one by an outbox whose delay was measured from a step timeout instead of the restart. A late grant to a long poll had failed, because its successor's body failed and left no effect.
A second pass over those seeds, with engines that claim steps ahead, found one more: a held renewal of an earlier step was ignored during a wait. It now leaves doubt.
