# The audit's round `repeats`

**Problem.** The audit was clean while ERASE-1 to ERASE-8 existed. Its broken engines repeat in every task, so a violation that was erased with its task came back in the next one.

**Design.** The engine must repeat once in a whole submission, and its deployments share nothing. So the audit grants the repeat: it listens on a Unix socket, and answers only the first host that connects.
That also places the repeat exactly, and names the agent to disturb. The host repeats a step of a workflow that only it has owned and that was reported complete, so no loss can permit it.

The product of 9 disturbances, 2 orders and 5 stages is 90 runs. One seed runs 18, and five consecutive seeds run all.

**A wrong expectation.** The first run, on seed 502 and 4 cores, had one violation: `runner_blocked` for a repeat just after a partition from the witnesses had healed. The agent was healthy by then, but its records show that it was still
waiting for a majority, and its task had been revoked. The check now counts 3 s after a fault as disturbed, as it did 3 s before one. Such a run still may not pass, and a new check demands that the rerun's certificate names it.

**Before the fixes.** With the judge of 0.5.0 under the new format version, the round had violations after its second pair, and was stopped: both cancelled runs were `runner_blocked` despite an acknowledged repeat.
Its first pair showed nothing, because the schedule waited for both runs to reach the stage, and the first had ended by then. It now waits only for the first.
