package dev.effectcert.coordinator;

import dev.effectcert.agent.api.Progress;
import java.util.List;

/** The run cannot reach its quiet window, so its evidence must be sealed as it is. */
final class RunAbortedException extends RuntimeException {
    static final String CANCELLATION = "the run was cancelled";

    private final Progress.Failure failure;
    private final transient List<Integer> agents;

    /** {@code agents} are those that failed; none if the cause lies elsewhere. */
    RunAbortedException(Progress.Failure failure, List<Integer> agents) {
        super(failure.message());
        this.agents = agents;
        this.failure = failure;
    }

    RunAbortedException(String harnessFailure) {
        this(harnessFailure, List.of());
    }

    RunAbortedException(String harnessFailure, List<Integer> agents) {
        this(new Progress.Failure(Progress.Failure.Kind.HARNESS, harnessFailure), agents);
    }

    List<Integer> getAgents() {
        return agents;
    }

    Progress.Failure getFailure() {
        return failure;
    }
}
