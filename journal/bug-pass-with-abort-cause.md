# A pass was reported as aborted

**Found by** the independent tests of 0.4.0, as a lead.

**How it showed.** The coordinator ended between the agent's seal and storing it, and the agent restarted. The run passed with the `abortCause` "is not assigned to this agent", although an aborted run never passes (P3).

**Cause.** The successor could not learn of the seal, and aborted the run. It then recovered streams that their writer had closed after a full quiet window, so the verdict was right and the cause was not.

**Fix.** A pass has no `abortCause`. Turning it into `runner_blocked` would discard complete evidence.

**Test.** `LabAgentFaultTest.shouldReportNoAbortIfTheAgentIsLostAfterItsSeal`, which commits the seal in the dead coordinator's stead.

**Cost.** Another outcome still names such a late failure.
