package dev.effectcert.agent;

import dev.effectcert.agent.api.task.TaskId;
import dev.effectcert.agent.api.task.TaskStatus;
import dev.effectcert.agent.api.task.WorkItem;
import dev.effectcert.agent.task.TaskDeployment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link TaskSession} that opens and closes in the background, so that no order waits for it. Thread-safe. */
final class AgentTask implements TaskDeployment {
    private static final Logger LOG = LoggerFactory.getLogger(AgentTask.class);

    private final TaskId id;
    private final Runnable cleanup;
    private final CompletableFuture<TaskSession> opening;
    private final CompletableFuture<Boolean> closure = new CompletableFuture<>();
    /** Completes after every command so far, which keeps their order. */
    private CompletableFuture<TaskSession> commands;

    private boolean isStopped;

    /** {@code cleanup} runs once the session is closed, even if it never opened. */
    AgentTask(TaskId id, Supplier<TaskSession> opener, Runnable cleanup) {
        this.id = id;
        this.cleanup = cleanup;
        opening = CompletableFuture.supplyAsync(opener, Thread::startVirtualThread);
        commands = opening.whenComplete((_, failure) -> {
            if (failure != null) {
                LOG.error("Cannot start {}", id, failure);
            }
        });
    }

    @Override
    public void addItem(WorkItem item) {
        sendCommand(session -> session.addItem(item));
    }

    @Override
    public void allowPhases(int phaseLimit) {
        sendCommand(session -> session.getWork().allowPhases(phaseLimit));
    }

    @Override
    public void skipWork() {
        sendCommand(session -> session.getWork().skipRemainingWork());
    }

    @Override
    public void startQuietWindow() {
        sendCommand(TaskSession::startQuietWindow);
    }

    @Override
    public void prepareSeal() {
        sendCommand(session -> session.getSeal().prepareSeal());
    }

    @Override
    public void abortSeal() {
        sendCommand(session -> session.getSeal().abortSeal());
    }

    @Override
    public void commitSeal() {
        sendCommand(session -> session.getSeal().commitSeal());
    }

    @Override
    public void abortTask() {
        sendCommand(TaskSession::abortTask);
    }

    @Override
    public synchronized TaskStatus getStatus() {
        if (isStopped) {
            return TaskStatus.createFailed(id, "task " + id.number() + " was stopped");
        }
        return switch (commands.state()) {
            case SUCCESS -> commands.resultNow().getStatus();
            case RUNNING -> new TaskStatus(id, TaskStatus.Stage.ACTIVE, 0, 0, List.of());
            case FAILED, CANCELLED ->
                TaskStatus.createFailed(id, "task " + id.number() + " did not start: " + commands.exceptionNow());
        };
    }

    @Override
    public synchronized void stopDeployment() {
        if (!isStopped) {
            isStopped = true;
            var _ = commands.handleAsync((_, _) -> closeSession(), Thread::startVirtualThread)
                    .whenComplete((_, failure) -> {
                        if (failure != null) {
                            LOG.warn("Cannot stop {}", id, failure);
                        }
                        closure.complete(true);
                    });
        }
    }

    /** Completes once the task has been stopped, and its processes are gone. */
    CompletableFuture<?> getClosure() {
        return closure;
    }

    synchronized boolean isStopped() {
        return isStopped;
    }

    synchronized void sendCommand(Consumer<TaskSession> command) {
        if (!isStopped) {
            commands = commands.thenApply(session -> {
                command.accept(session);
                return session;
            });
        }
    }

    private boolean closeSession() {
        if (opening.state() == Future.State.SUCCESS) {
            opening.resultNow().close();
        }
        cleanup.run();
        return true;
    }
}
