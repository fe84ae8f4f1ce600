# An intercepted HTTP/2 connection could lose its HPACK state

**Found by** a review of the proxy (L13), and reproduced with Netty's encoder and decoder.

**Cause.** A cell's proxy re-encodes each header block without the table. It forwarded a PUSH_PROMISE unchanged and did not decode it, so both its own table and the receiver's were wrong. Beyond 16,384 open streams it fell back
to raw bytes, which refer to a table that the receiver never built.

**Fix.** Promises are re-encoded too. Beyond the limit the proxy keeps re-encoding, and only stops tracking further streams. A block that cannot be decoded still ends the framing, as it would end the connection.

**Test.** `Http2HeaderTableTest`. **Cost:** none.
