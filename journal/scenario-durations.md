# When a scenario ends

Scenarios have since [become experiments](one-mechanism.md), which replaced this design.

## Problem

A fault must last until its interleaving has happened, and every second after that is harness time. The reference engine
takes over after 1.5 s but declares a `recoveryDeadline` of 10 s.

## Decision

A fault that costs the owner its lease ends when the rival reports the workflow complete. A successor's effect is not a
usable signal: after an anchor at the effect, a successor may only complete or abandon the step, and it may run on another
agent. In one quick run (seed 1) crashes and pauses lasted 1.6 to 2.0 s, restart included.

A correct displaced owner does nothing visible when it returns, so there is no event to wait for. It gets a fixed settle
time, 250 ms for the reference engine, before the next scenario may crash it. The value was chosen, not measured.

## Wrong guesses

**A partition of replies ends the lease.** It need not: the reference engine's heartbeats overlap, so they keep reaching
the store. That scenario always used the whole 10 s, and it set the length of the phase. It now lasts the overrun time.
The scenario phase at 200 hosts went from 15.4 s to 9.9 s (one run each, on a shared machine). The cost is that an engine
whose takeover is slower than the overrun time shows none in this scenario; three other partition scenarios still force one.

**A healthy host can answer for a workflow.** In the first run with two agents, one host got no more replies from the
store after the service restart, but passed its health checks. Status polls kept going to it, 16 workflows were never
seen complete, and the run was `blocked` with all 4,000 effects delivered. A failed request now moves the workflow to the
next host.
