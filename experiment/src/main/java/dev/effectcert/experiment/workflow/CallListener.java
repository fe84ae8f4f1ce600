package dev.effectcert.experiment.workflow;

/** Observes the latency of the harness's requests to hosts that are under no fault. Called concurrently. */
@FunctionalInterface
public interface CallListener {
    enum Call {
        START,
        STATUS
    }

    void onCallAnswered(Call call, long latencyNs);
}
