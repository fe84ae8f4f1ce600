package dev.effectcert.evidence;

import dev.effectcert.evidence.event.ClaimEvent;
import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.WorkflowEvent;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects records, by criteria that let a reader skip most others without decoding them. Immutable. */
public final class RecordFilter {
    public static final RecordFilter ALL = new RecordFilter(null, new BitSet(), List.of(Event.class));
    public static final RecordFilter NONE = new RecordFilter(new BitSet(), new BitSet(), List.of());

    private final @Nullable BitSet steps;
    private final BitSet workflows;
    private final List<Class<? extends Event>> otherTypes;

    private RecordFilter(@Nullable BitSet steps, BitSet workflows, List<Class<? extends Event>> otherTypes) {
        this.steps = steps;
        this.workflows = workflows;
        this.otherTypes = otherTypes;
    }

    /** Selects the records of {@code steps}, and the records of no step whose event is one of {@code otherTypes}. */
    public static RecordFilter selectRecords(BitSet steps, List<Class<? extends Event>> otherTypes) {
        return new RecordFilter((BitSet) steps.clone(), new BitSet(), List.copyOf(otherTypes));
    }

    /** Returns a filter that also selects the workflow events of {@code selectedWorkflows}. */
    public RecordFilter withWorkflows(BitSet selectedWorkflows) {
        return new RecordFilter(steps, (BitSet) selectedWorkflows.clone(), otherTypes);
    }

    public boolean matchesRecord(EvidenceRecord record) {
        int step = record.getStep();
        if (step >= 0) {
            return matchesStep(step);
        }
        return matchesOtherType(record.event().getClass())
                || (record.event() instanceof WorkflowEvent event
                        && event.workflow() >= 0
                        && workflows.get(event.workflow()));
    }

    public boolean matchesStep(int step) {
        return steps == null || (step >= 0 && steps.get(step));
    }

    /**
     * Returns false only if no event of {@code type} with this {@code index} matches.
     *
     * @param index the event's step or workflow; -1 if it is not known
     */
    public boolean mayMatchEvent(Class<? extends Event> type, int index) {
        if (ClaimEvent.class.isAssignableFrom(type) || type == AckAnomaly.class || type == AttemptRefused.class) {
            return index < 0 || matchesStep(index);
        }
        return matchesOtherType(type)
                || (WorkflowEvent.class.isAssignableFrom(type) && (index < 0 || workflows.get(index)));
    }

    /** Returns false only if no record matches that has no step, or a step from {@code firstStep} to {@code lastStep}. */
    public boolean mayMatchRange(int firstStep, int lastStep) {
        if (steps == null || !otherTypes.isEmpty() || !workflows.isEmpty()) {
            return true;
        }
        return firstStep < steps.length()
                && !steps.get(firstStep, Math.min(lastStep, steps.length() - 1) + 1)
                        .isEmpty();
    }

    private boolean matchesOtherType(Class<?> type) {
        for (Class<? extends Event> otherType : otherTypes) {
            if (otherType.isAssignableFrom(type)) {
                return true;
            }
        }
        return false;
    }
}
