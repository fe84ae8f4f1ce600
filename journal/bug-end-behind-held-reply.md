# The end of a connection behind a held reply excused a repeat

**Found by** an independent tester. A broken drain failed with keep-alive connections, and passed once its requests carried `Connection: close`.

**Cause.** The server's end of file followed the held reply, and `MessageHeld.connectionClosed` took it for a broken connection. The host still received the whole reply.

**Fix.** `Connection.isUsable` ignores the server's end of file behind its own held message. A reset, a fatal error and the client's close still count, and `ConnectionClosed` covers a session that ends.

**Test.** `InterceptionTest.shouldNotTakeTheEndBehindAHeldReplyForABrokenConnection`. **Cost:** none.
