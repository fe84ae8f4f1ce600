package dev.effectcert.supervisor.process;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** Signals, with their Linux numbers on x86-64 and AArch64. */
enum Signal {
    KILL(9),
    TERM(15),
    CONT(18),
    STOP(19);

    private static final MethodHandle KILL_FUNCTION = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("kill"),
                    FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));

    private final int number;

    Signal(int number) {
        this.number = number;
    }

    boolean isInMask(long mask) {
        return (mask & 1L << (number - 1)) != 0;
    }

    void sendToProcess(int pid) {
        callKill(pid);
    }

    void sendToGroup(int groupId) {
        callKill(-groupId);
    }

    /** The result is ignored: a target may exit at any time, and callers confirm the outcome through /proc. */
    private void callKill(int target) {
        try {
            int _ = (int) KILL_FUNCTION.invokeExact(target, number);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call kill(%d, SIG%s)".formatted(target, this), e);
        }
    }
}
