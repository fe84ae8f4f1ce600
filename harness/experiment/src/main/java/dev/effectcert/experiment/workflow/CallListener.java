package dev.effectcert.experiment.workflow;

/** Observes the latency of the harness's requests to hosts that are under no fault. Called concurrently. */
@FunctionalInterface
public interface CallListener {
    enum Call {
        START,
        STATUS
    }

    /** The request concerned a workflow of {@code stepCount} steps. */
    void onCallAnswered(Call call, int stepCount, long latencyNs);
}
