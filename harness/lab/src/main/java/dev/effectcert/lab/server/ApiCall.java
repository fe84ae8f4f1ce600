package dev.effectcert.lab.server;

import dev.effectcert.lab.control.ActiveLab;
import dev.effectcert.lab.control.TeamRuns;
import dev.effectcert.lab.node.HttpCall;
import dev.effectcert.lab.queue.RunRecord;

/** An authenticated request to the active coordinator. */
record ApiCall(HttpCall http, String team, ActiveLab lab) {
    TeamRuns getRuns() {
        return lab.getRuns(team);
    }

    String getRunId() {
        return http.getPathParameter("runId");
    }

    RunRecord getRun() {
        return getRuns().getRecord(getRunId());
    }
}
