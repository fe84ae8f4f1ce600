# Two broken engines passed `quick` (L15, L16)

**Found by** an independent test with engines of its own. Both were rebuilt and run under `quick`. The judge was right in both, and nothing was changed. Labels are model-labelled.

**A successor reads only 33 steps of a history.** On seed 1, a partition hit a long workflow. Its last 47 steps had been sent within one lease before it, and were explained: a correct engine that writes its checkpoints
behind by less than a lease reruns the same steps. The older ones were settled, so the run failed. On seed 2 it passed. `quick` exposes this defect only if a load fault hits a workflow that has been past the
limit for a lease. `thorough` stages that.

**pg-boss 12.34.0 lets a displaced owner fail its successor's job.** It passed with 34 repeats, and the defect never fired: the only step with three executions is that of `successor-crash`, with two exits, as
in 12.35.0. It needs a displaced owner that ends while its successor still runs, which `thorough` stages and [fails](release-pairs.md).
