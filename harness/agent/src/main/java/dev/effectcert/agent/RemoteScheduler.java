package dev.effectcert.agent;

import dev.effectcert.agent.api.Assignment;
import dev.effectcert.experiment.scheduler.ExperimentScheduler;
import dev.effectcert.experiment.scheduler.JobSource;
import dev.effectcert.supervisor.task.Deadline;
import dev.effectcert.supervisor.task.Waits;
import dev.effectcert.transport.Endpoint;
import dev.effectcert.transport.JsonClient;
import dev.effectcert.transport.NoResponseException;
import java.time.Duration;
import java.util.Objects;

/** Reaches the scheduler of a run on another agent. It repeats an unanswered request until the run's {@code outageTimeout}. */
record RemoteScheduler(JsonClient client, Assignment assignment) implements JobSource {
    static final Endpoint<RunRequest, JobSource.Reply> EXCHANGE_JOBS =
            new Endpoint<>("/agent/v1/exchange-jobs", RunRequest.class, JobSource.Reply.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    record RunRequest(String runId, JobSource.Request request) {}

    @Override
    public JobSource.Reply exchangeJobs(JobSource.Request request) {
        RunRequest body = new RunRequest(assignment.run().runId(), request);
        // The first failure starts the timeout, because a pause of this process may have caused it.
        Deadline deadline = null;
        while (true) {
            try {
                return client.callEndpoint(
                        assignment.agents().get(ExperimentScheduler.AGENT), EXCHANGE_JOBS, body, CALL_TIMEOUT);
            } catch (NoResponseException e) {
                deadline = Objects.requireNonNullElse(deadline, Deadline.fromTimeout(assignment.outageTimeout()));
                if (deadline.hasPassed()) {
                    throw e;
                }
            }
            Waits.sleepFor(RETRY_INTERVAL);
        }
    }
}
