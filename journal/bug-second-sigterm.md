# A worker got a second SIGTERM after its parent had forwarded the first (J43)

**Found by** a review of the journal (process-groups.md).

**Symptom.** Under a parent that forwards the signal and exits, the engine logged it twice. Many engines then quit at once, so their drain is not tested.

**Cause.** After a handler's exit, the next handlers get the signal, and a handled signal leaves no trace in /proc.

**Fix.** The handlers below a signalled process are stopped until the signal is pending for them, their parent exits, or 50 ms pass. One that has it pending gets no second.

**Options that failed.** This option was rejected before, because it needs a guess of how soon a parent forwards. A wrong guess now gives the old behaviour, so the guess costs nothing but the pause.
Sending no signal after a parent's exit would leave the engine of a parent that does not forward without one.

**Test.** `TerminationTest.shouldSendNoSecondSignalAfterAParentHasForwardedTheFirstAndExited`. It uses a long timeout, so that it does not depend on the machine's speed. There is no variant, for the same reason.

**Cost.** Workers with a handler below another handler pause at a graceful stop, normally for up to 50 ms, which is not recorded. A parent that forwards later and does not wait still causes a second signal.
