package dev.effectcert.coordinator;

import dev.effectcert.protocol.config.Durations;
import dev.effectcert.transport.HttpStatusException;
import dev.effectcert.transport.NoResponseException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls several agents concurrently, and repeats an unanswered call until {@code timeout}. Every method throws
 * {@link StaleEpochException} if any agent has seen a higher epoch.
 */
record AgentGroup(List<AgentHandle> agents, Duration timeout) {
    private static final Logger LOG = LoggerFactory.getLogger(AgentGroup.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

    /** Leaves out the agents that have been silent for a whole timeout and still are, so that none is awaited twice. */
    AgentGroup excludeSilent() throws InterruptedException {
        new AgentGroup(agents.stream().filter(AgentHandle::isSilent).toList(), PROBE_TIMEOUT).probeAgents();
        return new AgentGroup(agents.stream().filter(agent -> !agent.isSilent()).toList(), timeout);
    }

    /** Updates {@link AgentHandle#isSilent}. A refusal is a response too. */
    void probeAgents() throws InterruptedException {
        callAgents(AgentHandle::pollProgress, (_, _) -> {});
    }

    AgentGroup selectRange(int fromIndex, int toIndex) {
        return new AgentGroup(agents.subList(fromIndex, toIndex), timeout);
    }

    /** Returns each agent's result, or throws {@link RunAbortedException} if any call fails. */
    <R> List<R> callAll(Function<AgentHandle, R> call) throws InterruptedException {
        NavigableMap<Integer, String> problems = new TreeMap<>();
        List<R> results = callAgents(call, problems::put);
        if (!problems.isEmpty()) {
            throw new RunAbortedException(problems.firstEntry().getValue(), List.copyOf(problems.keySet()));
        }
        return results;
    }

    /** Returns the results of the calls that succeed. */
    <R> List<R> callAvailable(Function<AgentHandle, R> call) throws InterruptedException {
        return callAgents(call, (_, problem) -> LOG.warn(problem));
    }

    void sendToAll(Consumer<AgentHandle> command) throws InterruptedException {
        callAll(toCall(command));
    }

    void sendToAvailable(Consumer<AgentHandle> command) throws InterruptedException {
        callAvailable(toCall(command));
    }

    private <R> List<R> callAgents(Function<AgentHandle, R> call, BiConsumer<Integer, String> problemHandler)
            throws InterruptedException {
        Map<AgentHandle, String> refusals = new ConcurrentHashMap<>();
        List<Future<R>> futures = ParallelCalls.callTargets(agents, timeout, agent -> retryCall(agent, call, refusals));
        futures.forEach(AgentGroup::checkEpoch);
        List<R> results = new ArrayList<>();
        for (int index = 0; index < futures.size(); index++) {
            Future<R> future = futures.get(index);
            AgentHandle agent = agents.get(index);
            String name = "agent " + agent.getIndex();
            String refusal = refusals.get(agent);
            agent.setSilent(future.isCancelled() && refusal == null);
            switch (future.state()) {
                case SUCCESS -> results.add(future.resultNow());
                case FAILED ->
                    problemHandler.accept(
                            agent.getIndex(),
                            name + " failed: " + future.exceptionNow().getMessage());
                case CANCELLED, RUNNING ->
                    problemHandler.accept(
                            agent.getIndex(),
                            refusal == null
                                    ? name + " did not answer within " + Durations.format(timeout)
                                    : "the witness was unavailable to " + name + " for " + Durations.format(timeout)
                                            + ": " + refusal);
            }
        }
        return results;
    }

    /** {@code refusals} holds the agent's last response for as long as that is a 503. */
    private static <R> R retryCall(AgentHandle agent, Function<AgentHandle, R> call, Map<AgentHandle, String> refusals)
            throws InterruptedException {
        while (true) {
            try {
                return call.apply(agent);
            } catch (NoResponseException _) {
                refusals.remove(agent);
            } catch (HttpStatusException e) {
                // An agent answers 503 while its seal waits for the witness.
                if (e.getStatus() != HttpURLConnection.HTTP_UNAVAILABLE) {
                    throw e;
                }
                refusals.put(agent, String.valueOf(e.getMessage()));
            }
            Thread.sleep(RETRY_INTERVAL);
        }
    }

    private static void checkEpoch(Future<?> future) {
        if (future.state() == Future.State.FAILED
                && future.exceptionNow() instanceof HttpStatusException refusal
                && refusal.getStatus() == HttpURLConnection.HTTP_CONFLICT) {
            throw new StaleEpochException(refusal);
        }
    }

    private static Function<AgentHandle, AgentHandle> toCall(Consumer<AgentHandle> command) {
        return agent -> {
            command.accept(agent);
            return agent;
        };
    }
}
