package dev.effectcert.plan;

import dev.effectcert.plan.Fault.Anchor;
import dev.effectcert.plan.Partition.Direction;
import dev.effectcert.plan.Partition.Target;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The staged scenarios and the load faults that apply to an engine. */
final class ScenarioCatalog {
    static final Template SERVICE_RESTART =
            new Template(Scenario.Kind.SERVICE_RESTART, new FaultTemplate(Fault.Kind.CRASH, Anchor.AFTER_CLAIM, null));
    static final Template RESUBMISSION_AFTER_RESTART = new Template(Scenario.Kind.RESUBMISSION_AFTER_RESTART, null);

    private static final List<Anchor> STEP_ANCHORS =
            List.of(Anchor.AFTER_CLAIM, Anchor.EFFECT_STORED, Anchor.AFTER_ACK);

    record FaultTemplate(
            Fault.Kind kind, Anchor anchor, @Nullable Partition partition) {}

    /** A {@code stepIndex} of 1 or 2 puts the step under test in that branch of a branched workflow. */
    record Template(Scenario.Kind kind, @Nullable FaultTemplate fault, int stepIndex) {
        Template(Scenario.Kind kind, @Nullable FaultTemplate fault) {
            this(kind, fault, 0);
        }

        /** Estimates how long a correct engine takes over this scenario. It only serves to balance the pairs. */
        Duration estimateDuration(Manifest manifest) {
            Timings timings = manifest.timings();
            Duration overrunTime = Plan.computeOverrunTime(timings);
            Duration liveOwnerHold = ScenarioHold.createForLiveOwner(timings).duration();
            if (fault == null || fault.kind() == Fault.Kind.LOST_REPLY) {
                return kind == Scenario.Kind.SLOW_STEP ? liveOwnerHold : overrunTime.dividedBy(4);
            }
            boolean awaitsRecoveryDeadline = timings.takeoverTimeout() == null
                    ? fault.kind() != Fault.Kind.PARTITION
                    : (fault.kind() == Fault.Kind.STOP && kind == Scenario.Kind.FAULT)
                            || (fault.kind() == Fault.Kind.PAUSE && manifest.hasConnectionOwnership());
            return fault.anchor() == Anchor.AFTER_CLAIM && awaitsRecoveryDeadline ? liveOwnerHold : overrunTime;
        }

        /** Returns a name such as {@code slow-step}, {@code branch-crash/2} or {@code pause/after-claim}. */
        String formatName() {
            List<Object> parts = new ArrayList<>();
            if (kind == Scenario.Kind.FAULT && fault != null) {
                parts.addAll(List.of(fault.kind(), fault.anchor()));
                Partition partition = fault.partition();
                if (partition != null) {
                    parts.addAll(List.of(partition.target(), partition.direction()));
                }
            } else {
                parts.addAll(kind == Scenario.Kind.BRANCH_CRASH ? List.of(kind, stepIndex) : List.of(kind));
            }
            return parts.stream()
                    .map(part -> Json.MAPPER.convertValue(part, String.class))
                    .collect(Collectors.joining("/"));
        }
    }

    private ScenarioCatalog() {}

