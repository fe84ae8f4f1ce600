# BLOCK-2: dispatches ended while step 0 was incomplete

**Found by** an independent test of the clients, with adapters for Bull 4 and Agenda, and `dispatch-stops-early.py`.

**Symptom.** A queue that enqueues step 1 from the body of step 0 was `blocked` as `workflow-unfinished`.

**Cause.** The contract promises dispatches for as long as step 0 is incomplete. The harness took the start of step 1 for its completion.

**Fix.** The interpreter and the main deployment also dispatch while step 0 has no effect, and when the last step has had its effect but the status is not complete. In between, the later steps must still recover by themselves.

**Test.** `InterpreterTest.shouldDispatchAgainWhileStepZeroMayBeIncomplete`, and the script.

**Cost.** None.
