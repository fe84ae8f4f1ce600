# A local run tested the checkout's files in place of the image's

**Found by** an independent test of images. With a checkout in `/app` and an image with `WORKDIR /app`, `run` passed a broken image, because it ran the
checkout's correct, unlisted file. From a directory of another name, the same `buildDigest` failed.

**Cause.** The build was mounted in the image at its path on the machine, over whatever the image had there.

**Fix.** The build is always at `/.build`. Moving it only on a collision was rejected, because a local run and a lab would then differ.

**Test.** `SandboxImageTest.shouldNotHideTheImageBehindABuildAtTheSamePath`. **Cost:** a command in an image cannot name the build by its path on the machine, which never worked in a lab.
