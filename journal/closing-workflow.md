# A workflow after the quiet window

## Problem

A deployment that hangs is as silent as a correct one. Version 0.4.0 inferred that it could work from its traffic, from the shapes of its waits and from two kinds of probe ([history](bug-hung-store-quiet.md)).
That took 490 lines, left two known issues, and made an engine with long polls wait for a second window, which is 300 s in a certification.

## Design

After the idle window each deployment completes one workflow, and then stays quiet for `redeliveryHorizon`. The judge checks the window, the completion and that wait from the records.

| Question | Options | Choice |
|---|---|---|
| The steps of the main deployment's workflow | A range outside the plan, like the canaries; a pseudo-cell; spare workflows in the plan | The plan. A duplicate of the first workflow after a long idleness is a real defect, and only planned steps are judged. A cell's records belong to one agent, but the main deployment's step can run on any |
| Who starts it | The coordinator, once all agents are quiet; each agent | Each agent, since that needs no new call. If one agent's window has restarted, another's workflow can fall into it |
| A workflow that never completes | Wait for the drain deadline; give up after the progress timeout | Give up. The drain deadline stops every host, and then no cell can prove a lost effect |
| A stall after the window | Restart only the last wait; restart all | All, which needs no second rule in the judge. The drain deadline moves far enough for that |
| A cell whose clocks jumped | Wait for it; poll it until the seal | Poll it. The jump hangs correct Python hosts, which would add a progress timeout to each of their runs |
| The last wait in the timings | Harness time; quiet | Quiet, since the harness cannot shorten it. The idle window keeps its length |

The accrued quiet stands still while the workflows run, so the coordinator needs no further state.

## Results

`quick` of the reference engine with 8 cells on 3 shared cores took 7.7 s from the start of the quiet phase to judging, of which 5 s were the window and 2.5 s the horizon.

The frozen broker of `HungServiceTest` used to get no request, and only an empty connection found it. No workflow can, so the broker now takes part in each step. A hang that spares a whole workflow is a limit.

The first version planned 6 workflows for each group. The audit's `seal-` variants restart the window up to 40 times, so the number now follows from the drain deadline.

## Time in which a service hangs

The first version counted a hang as quiet, and assured only `redeliveryHorizon` of working time after it. That traded the window for time.

| Option | Why not |
|---|---|
| Restore the probes | 490 lines, a calibration, and two known issues |
| Tell long polls from hangs by the shapes that still wait after the closing workflow | A deadlocked server whose hosts only long-poll would look healthy, and a second hang would excuse the first |
| Restart the window after a wait | A correct engine with a slow periodic query would never be quiet |
| Always wait two windows | 300 s more for every engine |
| Make up for all waiting after the closing workflow, up to one window | Chosen. It needs no inference, since the completed workflow separates the two periods |

An engine with long polls pays a second window again, as in 0.4.0. The judge checks the waits of the idle window. It counts only records from before the completion, since a wait that is recorded
at the seal could otherwise demand more than the agent knew of. A service that freezes while no host waits for it is not noticed; 0.4.0 found that with an empty connection.
