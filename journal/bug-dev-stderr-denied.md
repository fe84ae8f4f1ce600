# A sandboxed engine could not open `/dev/stderr`

**Found by** an independent test of the sandbox. Under a root agent, a correct engine whose start script wrote to `/dev/stderr` was `blocked` as `engine-not-started`.

**Cause.** The name leads to the output pipe, which belongs to root with mode 0600, and the engine runs as another user.

**Fix.** The pipe is given to the run's user before the process enters the sandbox.

**Test.** `SandboxTest.shouldLetAProcessOpenItsOutputByName`, when run as root. **Cost:** two more short programs for each start under a root agent.
