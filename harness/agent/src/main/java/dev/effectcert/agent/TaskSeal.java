package dev.effectcert.agent;

import dev.effectcert.agent.api.task.TaskStatus.Stage;
import dev.effectcert.experiment.run.Host;
import dev.effectcert.experiment.run.RunContext;
import dev.effectcert.gateway.Gateway;
import dev.effectcert.supervisor.task.Waits;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One member's part in the seal of a task. No method blocks. Thread-safe. */
final class TaskSeal {
    private enum State {
        OPEN,
        PREPARING,
        PREPARED,
        COMMITTING,
        SEALED
    }

    private final RunContext context;
    private final Gateway gateway;
    private final TaskWork work;
    private final BuildInventory build;
    private volatile State state = State.OPEN;
    /** A task whose processes are gone gives no coverage, so it seals without a window. */
    private volatile boolean skipsWindow;

    TaskSeal(RunContext context, TaskWork work, BuildInventory build) {
        this.context = context;
        this.work = work;
        this.build = build;
        gateway = context.gateway();
    }

    /** Applies once the quiet window has started. */
    Stage getStage() {
        return switch (state) {
            case OPEN -> work.isStopped() || hasFullWindow() ? Stage.QUIET : Stage.ACTIVE;
            // The gateway may already hold requests, and so no longer knows whether its window is full.
            case PREPARING -> Stage.ACTIVE;
            case PREPARED, COMMITTING -> Stage.PREPARED;
            case SEALED -> Stage.SEALED;
        };
    }

    boolean isSealed() {
        return state == State.SEALED;
    }

    synchronized void prepareSeal() {
        if (state == State.OPEN) {
            state = State.PREPARING;
            context.tasks().startTask(() -> state = holdRequests() ? State.PREPARED : State.OPEN);
        }
    }

    synchronized void abortSeal() {
        if (state == State.PREPARED) {
            gateway.abortSeal();
            state = State.OPEN;
        }
    }

    synchronized void commitSeal() {
        if (state == State.PREPARED) {
            state = State.COMMITTING;
            context.tasks().startTask(() -> {
                if (skipsWindow) {
                    Waits.awaitResult(gateway.forceSeal());
                } else if (Waits.awaitResult(gateway.commitSeal()).isEmpty()) {
                    throw new IllegalStateException("the quiet window restarted after the decision to seal");
                }
                state = State.SEALED;
            });
        }
    }

    private boolean hasFullWindow() {
        return gateway.getAccruedQuiet().compareTo(context.plan().getTotalQuiet()) >= 0;
    }

    private boolean holdRequests() {
        build.requireFiles();
        skipsWindow = work.isStopped();
        boolean isHeld = skipsWindow || (observeHosts(gateway::prepareSeal) && observeHosts(gateway::confirmSeal));
        gateway.findHarnessFailure().ifPresent(cause -> {
            throw new IllegalStateException(cause);
        });
        if (!isHeld) {
            gateway.abortSeal();
        }
        return isHeld;
    }

    /** A host that still hangs prolongs the quiet window only once its stall is on record. */
    private boolean observeHosts(Supplier<CompletableFuture<Boolean>> step) {
        work.listHosts().forEach(Host::recordCurrentStall);
        return Waits.awaitResult(step.get());
    }
}
