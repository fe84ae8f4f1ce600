# A deposed coordinator could wait without a limit before it became a standby

**Found by** the audit, once, with no thread dump. Its log showed that the workers had ended, so the waits below were not its cause, and the closing of the HTTP client, which has a timeout since, remains the likely one.
It was not reproduced.

**Cause.** A reading of every wait between the end of an epoch and the next poll of the lease found two more. The judge ignores interrupts, and the scheduler waited for its workers. An interrupted
export waited for each stream's replicas.

**Fix.** A judgment has its own thread, which the worker leaves on an interrupt. An export interrupts its streams. The scheduler waits 10 s at most, since the epoch fences whatever remains.

**Test.** `SharedJudgeTest.shouldReturnOnInterruptButStayBusyUntilTheJudgmentEnds`.

**Cost.** None.
