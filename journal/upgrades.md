# Rolling upgrades

## Problem

`renamed-lease-key` (B17) is correct alone, and so is its previous release, but each is blind to the other's leases. A manifest names one build, so it passed.

## Options

| Question | Option | Result |
|---|---|---|
| Where do old hosts run? | Restart the hosts of an ordinary cell as the old build | Needs no scheduler change, but is a rollback onto data that the new build wrote, which nobody promised. It could fail a correct release |
| | The same, with empty data directories | Loses all state of an engine without services |
| | **A new cell for each experiment** | Chosen. There are 8, and each cell stays mixed through its quiet window |
| Whose services? | The old build's | A schema that a service's `arguments` create would lack what the new hosts need |
| | **The new build's** | Chosen. It is the order of a real deployment: migrate, then replace the hosts. Hosts that migrate at start-up still meet the old schema |
| How does an agent find the old build? | A second path in the assignment | Touches every layer between the coordinator and the launcher |
| | **A path relative to the new build, in the run's description** | Chosen. A lab installs the old build in a subdirectory, so the sandbox shows it. The path is not published |
| How does the new build come to own a step? | Dispatch the step to it | Covers only step 0, and not the production claim |
| | **Pause the old hosts until the gate** | Chosen. The pause is far shorter than a lease, so it excuses nothing |

An upgrade is a graceful stop to the judge, which so needed no rule. One manifest judges both builds, so a previous build whose guarantee or deadlines that manifest would misjudge is refused.
Images are refused, since a local sandbox has only one build's directory.

## Results

Upgraded from its previous release, `renamed-lease-key` fails in 4 of the 8 experiments: those with a slow step beside a rival of the other release, in both directions. Its base passes all 8.

The reference engine, `session-lock` and `at-most-once` pass an upgrade from themselves.

## A manifest that upgrades each host at its restart

`renamed-lease-key-upgrading-base` emulates the upgrade within one build, and was `blocked`: in a 15% sample of `thorough`, 34 of 153 required experiments never reached their message.
Its two releases have different Lua scripts, and a script's hash is part of a request's shape. The traces ran on first processes, and nearly every cell soon had only restarted ones.

| Option | Result |
|---|---|
| Take a message that never comes for inapplicable | The engine would pass with no fault at any message. Rejected |
| Match any script hash | All operations of a step become one point. Rejected |
| Repeat each missed experiment on a new cell | About 300 more cells under `thorough`, and wrong whenever a trace ran on restarted hosts. Not built |
| **Trace on restarted hosts, and restart first processes after a required message was missed** | Chosen: 177 of 177 land, and 16 attempts are discarded in place of 428. The broken manifest still fails |

It costs each tracing cell one restart of its hosts, which was not measured by itself. Messages that only a first process sends get no fault, which the manual lists.
