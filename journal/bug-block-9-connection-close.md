# BLOCK-9: an injected 503 announced a close that never came

**Found** by a design review.

**Symptom.** A client that sent `Connection: close`, and read until the end of the connection, hung after an injected 503.

**Cause.** The server never saw that request, so nobody closed the connection.

**Fix.** The proxy sends the end of file, and drops any later request. It also injects nothing after a real response that announced a close.

**Test.** `RejectionTest.shouldEndTheConnectionAfterAResponseThatSaysSo`.

**Cost.** None.
