package dev.effectcert.experiment.trace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.MemberEvent.MemberContacted;
import dev.effectcert.evidence.event.MemberEvent.MemberServed;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Backend;
import dev.effectcert.plan.experiment.Enumerator;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.plan.experiment.WaitKind;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackendsTest {
    private static final NodeId PROXY = NodeId.ofMember("proxy", 0);
    private static final NodeId STORE = NodeId.ofMember("store", 0);
    private static final NodeId MONITOR = NodeId.ofMember("monitor", 0);
    private static final Event HOST_REQUEST = new MemberServed(NodeId.ofHost(0), PROXY, 0);
    private static final Event FORWARDED_REQUEST = new MemberServed(PROXY, STORE, 0);
    private static final Event PROXY_CONTACT = new MemberContacted(PROXY, STORE);
    private static final Backend BACKEND = new Backend("store", List.of("proxy"));

    @TempDir
    private Path directory;

    @Test
    void shouldFindAReplicatedStoreBehindAProxy() throws IOException {
        assertThat(listBackends(2, HOST_REQUEST, FORWARDED_REQUEST, PROXY_CONTACT))
                .containsExactly(BACKEND);
    }

    @Test
    void shouldFindItIfTheHostsAlsoReadFromItDirectly() throws IOException {
        Event directRead = new MemberServed(NodeId.ofHost(0), STORE, 0);

        assertThat(listBackends(2, HOST_REQUEST, directRead, FORWARDED_REQUEST, PROXY_CONTACT))
                .containsExactly(BACKEND);
    }

    @Test
    void shouldRequireTheFailoversInAWaitForABackendToo() throws IOException {
        Experiment base =
                new Experiment(WorkflowShape.createWithWait(WaitKind.LONG_TIMER), Precondition.NONE, List.of());
        Trace trace = new Trace(base, List.of(), /* workflowVisible= */ true, /* dispatchDiffers= */ false)
                .withBackends(List.of(BACKEND));

        assertThat(Enumerator.listRequired(loadManifest(2), trace))
                .flatMap(Experiment::injections)
                .contains(new Injection(Point.WAIT, ActionKind.CRASH_MEMBER, Release.AT_ONCE, null, BACKEND));
    }

    @Test
    void shouldFindItWithoutVisibleIds() throws IOException {
        assertThat(listBackends(2, PROXY_CONTACT)).containsExactly(BACKEND);
    }

    @Test
    void shouldListASingleMemberOnlyIfAnotherServiceFollowsIt() throws IOException {
        assertThat(listBackends(1, HOST_REQUEST, FORWARDED_REQUEST, PROXY_CONTACT))
                .isEmpty();
        assertThat(listBackends(1, HOST_REQUEST, FORWARDED_REQUEST, PROXY_CONTACT, new MemberContacted(MONITOR, STORE)))
                .containsExactly(BACKEND);
    }

    @Test
    void shouldOmitAStoreThatTheHostsUseDirectly() throws IOException {
        assertThat(listBackends(2, new MemberServed(NodeId.ofHost(0), STORE, 0), new MemberContacted(MONITOR, STORE)))
                .isEmpty();
    }

    @Test
    void shouldLeaveOpenOnlyTheLinksThatBringRequests() {
        assertThat(BACKEND.isInternalLink(PROXY, STORE)).isFalse();
        assertThat(BACKEND.isInternalLink(PROXY, MONITOR)).isFalse();
        assertThat(BACKEND.isInternalLink(STORE, NodeId.ofMember("store", 1))).isTrue();
        assertThat(BACKEND.isInternalLink(MONITOR, STORE)).isTrue();
    }

    @Test
    void shouldRequireEveryFaultOfTheServingMemberForABackendToo() throws IOException {
        Manifest manifest = loadManifest(2);
        Trace trace = new Trace(
                        Enumerator.listBases(manifest, 0).getFirst(),
                        List.of(Point.atStep(Point.Kind.GATE, 0)),
                        /* workflowVisible= */ true,
                        /* dispatchDiffers= */ false)
                .withBackends(List.of(BACKEND));

        assertThat(Enumerator.listRequired(manifest, trace).stream()
                        .flatMap(experiment -> experiment.injections().stream())
                        .filter(injection -> injection.member() == null && BACKEND.equals(injection.backend()))
                        .map(injection -> injection.action()))
                .containsAll(Stream.of(ActionKind.values())
                        // That action always names its member.
                        .filter(action -> action.hitsMembers() && action != ActionKind.PAUSE_RECOVERED_MEMBER)
                        .toList());
    }

    private List<Backend> listBackends(int replicaCount, Event... events) throws IOException {
        return Backends.listBackends(
                loadManifest(replicaCount),
                Stream.of(events)
                        .map(event -> new EvidenceRecord(new RecordId(0, 0), 0, event))
                        .toList());
    }

    private Manifest loadManifest(int replicaCount) throws IOException {
        return Manifests.load(Files.writeString(directory.resolve("engine.yaml"), """
                name: engine
                guarantee: effectively-once
                timings: {takeoverTimeout: 2s, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 3s}
                capabilities: [timers]
                host: {command: [host]}
                services:
                  - {name: store, command: [store], replicas: %d}
                  - {name: monitor, command: [monitor]}
                  - {name: proxy, command: [proxy], claimLink: true}
                """.formatted(replicaCount)));
    }
}
