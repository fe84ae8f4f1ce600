# A failed write of a transfer was blamed on its sender

**Found by** an independent test of the operator's tools.

**How it showed.** With the coordinator's disk full, a valid upload got 422, and a run's `problem` called three intact witness copies corrupt.

**Cause.** Vert.x's `Pipe` succeeds once the source has ended and the file is closed, even if a write in progress fails. Uploads and downloads share `HttpCall.writeStream`.

**Fix.** It compares the file's length with the bytes that it was given, and throws an `IOException`, which the API answers with 503.

**Test.** `WriteStreamTest`; the tester's script passes. **Cost:** one `stat` for each transfer.
