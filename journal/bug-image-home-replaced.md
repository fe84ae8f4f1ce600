# An image's `HOME` was replaced

**Found by** an independent test of images. A package that `pip install --user` had put under the image's `HOME` was not found, against BU5.

**Cause.** The sandbox set `HOME`, `TMPDIR`, `USER` and `LOGNAME` after the image's `Env`. **Fix:** they are defaults now.

**Test.** `SandboxImageTest.shouldHonorTheHomeOfTheImage`. **Cost:** such a `HOME` is read-only, so an engine that writes there sets `HOME: /tmp` in its manifest.
