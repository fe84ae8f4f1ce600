# Commands exited 0 when their output could not be written (L9)

**Found by** reading `status --json`. Every command but `export` had it: `plan >/dev/full` exited 0.

**Cause.** `System.out` records a write error and does not throw.

**Fix.** `Main` checks the stream after every command, and turns exit code 0 into 3. Other codes stay, so a `fail` is still reported as one.

**Test.** `MainTest.shouldExit3WhenStandardOutputIsFull`. **Cost:** a command whose reader closes the pipe early exits 3.
