package dev.effectcert.agent.api;

import dev.effectcert.agent.api.AgentEndpoints.AssignRequest;
import dev.effectcert.agent.api.AgentEndpoints.Caller;
import dev.effectcert.agent.api.AgentEndpoints.DropRequest;
import dev.effectcert.agent.api.AgentEndpoints.ForceSealRequest;
import dev.effectcert.agent.api.AgentEndpoints.LogRequest;
import dev.effectcert.agent.api.AgentEndpoints.PhaseRequest;
import dev.effectcert.agent.api.AgentEndpoints.PollRequest;
import dev.effectcert.evidence.Phase;
import dev.effectcert.evidence.StreamSeal;
import dev.effectcert.evidence.event.RunEvent.ClockMarker;
import dev.effectcert.supervisor.engine.LogListing;
import dev.effectcert.transport.Address;
import dev.effectcert.transport.Endpoint;
import dev.effectcert.transport.JsonClient;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Calls an agent over HTTP. It never retries, and throws the exceptions of {@link JsonClient}. Thread-safe. */
public final class HttpAgentClient implements AgentClient {
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

    private final JsonClient client;
    private final Address address;
    private final Caller caller;

    public HttpAgentClient(JsonClient client, Address address, String runId, long epoch) {
        this.client = client;
        this.address = address;
        caller = new Caller(runId, epoch);
    }

    @Override
    public void assignRun(Assignment assignment) {
        callAgent(AgentEndpoints.ASSIGN_RUN, new AssignRequest(caller, assignment));
    }

    @Override
    public void enterPhase(Phase phase) {
        callAgent(AgentEndpoints.ENTER_PHASE, new PhaseRequest(caller, phase));
    }

    @Override
    public Progress pollProgress(@Nullable ClockMarker previousPoll) {
        return client.callEndpoint(
                address, AgentEndpoints.POLL_PROGRESS, new PollRequest(caller, previousPoll), POLL_TIMEOUT);
    }

    @Override
    public List<Integer> dropAgents(List<Integer> agents) {
        return callAgent(AgentEndpoints.DROP_AGENTS, new DropRequest(caller, agents))
                .agents();
    }

    @Override
    public void skipRemainingWork() {
        callAgent(AgentEndpoints.SKIP_REMAINING_WORK, caller);
    }

    @Override
    public void passDrainDeadline() {
        callAgent(AgentEndpoints.PASS_DRAIN_DEADLINE, caller);
    }

    @Override
    public boolean prepareSeal() {
        return callAgent(AgentEndpoints.PREPARE_SEAL, caller);
    }

    @Override
    public boolean confirmSeal() {
        return callAgent(AgentEndpoints.CONFIRM_SEAL, caller);
    }

    @Override
    public void abortSeal() {
        callAgent(AgentEndpoints.ABORT_SEAL, caller);
    }

    @Override
    public Optional<List<StreamSeal>> commitSeal() {
        return Optional.of(callAgent(AgentEndpoints.COMMIT_SEAL, caller).streams())
                .filter(seals -> !seals.isEmpty());
    }

    @Override
    public List<StreamSeal> forceSeal(@Nullable String harnessFailure) {
        return callAgent(AgentEndpoints.FORCE_SEAL, new ForceSealRequest(caller, harnessFailure))
                .streams();
    }

    @Override
    public void downloadLogs(Path directory) {
        Path root = directory.toAbsolutePath().normalize();
        LogListing logs = callAgent(AgentEndpoints.LIST_LOGS, caller);
        logs.files().forEach((path, size) -> {
            Path file = root.resolve(path).normalize();
            if (!file.startsWith(root)) {
                throw new IllegalStateException("agent " + address + " listed the log '" + path + "' outside " + root);
            }
            try {
                downloadLog(path, size, file);
            } catch (IOException e) {
                throw new UncheckedIOException("cannot write " + file, e);
            }
        });
        if (!logs.omissions().isEmpty()) {
            throw new IncompleteLogsException(String.join("; ", logs.omissions()));
        }
    }

    @Override
    public void releaseRun() {
        callAgent(AgentEndpoints.RELEASE_RUN, caller);
    }

    private void downloadLog(String path, long size, Path file) throws IOException {
        Files.createDirectories(file.getParent());
        try (OutputStream output = Files.newOutputStream(file)) {
            long offset = 0;
            while (offset < size) {
                byte[] chunk = callAgent(AgentEndpoints.READ_LOG, new LogRequest(caller, path, offset));
                if (chunk.length == 0) {
                    break;
                }
                output.write(chunk);
                offset += chunk.length;
            }
        }
    }

    private <Q, R> R callAgent(Endpoint<Q, R> endpoint, Q request) {
        return client.callEndpoint(address, endpoint, request, CALL_TIMEOUT);
    }
}
