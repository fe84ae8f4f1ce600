package dev.effectcert.plan.legacy;

import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Fault.Anchor;
import dev.effectcert.plan.Partition;
import dev.effectcert.plan.Partition.Direction;
import dev.effectcert.plan.Partition.Target;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Manifest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The scenarios of bundle format 1. Stored bundles depend on every line. */
final class Version1Catalog {
    static final Template SERVICE_RESTART = new Template(
            PairScenario.Kind.SERVICE_RESTART, new FaultTemplate(Fault.Kind.CRASH, Anchor.AFTER_CLAIM, null));
    static final Template RESUBMISSION_AFTER_RESTART = new Template(PairScenario.Kind.RESUBMISSION_AFTER_RESTART, null);

    private static final List<Anchor> STEP_ANCHORS =
            List.of(Anchor.AFTER_CLAIM, Anchor.EFFECT_STORED, Anchor.AFTER_ACK);

    record FaultTemplate(
            Fault.Kind kind, Anchor anchor, @Nullable Partition partition) {}

    /** A {@code stepIndex} of 1 or 2 puts the step under test in that branch of a branched workflow. */
    record Template(PairScenario.Kind kind, @Nullable FaultTemplate fault, int stepIndex) {
        Template(PairScenario.Kind kind, @Nullable FaultTemplate fault) {
            this(kind, fault, 0);
        }

        /** Returns a name such as {@code slow-step}, {@code branch-crash/2} or {@code pause/after-claim}. */
        String formatName() {
            List<Object> parts = new ArrayList<>();
            if (kind == PairScenario.Kind.FAULT && fault != null) {
                parts.addAll(List.of(fault.kind(), fault.anchor()));
                Partition partition = fault.partition();
                if (partition != null) {
                    parts.addAll(List.of(partition.target(), partition.direction()));
                }
            } else {
                parts.addAll(kind == PairScenario.Kind.BRANCH_CRASH ? List.of(kind, stepIndex) : List.of(kind));
            }
            return parts.stream()
                    .map(part -> Json.MAPPER.convertValue(part, String.class))
                    .collect(Collectors.joining("/"));
        }
    }

    private Version1Catalog() {}

    /** Lists the scenarios of one round, in an order that takes each of four pairs about equally long. */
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
        if (manifest.timings().takeoverTimeout() != null) {
            templates.add(new Template(
                    PairScenario.Kind.STALE_OWNER, new FaultTemplate(Fault.Kind.PAUSE, Anchor.AFTER_CLAIM, null)));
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
        templates.add(new Template(PairScenario.Kind.SLOW_STEP, null));
        templates.add(new Template(
                PairScenario.Kind.RIVAL_RESTART, new FaultTemplate(Fault.Kind.STOP, Anchor.AFTER_CLAIM, null)));
        templates.add(new Template(PairScenario.Kind.REPEATED_SUBMISSION, null));
        if (manifest.capabilities().contains(Capability.PARALLEL_BRANCHES)) {
            templates.add(new Template(PairScenario.Kind.PARALLEL_BRANCHES, null, 1));
        }
        templates.add(stageFault(Fault.Kind.WITHHELD_ACK, Anchor.EFFECT_STORED));
        return templates;
    }

    /** Lists the scenarios of one group whose owners crash together with the services. */
    static List<Template> listJointCrashTemplates(Manifest manifest) {
        List<Template> templates = new ArrayList<>();
        templates.add(new Template(
                PairScenario.Kind.SUCCESSOR_CRASH, new FaultTemplate(Fault.Kind.CRASH, Anchor.EFFECT_STORED, null)));
        if (manifest.capabilities().contains(Capability.PARALLEL_BRANCHES)) {
            FaultTemplate crash = new FaultTemplate(Fault.Kind.CRASH, Anchor.AFTER_CLAIM, null);
            templates.add(new Template(PairScenario.Kind.BRANCH_CRASH, crash, 1));
            templates.add(new Template(PairScenario.Kind.BRANCH_CRASH, crash, 2));
        }
        return templates;
    }

    private static Template stageFault(Fault.Kind kind, Anchor anchor) {
        return new Template(PairScenario.Kind.FAULT, new FaultTemplate(kind, anchor, null));
    }

    private static Template stagePartition(Anchor anchor, Target target, Direction direction) {
        return new Template(
                PairScenario.Kind.FAULT,
                new FaultTemplate(Fault.Kind.PARTITION, anchor, new Partition(target, direction)));
    }
}
