package dev.effectcert.coordinator.task;

import dev.effectcert.agent.api.task.TaskMember;
import java.util.List;
import java.util.Map;

/**
 * The agents of one main task.
 *
 * @param hasServiceAgent whether the first member gets only the services
 * @param isWorking false once only the quiet window is left
 */
public record MainLayout(MainRequest request, List<TaskMember> members, boolean hasServiceAgent, boolean isWorking) {
    /** An agent with only the services has 0. */
    public Map<String, Integer> countHostsByAgent() {
        return HostPlacement.countHostsByAgent(request.groupSizes(), members, hasServiceAgent);
    }
}
