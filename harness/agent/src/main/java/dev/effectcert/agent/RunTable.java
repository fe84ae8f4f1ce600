package dev.effectcert.agent;

import dev.effectcert.agent.api.AgentEndpoints.Caller;
import dev.effectcert.transport.HttpStatusException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The runs of an agent, each fenced by the highest coordinator epoch seen for it. Thread-safe. */
final class RunTable implements AutoCloseable {
    // The entry of a released run stays, so that a delayed assignment cannot start the run again.
    private final Map<String, RunEntry> entries = new ConcurrentHashMap<>();

    /** Guarded by its own monitor, so that one run's slow start or release delays no other run. */
    private static final class RunEntry {
        private long epoch = Long.MIN_VALUE;
        private boolean released;
        private volatile @Nullable RunSession session;

        synchronized void closeSession() {
            released = true;
            if (session != null) {
                session.close();
                session = null;
            }
        }
    }

    RunSession openSession(Caller caller, Supplier<RunSession> factory) {
        RunEntry entry = entries.computeIfAbsent(caller.runId(), _ -> new RunEntry());
        synchronized (entry) {
            checkEpoch(entry, caller);
            if (entry.session == null && !entry.released) {
                entry.session = factory.get();
            }
            return getSession(caller);
        }
    }

    RunSession getSession(Caller caller) {
        RunEntry entry = entries.getOrDefault(caller.runId(), new RunEntry());
        synchronized (entry) {
            checkEpoch(entry, caller);
            return getSession(caller.runId());
        }
    }

    /** For the other agents of the run, which have no epoch. */
    RunSession getSession(String runId) {
        RunEntry entry = entries.getOrDefault(runId, new RunEntry());
        synchronized (entry) {
            if (entry.session == null) {
                throw new HttpStatusException(
                        404,
                        "run " + runId + (entry.released ? " has been released" : " is not assigned to this agent"));
            }
            return entry.session;
        }
    }

    /** Returns whether this process has been asked to open or release the run. */
    boolean containsRun(String runId) {
        return entries.containsKey(runId);
    }

    void forEachSession(Consumer<RunSession> action) {
        for (RunEntry entry : entries.values()) {
            RunSession session = entry.session;
            if (session != null) {
                action.accept(session);
            }
        }
    }

    void releaseSession(Caller caller) {
        RunEntry entry = entries.computeIfAbsent(caller.runId(), _ -> new RunEntry());
        synchronized (entry) {
            if (caller.epoch() != Caller.ANY_EPOCH) {
                checkEpoch(entry, caller);
            }
            RunSession session = entry.session;
            entry.closeSession();
            if (session != null) {
                session.deleteFiles();
            }
        }
    }

    @Override
    public void close() {
        entries.values().forEach(RunEntry::closeSession);
    }

    private static void checkEpoch(RunEntry entry, Caller caller) {
        if (caller.epoch() < entry.epoch) {
            throw new HttpStatusException(
                    409, "epoch %d of run %s is lower than %d".formatted(caller.epoch(), caller.runId(), entry.epoch));
        }
        entry.epoch = caller.epoch();
    }
}
