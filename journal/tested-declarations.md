# Testing the declarations

## Problem

Three properties of an engine leave the same records as a defect: a lease on the hosts' clocks, a session that times out, and a claim before a step is due.
The manifest now declares each. A declaration that nothing tests would be a free excuse.

## Clock skew

The skew is exactly `clockSkewTolerance`. If that is omitted, it is at least `recoveryDeadline`, because `takeoverTimeout` is only a lower bound of the lease.

| Finding, by reading | Change |
|---|---|
| Only the owner's clock was skewed. A lease that the store dates and a rival reads needs the rival ahead | A third action |
| With `stepTimeout` no step was held under a skew, so a lease on the hosts' clocks was untested | A hold of a quarter of `stepTimeout` |
| The earlier design halved the skew for the step back. But the step back only delays a timer by what the skew had added to the timestamps | The whole tolerance is used |

The variants need only the owner's clock behind. No variant needs the rival's ahead.

## Session timeout

It joins the timeouts that holds outlast or stay far below, and a hold then awaits a successor as under a lease.

| Confirmation | Result |
|---|---|
| A takeover in a pause | Not enough: a driver that times out its own request never does so while it is paused, so that engine could neither declare nor omit the setting |
| Any rerun in a pause or partition | Too much: an ack timeout would confirm it |
| A pause, or held requests to the services, in which the owner loses a connection and its step | Chosen |

## Claims ahead

A claim has no record. Its one visible consequence is that nobody else can start the step until it expires.

| Option | Why not |
|---|---|
| Use the crashes at the messages of a wait | One at the previous step's completion write delays every engine by a lease |
| Crash the last executor | In a shared queue another host has the claim in two of three runs |
| Crash all hosts | Their start takes as long as a lease |
| Compare the delay with a fixed time | A slow poll confirms it |
| Crash at the existing point in the wait | The lease then ends only 0.7 s after the due time in the reference engine, against polls 0.4 s apart |

So the other hosts are paused, the last one is lost a settle time before the step is due, and the median of three runs is compared with that of three controls.
These options were compared by reasoning; only the chosen one was run, and only with timers.

## What went wrong

- The control never landed: its proof was the gate's opening, which has no record if the gate opens at once.
- `claims-ahead-denied` passed. The first guess was that the point in a long timer coincided with the judge's allowance for an early timer. It did, so the timer is now one stall threshold longer, but the variant still passed.
  The cause was in the judge: it let a paused host claim the step at its due time, and so lose it one lease later. The scripted tests had the successor begin before that.

## Results

One run of each, seed 1, on 4 shared cores. The expectations are model-labelled.

| Setting | True | False | Omitted |
|---|---|---|---|
| `clockSkewTolerance` | `pass` | `fail` | `blocked` |
| `sessionTimeout` | `pass` | `blocked` | `blocked` |
| `claimsAhead` | `pass` | `blocked` if wrongly true, `fail` if wrongly false | `blocked` |
