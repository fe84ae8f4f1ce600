package dev.effectcert.verdict.facts;

import dev.effectcert.evidence.event.PushEvent.CallsInterrupted;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.verdict.timeline.Recorded;
import dev.effectcert.verdict.timeline.RunLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The calls from members to hosts whose connections ended before they had finished. */
public final class CallFacts {
    private record CallKey(Sender sender, int workflow) {}

    private final Map<CallKey, List<Fact>> interruptedCalls = new HashMap<>();

    public CallFacts(RunLog log) {
        for (Recorded<CallsInterrupted> end : log.listEvents(CallsInterrupted.class)) {
            Sender sender = end.event().sender();
            end.event()
                    .callAgesNs()
                    .forEach((workflow, ageNs) -> interruptedCalls
                            .computeIfAbsent(new CallKey(sender, workflow), _ -> new ArrayList<>())
                            .add(Fact.createMeasured(Fact.Kind.INTERRUPTED_CALL, sender, end, ageNs)));
        }
    }

    public List<Fact> listInterruptedCalls(Sender sender, PlannedWorkflow workflow) {
        return interruptedCalls.getOrDefault(new CallKey(sender, workflow.index()), List.of());
    }
}
