package dev.effectcert.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.transport.Address;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RunSealerTest {
    private static final List<Address> AGENTS = List.of(Address.ofLoopback(1), Address.ofLoopback(2));

    @Test
    void shouldNameTheAgentWhoseInstallationDoesNotEnd() {
        assertThatThrownBy(() -> assignWithHungAgent(false, Duration.ofMillis(50)))
                .isInstanceOfSatisfying(
                        RunAbortedException.class,
                        abort -> assertThat(abort.getAgents()).containsExactly(1));
    }

    @Test
    void shouldEndTheInstallationOfACancelledRun() {
        assertThatThrownBy(() -> assignWithHungAgent(true, Duration.ofHours(1))).hasMessage("the run was cancelled");
    }

    private static void assignWithHungAgent(boolean isCancelled, Duration installTimeout) throws InterruptedException {
        RunFiles files = (RunFiles) Proxy.newProxyInstance(
                RunFiles.class.getClassLoader(),
                new Class<?>[] {RunFiles.class},
                (_, method, arguments) -> method.getName().equals("isCancelled")
                        ? isCancelled
                        : Optional.of("build").filter(_ -> arguments[0].equals(AGENTS.getFirst())));
        AgentGroup agents = FakeAgent.createGroup(Duration.ofMinutes(1), new FakeAgent(0), new FakeAgent(1));
        new RunSealer(null, null, "", new Placement("", List.of(), AGENTS), files, agents, null, null)
                .assignAgents(agents, installTimeout);
    }
}
