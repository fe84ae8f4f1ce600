package dev.effectcert.experiment.cell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.FakeRecorder;
import dev.effectcert.experiment.run.Members;
import dev.effectcert.plan.topology.Link;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.proxy.MemberLinks;
import dev.effectcert.proxy.monitor.MemberMonitor;
import dev.effectcert.proxy.monitor.WorkflowIds;
import dev.effectcert.supervisor.task.Deadline;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FailoverDetectorTest {
    private static final NodeId PRIMARY = NodeId.ofMember("store", 0);
    private static final NodeId REPLICA = NodeId.ofMember("store", 1);

    private final Members members =
            new Members(List.of(PRIMARY, REPLICA), new MemberLinks(), new MemberMonitor(new FakeRecorder()));

    @Test
    void shouldDetectAFailoverOnceAnotherMemberServes() {
        serveWorkflow(PRIMARY, 0);
        FailoverDetector detector = new FailoverDetector(members);

        serveWorkflow(PRIMARY, 1);
        assertThat(detector.detectFailover(Deadline.fromTimeout(Duration.ofMinutes(1))))
                .isFalse();

        serveWorkflow(REPLICA, 2);
        assertThat(detector.detectFailover(Deadline.fromTimeout(Duration.ofMinutes(1))))
                .isTrue();
    }

    @Test
    void shouldDetectAFailoverIfALinkDoesNotComeBack() {
        FailoverDetector detector =
                new FailoverDetector(members, Set.of(), Set.of(new Link(REPLICA, PRIMARY, 1, false)));

        assertThat(detector.detectFailover(Deadline.fromTimeout(Duration.ofMillis(1))))
                .isTrue();
    }

    private void serveWorkflow(NodeId member, int workflow) {
        members.monitor()
                .observeLink(new Link(NodeId.ofHost(0), member, 1, false))
                .onData(true, Unpooled.copiedBuffer(WorkflowIds.formatId(workflow), StandardCharsets.US_ASCII));
    }
}
