# EXCUSE-4: a repeat half a lease after a member's pause is undetermined

**Found by** a model of a public bug report.

**Symptom.** The leading member is paused, and the step runs again 1.0 s later, under a `takeoverTimeout` of 1.5 s. The outcome is `blocked`.

**Not changed.** A lease for the whole host could have ended by then, so this history alone proves nothing. The engine is that of [STAGE-12](bug-returning-leader.md), whose experiment is meant to fail it.
