# Leads about the verdict that needed no change

Labels are model-labelled.

| Lead | Examination | State |
|---|---|---|
| J36: a host lease declared at its full length fails | A Python engine with a 2 s host lease, renewed every 0.5 s and declared as 2 s, is `blocked` in `quick`. Only a takeover less than *T*/2 into a hold fails, and a premature takeover leaves the same records | Refuted for a renewal interval of up to *T*/2 |
| J38: the honest outbox is blocked | `reference:effectively-once-local-outbox` passes `quick` on 3 cores. The original seed is unknown | Not reproduced in one run |
| J34: a late resend blocked the reference engine once | The evidence is lost. `ResendAnalysis` now discounts faults, stalls, slow acks and service waits of both senders, which covers the suspected slow store. No full-size run was made for this | Cannot be reproduced |
| J41: a slow network is one long stall | Probes are sequential, so round trips of half the stall threshold leave a whole threshold unobserved. The result is `runner_blocked`, which is right if the lab cannot rule out its own delay. So is that of an exhausted descriptor budget | No wrong verdict, by reading |
| J47: the likely cause can be wrong | It is presented as a guess, and no outcome depends on it. No further sample was scored | No wrong verdict |
| D15: up to 5% of synthetic duplicates may pass | Noise passes none, so each one that passes coincides with a proven loss of its execution. After `takeoverTimeout` that is the permitted repeat itself, so that kind has no limit | The same as [violations beside a fault](bug-violations-beside-a-fault.md) |
| D31: unframed waits excuse nothing | A one-way heartbeat and a request to a slow store are the same bytes under TLS. Counting the wait would pass an engine that takes a step from a healthy owner | Inherent |
| D33: an invalid request or a stopped cell denies a pass | The request can be an effect that cannot be attributed, and the cell has no quiet window | Required by P3 and P5 |
