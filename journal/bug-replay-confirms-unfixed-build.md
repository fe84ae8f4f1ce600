# `replay` said "fixed" for an unchanged build (N8, L9)

**Found by** an independent test of verdicts (N8), and by reading (L9).

**How it showed.** `replay` exited 0 for the very build whose run had the finding: for a step that ran again 20 s after a restart, and for
`undeclared-takeover`. It could also print that it confirms no fix, and exit 0.

**Causes.**

1. The replay's quiet window was `redeliveryHorizon` plus the slack, whatever the run's `quietFloor`.
2. The replay's plan had no scenarios, so the checkers that run only on a scenario's steps never ran.
3. `ResultTable` dropped the rows that a replay cannot meet, and their findings with them.
4. The exit code was the verdict's, also when the fault had nothing to act on, or the unchanged build passed by timing.

**Fix.** The replay uses the run's window plus the span of the records that the experiment's findings cite. The run's window alone was rejected: a
run watches a cell during all later experiments, so `quick` sees a duplicate 6 s late although its window is 5 s. A replayed scenario is in the
replay's schedule. A cell's finding brings its row back. Exit code 0 needs an applied fault and, for a finding against the engine, another build digest.

**Test.** `ReplayTest.shouldReproduceTheFindingOfAnUnchangedBuild`, with both kinds.

**Cost.** A replay of a `certification` finding now waits 300 s or more, where it waited about 5 s. A short window first, and the long one only after a
pass, would be faster for a recurring violation, but would leave a signed `pass` of the short attempt in the output. `replay` now always judges the run's cells, which takes seconds.

**Left.** A defect that depends on timing can still pass one replay of a changed build that does not fix it (J48).
