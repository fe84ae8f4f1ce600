package dev.effectcert.plan.experiment;

import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.ServiceSpec;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The faults for the members that store the writes, which need not be those that the hosts talk to. A pass needs all of them. */
final class BackendEnumerator {
    private BackendEnumerator() {}

    /** Repeats the faults of the serving member and of the links among {@code required} for each backend of {@code trace}. */
    static List<Experiment> listExperiments(Manifest manifest, Trace trace, List<Experiment> required) {
        boolean isPlainTrace = trace.base().equals(Enumerator.createExperiment(WorkflowShape.TWO_STEPS));
        return Stream.concat(
                        trace.backends().stream()
                                .flatMap(backend -> required.stream()
                                        .filter(experiment -> experiment.injections().stream()
                                                .anyMatch(BackendEnumerator::lacksTarget))
                                        .map(experiment -> redirectFaults(experiment, backend))),
                        manifest.services().stream()
                                .filter(service -> isPlainTrace && service.countMembers() > 1)
                                .flatMap(service -> streamUnreplicatedCrashes(service, trace)))
                .toList();
    }

    private static boolean lacksTarget(Injection injection) {
        return injection.action().hitsMembers() && injection.member() == null;
    }

    private static Experiment redirectFaults(Experiment experiment, Backend backend) {
        return experiment.withInjections(experiment.injections().stream()
                .map(fault -> lacksTarget(fault)
                        ? new Injection(fault.point(), fault.action(), fault.release(), null, backend)
                        : fault)
                .toList());
    }

    /** The member that got the latest request about the workflow can be a replica that only serves reads. */
    private static Stream<Experiment> streamUnreplicatedCrashes(ServiceSpec service, Trace trace) {
        Backend backend = trace.backends().stream()
                .filter(candidate -> candidate.service().equals(service.name()))
                .findFirst()
                .orElse(null);
        return IntStream.range(0, service.countMembers())
                .mapToObj(index -> Enumerator.createExperiment(
                        WorkflowShape.TWO_STEPS,
                        new Injection(
                                Point.atStep(Point.Kind.GATE, 1),
                                ActionKind.CRASH_UNREPLICATED_MEMBER,
                                Release.COMPLETION,
                                NodeId.ofMember(service.name(), index),
                                backend)));
    }
}
