# The built-in Redis never became ready with a password

**Found by** a review of the built-in services. With `arguments: [--requirepass, secret]`, the run ended at `startTimeout`.

**Cause.** The readiness check sent `DBSIZE` without a password, and accepted only a number.

**Fix.** It authenticates with the value of `--requirepass`. If an ACL or an included file denies the command, the refusal counts as ready, so hosts may then briefly see `LOADING`.
An ACL user for the harness was rejected, because Redis refuses one beside `aclfile`. `--daemonize yes`, as in Debian's `redis.conf`, is now overridden.

**Test.** `SupervisorTest.shouldFindARedisWithAPasswordReady`. **Cost:** none.