    /** Lists the scenarios of one round. */
    static List<Template> listTemplates(Manifest manifest) {
        List<Template> templates = new ArrayList<>();
        for (Anchor anchor : STEP_ANCHORS) {
            templates.add(stageFault(Fault.Kind.CRASH, anchor));
            templates.add(stageFault(Fault.Kind.PAUSE, anchor));
        }
        templates.add(stagePartition(Anchor.AFTER_CLAIM, Target.ALL, Direction.BOTH));
        templates.add(stagePartition(Anchor.AFTER_CLAIM, Target.WITNESS, Direction.FROM_HOST));
        templates.add(stagePartition(Anchor.EFFECT_STORED, Target.ALL, Direction.TO_HOST));
        if (!manifest.services().isEmpty()) {
            templates.add(stagePartition(Anchor.AFTER_CLAIM, Target.SERVICES, Direction.FROM_HOST));
            templates.add(stagePartition(Anchor.EFFECT_STORED, Target.SERVICES, Direction.BOTH));
        }
        if (manifest.hasConnectionOwnership()) {
            templates.add(stageFault(Fault.Kind.RESET, Anchor.AFTER_CLAIM));
            templates.add(stageFault(Fault.Kind.RESET, Anchor.EFFECT_STORED));
        }
        if (manifest.timings().takeoverTimeout() != null) {
            Fault.Kind displacement = manifest.hasConnectionOwnership() ? Fault.Kind.RESET : Fault.Kind.PAUSE;
            templates.add(
                    new Template(Scenario.Kind.STALE_OWNER, new FaultTemplate(displacement, Anchor.AFTER_CLAIM, null)));
        }
        if (!manifest.services().isEmpty()) {
            for (Anchor anchor : List.of(Anchor.CLAIM_ENTRY, Anchor.AFTER_CLAIM, Anchor.EFFECT_STORED)) {
                templates.add(stageFault(Fault.Kind.LOST_REPLY, anchor));
            }
        }
        if (manifest.capabilities().contains(Capability.PEER_LINKS)) {
            templates.add(stagePartition(Anchor.AFTER_CLAIM, Target.PEERS, Direction.BOTH));
        }
        templates.add(stageFault(Fault.Kind.STOP, Anchor.AFTER_CLAIM));
        templates.add(stageFault(Fault.Kind.STOP, Anchor.EFFECT_STORED));
        templates.add(new Template(Scenario.Kind.SLOW_STEP, null));
        templates.add(new Template(
                Scenario.Kind.RIVAL_RESTART, new FaultTemplate(Fault.Kind.STOP, Anchor.AFTER_CLAIM, null)));
        templates.add(new Template(Scenario.Kind.REPEATED_SUBMISSION, null));
        if (manifest.capabilities().contains(Capability.PARALLEL_BRANCHES)) {
            templates.add(new Template(Scenario.Kind.PARALLEL_BRANCHES, null, 1));
        }
        templates.add(stageFault(Fault.Kind.WITHHELD_ACK, Anchor.EFFECT_STORED));
        return templates;
    }

    /** Lists the scenarios of one group whose owners crash together with the services. */
    static List<Template> listJointCrashTemplates(Manifest manifest) {
        List<Template> templates = new ArrayList<>();
        templates.add(new Template(
                Scenario.Kind.SUCCESSOR_CRASH, new FaultTemplate(Fault.Kind.CRASH, Anchor.EFFECT_STORED, null)));
        if (manifest.capabilities().contains(Capability.PARALLEL_BRANCHES)) {
            FaultTemplate crash = new FaultTemplate(Fault.Kind.CRASH, Anchor.AFTER_CLAIM, null);
            templates.add(new Template(Scenario.Kind.BRANCH_CRASH, crash, 1));
            templates.add(new Template(Scenario.Kind.BRANCH_CRASH, crash, 2));
        }
        return templates;
    }

    /** Cycles through the anchors by {@code ordinal}, so that four faults of a kind cover them all. */
    static FaultTemplate drawLoadFault(Random random, Fault.Kind kind, int ordinal) {
        int anchorIndex = ordinal % (STEP_ANCHORS.size() + 1);
        Anchor anchor = anchorIndex < STEP_ANCHORS.size() ? STEP_ANCHORS.get(anchorIndex) : Anchor.WORKFLOW_STARTED;
        if (kind != Fault.Kind.PARTITION) {
            return new FaultTemplate(kind, anchor, null);
        }
        List<Target> targets = List.of(Target.SERVICES, Target.WITNESS, Target.ALL);
        Direction[] directions = Direction.values();
        return new FaultTemplate(
                kind,
                anchor,
                new Partition(
                        targets.get(random.nextInt(targets.size())), directions[random.nextInt(directions.length)]));
    }

    private static Template stageFault(Fault.Kind kind, Anchor anchor) {
        return new Template(Scenario.Kind.FAULT, new FaultTemplate(kind, anchor, null));
    }

    private static Template stagePartition(Anchor anchor, Target target, Direction direction) {
        return new Template(
                Scenario.Kind.FAULT, new FaultTemplate(Fault.Kind.PARTITION, anchor, new Partition(target, direction)));
    }
}
