# FAIL-6: a sleep never ended after a jump of the monotonic clocks

**Found** by a held-back correct engine in Python, whose host calls `time.sleep` between an effect and its completion write.

**Symptom.** It failed as `unjustified-repeat`, in the closing workflow of the cell of `jump-all-clocks`.

**Cause.** libfaketime gives a faked monotonic clock the wall clock's value. Python computes an absolute deadline from it, which the kernel takes for one
decades ahead. The step hung, its renewals hung too, and a successor correctly ran it again. No record shows such a hang.

| Option | Result |
|---|---|
| Keep the library's wrapper of `clock_nanosleep` | It breaks the sleep before the jump instead (clock-faults.md), and `Event.wait` hangs in either case |
| Restart every process before the closing workflow | That workflow would no longer show whether the cell had hung during its quiet window, which is its only purpose |
| No closing workflow | The jump could never count as covered |
| Judge no step of that one workflow | Chosen. The tested workflow is complete before the jump, so a hang cannot repeat it, and it is judged as before. So is the closing workflow after a jump of the wall clocks |

**Tests.** `ClosingTest.shouldIgnoreOnlyARepeatOfTheClosingWorkflowOnFakedMonotonicClocks`. The variant `monotonic-rescuer` still fails.

**Cost.** None.
