package dev.effectcert.supervisor.task;

/** Decides whether a failed start of a host or service is the engine's doing. Called concurrently. */
public interface StartPolicy {
    StartPolicy SINGLE_ROUND = (start, _) -> start.run();

    /**
     * Runs {@code start}, which throws if the process does not become ready.
     *
     * @param stop ends the process, so that {@code start} can be run again
     */
    void runStart(Runnable start, Runnable stop);
}
