package dev.effectcert.plan.experiment;

import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Manifest;
import java.util.List;

/** Derives the faults at the messages of a fork and a join. Their order can vary, so a pass needs none of them. */
final class BranchEnumerator {
    static final Experiment BASE = Enumerator.createExperiment(Enumerator.BRANCHES);

    private BranchEnumerator() {}

    static List<Experiment> listBases(Manifest manifest) {
        return manifest.capabilities().contains(Capability.PARALLEL_BRANCHES) ? List.of(BASE) : List.of();
    }

    static List<Experiment> listExperiments(Manifest manifest, Trace trace) {
        List<Point> points = trace.points().stream()
                .filter(point -> point.kind().isMessage()
                        && point.step() < BASE.workflow().stepCount())
                .toList();
        return new ActionCatalog(manifest)
                .listInjections(BASE.workflow(), points).stream()
                        .filter(BranchEnumerator::isSelected)
                        .map(fault -> BASE.withInjections(List.of(fault)))
                        .toList();
    }

    /** These let a sibling overtake, repeat a write, or leave a fork or a join half done. */
    private static boolean isSelected(Injection fault) {
        boolean isRequest = fault.point().kind() == Point.Kind.REQUEST;
        return switch (fault.action()) {
            case DELAY_MESSAGE -> fault.release() == Release.NEXT_STEP_AT_GATE;
            case DROP_MESSAGE -> !isRequest;
            case CRASH_HOST -> !isRequest && fault.release() == Release.AT_ONCE;
            default -> false;
        };
    }
}
