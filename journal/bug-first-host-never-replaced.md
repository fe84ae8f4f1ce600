# An engine that never replaces host 0 passes

**Found by** a review, and shown in one run of a modified Python example under `quick`, without a control. Its successors on the other hosts repeat a committed first step.

**Cause.** `TakeoverAttempts` changes the owner only for scenarios at the first gate. They meet the recovery requirements, while the others see no takeover.

**Open.** A change of owner at every step point, and only with `peer-links`, passed its unit tests but was not run on a real engine, and is not included. There is no test.
