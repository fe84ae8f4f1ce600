# An upload with an XZ entry got no response (N16)

**Found by** an independent review of the lab.

**Cause.** Commons Compress accepts XZ and Zstandard entries, and then needs optional libraries. The `NoClassDefFoundError` was no `Exception`, so `HttpCall` never answered.

**Fix.** An entry whose method is not stored, Deflate, Deflate64 or bzip2 is refused with 422 and the method's name. `HttpCall` answers any `Error` with 500.
Adding the libraries was rejected: one is native code, and either decoder's memory is set by the untrusted header.

**Test.** `ArchiveExtractorTest.shouldNameAnUnsupportedZipMethod`. **Cost:** the Shrink and Implode methods of PKZIP 1 are refused too.
