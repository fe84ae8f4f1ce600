# A file that was open but deleted escaped `dataMib` (D45)

**Found by** reading an earlier manual. A build that writes to an unlinked temporary file, or to a log that it has rotated away, could fill the agent's
disk, which ends every team's runs there.

**Cause.** The limit was measured by walking the directories.

**Fix.** The measurement adds the allocated blocks of each deleted file that a process of the sandbox has open, once for each file. Memory files are left out, because a
mapped one already counts as memory. A deleted file that is only mapped is still not counted.

**Test.** A case of `SandboxTest.shouldReportTheExceededLimit`. **Cost:** one `readlink` a second for each descriptor.
