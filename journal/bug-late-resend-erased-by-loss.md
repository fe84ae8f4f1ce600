# A late resend vanished with its task (E2)

**Found by** an independent test of the [watermarks](watermarks.md), before their release. A host resent an effect after 20 s, with a `redeliveryHorizon` of 6 s. The agent then restarted, and the run passed.

**Cause.** Only violations, repeats and a few findings on the integration outlived their task. The horizon sizes the quiet window, so the pass rested on a declaration that the evidence refuted.

**Fix.** A final `horizon-exceeded` counts from any task. So does an altered payload, at once, and a reused execution id that is not final is undecided, since it hides a repeat.

**Test.** `MainTaskTest.shouldKeepALateResendOnceItIsFinal`. **Cost:** none.
