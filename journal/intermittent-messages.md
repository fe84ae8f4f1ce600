# A message that the traces had by chance

## Problem

A message in all three traces is required. One that half of all workflows send is in all three one time in eight, and one of its many experiments then misses it six times, which blocked a correct engine.

## Options

| Option | Why not |
|---|---|
| More traces, or more attempts | Another threshold. It only makes the case rarer, and costs every run |
| Waive any message that does not come | A defect in the matching of points would silently remove coverage |
| **Take the missed attempts for further traces** | Chosen |

An attempt that completes its workflow without reaching its first point had no fault. So it refutes that every workflow sends the message, which is why the experiment was required. It becomes optional,
and the certificate counts it among those that did not land. Another experiment must have reached the same point, which shows that the harness recognizes it. A replay has no other, so it stays `blocked`.

This was tested on scripted histories only. No engine with such a message was run.
