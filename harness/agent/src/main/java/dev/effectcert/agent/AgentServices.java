package dev.effectcert.agent;

import dev.effectcert.experiment.cell.CellCapacity;
import dev.effectcert.proxy.TunnelServer;
import dev.effectcert.supervisor.sandbox.Isolation;
import dev.effectcert.transport.Credentials;
import dev.effectcert.transport.JsonClient;

/** What all tasks of an agent share. */
record AgentServices(
        Isolation isolation,
        Credentials credentials,
        JsonClient client,
        TunnelServer tunnels,
        LoadServer loads,
        CellCapacity capacity,
        CommitLedger commits) {}
