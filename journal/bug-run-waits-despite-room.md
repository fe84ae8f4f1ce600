# A run waited although an agent had room (QUEUE-3)

**Found by** a tester of 0.5.0.

**Symptom.** After the loss of one of its two agents, a run never started again on the other, idle one.

**Cause.** The admission's count of agents became the minimum of every main task. It was lowered only to the lab's count of agents, those with `maxHosts: 0` included.

**Fix.** A lab's run has the minimum 1. For a local run, only agents that take hosts count.

**Test.** `AdmissionTest.shouldRepeatAMainTaskOnFewerAgents`.

**Cost.** None.
