package dev.effectcert.plan.experiment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberFaultsTest {
    private static final List<Point> POINTS = List.of(
            Point.SUBMISSION,
            new Point(Point.Kind.REPLY, 0, "claim ?", Point.Filter.NAMES_WORKFLOW),
            Point.atStep(Point.Kind.GATE, 0),
            Point.atStep(Point.Kind.EFFECT, 0),
            new Point(Point.Kind.REQUEST, 1, "complete ?", Point.Filter.NAMES_WORKFLOW),
            Point.COMPLETION);

    @TempDir
    private Path directory;

    /** A fault of one member, or of a link between members, is an action that a service without replicas cannot get. */
    @Test
    void knownIssueNoFaultOfASingleMemberIsEnumerated() throws IOException {
        Set<ActionKind> actions = listActions("replicas: 3,");
        assertThat(actions).contains(ActionKind.CRASH_SERVICES);

        actions.removeAll(listActions(""));

        assertThatThrownBy(() -> assertThat(actions).as("actions on members").isNotEmpty())
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("actions on members");
    }

    private Set<ActionKind> listActions(String serviceFields) throws IOException {
        String yaml = """
                name: example
                guarantee: effectively-once
                timings: {takeoverTimeout: 2s, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 5s}
                host: {command: [host]}
                services:
                  - {name: store, command: [store], %s claimLink: true}
                """.formatted(serviceFields);
        Manifest manifest = Manifests.load(Files.writeString(directory.resolve("engine.yaml"), yaml));
        Trace trace = new Trace(Enumerator.listBases(manifest, 1).getFirst(), POINTS, true, false);
        Set<ActionKind> actions = EnumSet.noneOf(ActionKind.class);
        Stream.of(
                        ScenarioCatalog.listScenarios(manifest, 1).stream().map(Scenario::experiment),
                        Enumerator.listRequired(manifest, trace).stream(),
                        Enumerator.listOptional(manifest, trace, 1, 1).stream())
                .flatMap(experiments -> experiments)
                .flatMap(experiment -> experiment.injections().stream())
                .forEach(injection -> actions.add(injection.action()));
        return actions;
    }
}
