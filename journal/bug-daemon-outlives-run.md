# A daemon that overwrote its environment escaped (J56)

**Found by** reading the journal, and then shown by a developer: a service that ran `redis-server --daemonize yes` was still alive after `effectcert run` (CL4).

**Cause.** An orphan in a session of its own was recognized only by a variable in `/proc/PID/environ`, which Redis overwrites with its title.

**Fix.** A group's leader also gets a random value as its soft `RLIMIT_LOCKS`, which Linux does not enforce and every descendant inherits. An agent that is itself so marked uses `RLIMIT_RSS`,
so that its owner still finds the engine. A subreaper was rejected, because it would not show to which host an orphan belongs.

**Tests.** The daemon of `ProcessGroupTest` and of `SandboxTest.shouldPauseResumeAndKillADaemonizedProcess` now has no environment. **Cost:** one `exec` of `prlimit` for each start.
