package dev.effectcert.plan.experiment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MemberEnumeratorTest {
    private static final String STORE = "{name: store, command: [store]}";
    private static final String REPLICATED_STORE = "{name: store, command: [store], replicas: 3}";
    private static final Point CLAIM_REPLY = new Point(Point.Kind.REPLY, 0, "claim ?", Point.Filter.NAMES_WORKFLOW);
    private static final Point GATE = Point.atStep(Point.Kind.GATE, 0);
    private static final Point EFFECT = Point.atStep(Point.Kind.EFFECT, 0);
    private static final Point WRITE = new Point(Point.Kind.REQUEST, 1, "complete ?", Point.Filter.NAMES_WORKFLOW);

    @TempDir
    private Path directory;

    @Test
    void shouldEnumerateNoFaultOfAMemberIfThereIsOnlyOne() throws IOException {
        assertThat(listRequired(STORE))
                .isNotEmpty()
                .noneMatch(experiment -> experiment.describeExperiment().contains("member"));
    }

    @ParameterizedTest
    @ValueSource(strings = {REPLICATED_STORE, STORE + ", {name: replica, command: [replica]}"})
    void shouldRequireEachFaultOfTheServingMemberAtEachPoint(String services) throws IOException {
        List<Injection> faults = listFaults(services).stream()
                .filter(fault -> fault.member() == null)
                .toList();

        for (ActionKind action : List.of(ActionKind.CRASH_MEMBER, ActionKind.PAUSE_MEMBER, ActionKind.ISOLATE_MEMBER)) {
            assertThat(faults)
                    .filteredOn(fault -> fault.action() == action)
                    .extracting(Injection::point)
                    .contains(CLAIM_REPLY, GATE, EFFECT);
        }
        assertThat(faults)
                .contains(
                        new Injection(WRITE, ActionKind.CRASH_UNREPLICATED_MEMBER, Release.COMPLETION),
                        new Injection(GATE, ActionKind.HOLD_MEMBER_LINKS, Release.COMPLETION),
                        new Injection(Point.COMPLETION, ActionKind.CRASH_MEMBER, Release.RECOVERY_DEADLINE));
    }

    @Test
    void shouldRequireFaultsOfEveryMemberByName() throws IOException {
        assertThat(listFaults(REPLICATED_STORE))
                .filteredOn(fault -> NodeId.ofMember("store", 2).equals(fault.member()))
                .filteredOn(fault -> !fault.point().equals(Point.COMPLETION))
                .extracting(Injection::describeAction)
                .containsExactlyInAnyOrder(
                        "crash member 2 of store",
                        "crash member 2 of store, after holding the links between members until the workflow is complete",
                        "crash member 2 of store for longer than a lease",
                        "pause member 2 of store for longer than a lease",
                        "isolate member 2 of store from the other members for longer than a lease");
    }

    @Test
    void shouldPauseEveryMemberTwiceAfterAFailoverSoThatTheFirstLeaderReturns() throws IOException {
        assertThat(listFaults(REPLICATED_STORE))
                .filteredOn(fault -> fault.action() == ActionKind.PAUSE_RECOVERED_MEMBER)
                .map(fault -> fault.member().index())
                .containsExactly(0, 1, 2, 0, 1, 2);
    }

    @ParameterizedTest
    @CsvSource({"quick, 0", "thorough, 1", "certification, 1"})
    void shouldPlanAtMostOneFailoverInTheLoad(String profile, int expectedCount) throws IOException {
        List<Fault> faults = Plan.create(1, Profiles.load(profile), loadManifest(REPLICATED_STORE))
                .getFaults();

        assertThat(faults)
                .filteredOn(fault -> fault.role() == Fault.Role.MEMBER)
                .hasSize(expectedCount);
        assertThat(faults)
                .filteredOn(fault -> fault.role() == Fault.Role.STANDBY_MEMBER)
                .hasSize(3 * expectedCount);
    }

    @Test
    void shouldKeepTheFaultsOfMembersOffOrdinaryCells() throws IOException {
        assertThat(listRequired(REPLICATED_STORE))
                .filteredOn(experiment -> experiment.selectCellKind() == CellKind.ORDINARY)
                .isNotEmpty()
                .noneMatch(experiment -> experiment.describeExperiment().contains("member"));
    }

    @Test
    void shouldEndACellAfterEachSingleFaultOfAMemberSoThatItsHostsSurvive() throws IOException {
        assertThat(listRequired(REPLICATED_STORE))
                .filteredOn(experiment -> experiment.selectCellKind() == CellKind.MEMBER_FAULTS
                        && experiment.injections().size() == 1
                        && experiment.precondition() == Precondition.NONE)
                .isNotEmpty()
                .allMatch(SurvivedFaults::containsExperiment)
                .allMatch(SurvivedFaults::endsCell)
                .noneMatch(SurvivedFaults::runsLast);
    }

    @Test
    void shouldLetAReplicatedStoreCertify() throws IOException {
        assertThat(Plan.create(1, Profiles.load("certification"), loadManifest(REPLICATED_STORE))
                        .isCertifying())
                .isTrue();
    }

    @Test
    void shouldAlsoRequireEachKindOfCrashAsALossOfPower() throws IOException {
        assertThat(listRequired(REPLICATED_STORE))
                .filteredOn(Experiment::hasPowerLoss)
                .map(experiment -> experiment.injections().getFirst())
                .contains(
                        new Injection(CLAIM_REPLY, ActionKind.CRASH_MEMBER, Release.AT_ONCE),
                        new Injection(EFFECT, ActionKind.CRASH_HOST, Release.AT_ONCE),
                        new Injection(Point.COMPLETION, ActionKind.CRASH_SERVICES, Release.AT_ONCE),
                        new Injection(
                                Point.atStep(Point.Kind.EFFECT, 1), ActionKind.CRASH_SYNCING_SERVICES, Release.AT_ONCE))
                .noneMatch(fault -> fault.point().equals(WRITE) || fault.action() == ActionKind.PAUSE_HOST);
    }

    private List<Injection> listFaults(String services) throws IOException {
        return listRequired(services).stream()
                .filter(experiment -> !experiment.hasPowerLoss())
                .flatMap(experiment -> experiment.injections().stream())
                .toList();
    }

    private List<Experiment> listRequired(String services) throws IOException {
        Manifest manifest = loadManifest(services);
        List<Point> points = List.of(Point.SUBMISSION, CLAIM_REPLY, GATE, EFFECT, WRITE, Point.COMPLETION);
        return Enumerator.listRequired(
                manifest, new Trace(Enumerator.listBases(manifest, 1).getFirst(), points, true, false));
    }

    private Manifest loadManifest(String services) throws IOException {
        String yaml = """
                name: example
                guarantee: effectively-once
                timings: {takeoverTimeout: 2s, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 5s}
                host: {command: [host]}
                services: [%s]
                """.formatted(services);
        return Manifests.load(Files.writeString(directory.resolve("engine.yaml"), yaml));
    }
}
