# DOC-57: db-scheduler's quiet stage ran 144 to 195 s over

**Found** in measurements of db-scheduler, in every run.

**Symptom.** The stage `quiet` outlasted its window on an idle machine. Two experiments took 162 and 143 s.

**Causes.** They are unrelated.

- The two experiments are the crashes at step 997 of the workflow of 1,000 steps. The adapter polls every 250 ms, so a step takes 0.16 s. A filtered run gave 166 and 162 s. That is the engine's own time, so they now start first.
- The stage `quiet` began once the queue was empty, and the cells then repeated their erased faults in series. A crash of the services in a schedule takes 33 to 42 s.
  A filtered run showed that for 27 s. That four or five of them on one cell made up the 144 to 195 s is inferred, since those runs left no evidence.

**Fix.** Restagings are [items of the queue](reruns-in-the-queue.md), so they are spread over the cells and counted.

**Tests.** `TaskSchedulerTest.shouldSpreadRestagingsOverAllCellsAfterTheOtherItems`, `BatchCoverageTest.shouldCountARestagingAsOpenWorkAndACorrectionAsARetry`.

**Cost.** None. The commands that took longer than their verdicts state were not examined; [where-the-time-goes.md](where-the-time-goes.md) attributes that to the deletion of the cells' data.
