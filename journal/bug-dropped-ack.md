# No experiment applied an effect and closed the connection at once (J2)

**Found by** the second blind trial.

**Symptom.** `connection-reset-rerun` runs a step's body again after a closed connection. Its defect never fired.

**Cause.** The receiver closed a connection only without applying the effect, or after the sender had given up. An earlier close would have been recorded as a short withheld ack, which excuses nothing.

**Fix.** The action `drop-ack` runs at every effect. The gateway records the outcome `dropped`, which the judge takes for a closed attempt. The sender cannot tell it from a refusal, so it also permits a reported abandonment.

**Options that failed.** The existing outcome `connection-closed` also follows a crash of the sender, so one of those cannot permit an abandonment.

**Tests.** `GatewayAckTest.shouldKeepTheEffectOfADroppedAck` and `ActionsTest.shouldDropOnlyTheFirstAckAndThenAskForTheStatus`. The variant `rerun-after-close` fails, and the same code passes as `effectively-once-rerun-after-close`.
Under `thorough` with a filter, and with `takeoverTimeout: 1500ms` added to the two `at-most-once` manifests, `connection-reset-rerun` failed, and `correct-at-most-once`, `correct-body-retry` and `base-outbox` passed. That is no longer blind.

**Cost.** One more experiment at each effect. Bundles have a new action and a new outcome, which 0.3.0 cannot read.
