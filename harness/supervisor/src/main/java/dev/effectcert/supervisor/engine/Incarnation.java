package dev.effectcert.supervisor.engine;

import dev.effectcert.supervisor.process.ProcessGroup;
import dev.effectcert.supervisor.task.Waits;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/** One start of a host or service. Its monitor orders the ready record before the exit record. Thread-safe. */
public final class Incarnation {
    private final int number;
    private final EngineCommand command;
    private final ProcessGroup process;
    private final long outputOffset;
    private final BooleanSupplier powerLoss;
    private final CompletableFuture<Integer> recordedExit = new CompletableFuture<>();
    private volatile boolean wasReady;
    private volatile boolean exitRequested;

    /** {@code powerLoss} follows each crash, and returns whether it has landed. */
    Incarnation(int number, EngineCommand command, ProcessGroup process, long outputOffset, BooleanSupplier powerLoss) {
        this.outputOffset = outputOffset;
        this.powerLoss = powerLoss;
        this.number = number;
        this.command = command;
        this.process = process;
    }

    /** Sends SIGKILL, and drops the unsynced writes on a volatile disk. Returns whether both landed, once the exit is recorded. */
    public boolean killProcess() {
        return endProcess() && powerLoss.getAsBoolean();
    }

    private boolean endProcess() {
        boolean wasAlive = requestExit();
        if (!process.kill()) {
            return false;
        }
        awaitExit();
        return wasAlive;
    }

    /** Kills the process unless it has exited. This is no fault, and drops no write. */
    public void ensureExited() {
        if (!endProcess() && !hasExited()) {
            throw new IllegalStateException(command.processName() + " is still running after SIGKILL");
        }
    }

    /** Sends SIGTERM. The future completes once the whole group's exit is recorded, with whether the signal found the process alive. */
    public CompletableFuture<Boolean> terminateProcess() {
        boolean wasAlive = requestExit();
        process.terminate();
        return recordedExit.thenApply(_ -> wasAlive);
    }

    /** Sends SIGSTOP, and returns whether the process is confirmed to have stopped. */
    public boolean pauseProcess() {
        return process.pause();
    }

    public void resumeProcess() {
        process.resume();
    }

    /** Returns whether the exit was recorded within {@code timeout}. */
    public boolean awaitExit(Duration timeout) {
        return Waits.awaitCompletion(recordedExit, timeout);
    }

    int awaitExit() {
        return Waits.awaitResult(recordedExit);
    }

    public int getNumber() {
        return number;
    }

    ProcessGroup getProcess() {
        return process;
    }

    EngineCommand getCommand() {
        return command;
    }

    /** Returns where its output begins in the log, which all incarnations of the process share. */
    long getOutputOffset() {
        return outputOffset;
    }

    public boolean hasExited() {
        return recordedExit.isDone();
    }

    public boolean isExitRequested() {
        return exitRequested;
    }

    public boolean isReady() {
        return wasReady && !hasExited();
    }

    /** Calls {@code listener} the first time. Returns false if the process has exited. */
    synchronized boolean markReady(Runnable listener) {
        if (!wasReady && !hasExited()) {
            listener.run();
            wasReady = true;
        }
        return isReady();
    }

    /**
     * Waits for the exit, and passes its code and whether it was requested to {@code listener}.
     *
     * @return whether a ready process exited by itself
     */
    boolean observeExit(BiConsumer<Integer, Boolean> listener) {
        int exitCode = Waits.awaitResult(process.onExit());
        synchronized (this) {
            listener.accept(exitCode, exitRequested);
            recordedExit.complete(exitCode);
            return wasReady && !exitRequested;
        }
    }

    private synchronized boolean requestExit() {
        boolean isAlive = process.isAlive();
        if (isAlive) {
            exitRequested = true;
        }
        return isAlive;
    }
}
