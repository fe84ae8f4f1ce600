# Blocked runs that stay blocked (J12, J33, N20)

**Found by** reading the journal, and by an independent test (N20). Nothing was changed for these, since each would need an excuse or a failure without evidence.

**One undetermined repeat blocks a run (J12).** Discarding it would pass a defect that fires once. Of 1,621 simulated correct histories with a repeat and no noise, 10 were blocked. Three were read, and each had an outbox that no
record showed. The simulator has no cells, where a real run shows one.

**A host's lease ends just after a partition (J33).** The records are: a hold of *T* ends, a step becomes claimable, and two executions begin at once. A correct engine leaves them when the first host's lease is found expired just after its
claim. So does a racy claim, or a tick that a re-election doubled, and both were seen. The proxy cannot tell which request renewed a lease, so `blocked` is the only answer that is wrong for neither.

**A host claims before it registers (N20).** The engine was rebuilt three ways and run under `quick`.

| Unregistered | Result |
|---|---|
| Every host, for 0.5 s | `fail` on 2 seeds |
| A restarted host, for 0.5 s | `pass`; no repeat showed the defect |
| A restarted host, for 2 s | `fail`, with 2 unjustified and 3 undetermined repeats |

The three were early takeovers from a partitioned owner, which may have released its step. A run that meets only those is blocked, which is probably what was seen.
