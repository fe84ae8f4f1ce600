package dev.effectcert.verdict;

import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.verdict.text.Messages;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The fixed set of requirements. A verdict has one row for each, in this order. */
public enum Requirement {
    EVIDENCE_COMPLETE("Every stream is closed, gapless and hash-verified, and the judge found exactly the canaries."),
    RACE_CONTROL("The harness's own read-then-write racers were caught."),
    DELIVERY_WORKS(
            "Fault-free control workflows delivered every effect, equal payloads included, and no payload was altered."),
    RACE_PROVEN("The profile's minimum of races was proven, overall and at the widest width."),
    EXCLUSIVE_CLAIM("No race produced a repeat that the guarantee forbids."),
    SINGLE_EFFECT("No step has a repeat that the guarantee forbids."),
    STABLE_IDENTITY("Logical ids map one to one onto steps, and no delivery id spans two steps."),
    NO_LOST_EFFECT("Every workflow completed, and no effect that the guarantee requires is missing."),
    CRASH_RECOVERY("Enough crashes hit a step in flight, and the workflows of those steps completed."),
    PAUSE_RECOVERY("Enough pauses hit a step in flight, and the workflows of those steps completed."),
    PARTITION_RECOVERY("Enough partitions hit a step in flight, and the workflows of those steps completed."),
    PARALLEL_BRANCHES(
            "A branch delivered while its sibling was running, and no step of that workflow ran again.",
            Capability.PARALLEL_BRANCHES),
    STEP_RETRIES("Steps whose body failed were retried, and kept the guarantee under faults.", Capability.STEP_RETRIES),
    TIMERS("Workflows with a timer kept the guarantee under faults.", Capability.TIMERS),
    SIGNALS("Workflows that await a signal kept the guarantee under faults.", Capability.SIGNALS),
    SCHEDULES("Schedules kept ticking, and their ticks kept the guarantee under faults.", Capability.SCHEDULES),
    BOUNDED_REDELIVERY("Attempts ended by themselves, within the declared redeliveryHorizon.");

    private final String condition;
    private final @Nullable Capability capability;

    Requirement(String condition) {
        this(condition, null);
    }

    Requirement(String condition, @Nullable Capability capability) {
        this.condition = condition;
        this.capability = capability;
    }

    /** Returns the capability without which this requirement is inapplicable. */
    public Optional<Capability> findCapability() {
        return Optional.ofNullable(capability);
    }

    /** Returns the sentence that is true when this requirement is met. */
    public String getCondition() {
        return condition;
    }

    /** Returns the spelling in {@code verdict.json}, such as {@code single-effect}. */
    public String getCode() {
        return Messages.formatConstant(this);
    }
}
