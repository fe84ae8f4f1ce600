# CORE-2: a pushing server's own services left no record

**Found** by reading (the lock service), by a test of the core (CORE-2), and by the simulator (calls without ids).

**Symptom.** A correct engine failed as `unjustified-repeat` when its lock service was paused, when its store was slow, or when a member was paused whose calls show no workflow id.

**Cause.** The judge took a host without a wait or a failed request for undisturbed. But no host waits for a server that pushes, and a lock service never sees a workflow's id.

**Fix.**

| Disturbance | Record | Judged as |
|---|---|---|
| A fault of a member of a service that sees no workflow, to which a serving member had connected | `MemberContacted` | A fault of a serving member. For that service's other members, a doubt |
| A member's request to another service names a workflow and waits | `BackendDelayed`, also while it lasts | Noise for every step |
| A fault of any member, if no link of the host showed the workflow | | A doubt |

Timing every request between services was rejected: those links are not framed, so a server's own long poll would put every repeat in doubt. The price is that a slow `COMMIT`, which names nothing, is seen only through the requests that wait behind it.
Waits between the members of one service are not recorded.

**Tests.** `MemberFaultTest` and `MemberMonitorTest`. `pushing-lock-service` fails 0.5.0, and now passes. The broken pushing variants still fail.

**Cost.** No experiment.
