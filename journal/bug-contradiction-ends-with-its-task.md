# A contradiction of the manifest ended with its lost task

**Found by** the list of known issues.

**How it showed.** A host recovered a step after `recoveryDeadline`, or an engine with `ownership: connection` took a step from a paused owner. The task was then lost, its scenarios ran again, and the run passed unless the contradiction recurred.

**Cause.** A long stall of the harness can cause both findings, so `Finality` never let them outlast their task, even if no stall was on record.

**Fix.** They are final as a repeat is: once the watermarks have passed the step's attempts. A task with a long stall still discards them. `ownership-is-connection` says that no scenario showed a takeover, so the repeated scenarios decide it.

**Test.** `MainTaskTest.shouldKeepAContradictionOfTheManifestOnceItIsFinal`. There is no variant. **Cost.** None.
