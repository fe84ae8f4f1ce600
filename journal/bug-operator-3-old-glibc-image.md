# OPERATOR-3: no clock skew was staged in an image with an older glibc

**Found** by an independent test of the operator's tools.

**Symptom.** An engine whose leases use its hosts' clocks passed without `clockSkewTolerance` if its image had glibc 2.28. The certificate listed the skews as not covered.

**Cause.** The agent preloads its own libfaketime, which requires the symbol versions `GLIBC_2.32` and `GLIBC_2.34`. Those only mark functions that moved into libc from libpthread, libdl and librt.

**Fix.** The run's copy of the library accepts any version of those functions, and the three old libraries are preloaded with it.

| Option | Why not |
|---|---|
| The image's own libfaketime | Few images have one, so the default would stay wrong |
| Mount the agent's glibc into the image | The engine would no longer run on the libraries that it ships |
| Block a run whose hosts cannot be skewed | It would block every host that is written in Go |

An image with musl still gets no skew. Nor does an old one, if the agent's library needs a function that is really new.

**Test.** `ProcessClocksTest.shouldRequireNoGlibcThatHasMergedItsLibraries`.

**Cost.** None.
