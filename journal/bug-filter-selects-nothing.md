# A filter that selected nothing passed (L7)

**Found by** a review of the code.

**Symptom.** A profile whose `experiments.filter` matched no experiment passed with "25 of 25 required experiments landed".

**Cause.** The scenarios run under any filter, so the check that something was planned could not fire.

**Fix.** The judge gives `experiment-not-landed`, and quotes the filter. It cannot be refused at the start, because the descriptions come from the traces.

**Test.** `ExperimentJudgeTest.shouldNotPassIfTheFilterSelectsNoExperiment`.

**Cost.** None. Such a run never certified.
