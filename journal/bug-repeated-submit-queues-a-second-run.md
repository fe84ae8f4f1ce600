# OPERATOR-2: a repeated `submit --output` queued a second run

**Found by** an independent test of the operator's tools, during the development of 0.6.0.

**How it showed.** The manual says to repeat an interrupted `submit` with the same `--output`. That queued another run with another seed, while the first went on.

**Cause.** Each process drew its own idempotency key.

**Fix.** The directory's marker file keeps a nonce until the run has ended, and the key is the digest of that nonce and the request. A stored key would have given 409 after any change of the build.

**Test.** `PendingSubmissionTest`. **Cost.** One fsync.
