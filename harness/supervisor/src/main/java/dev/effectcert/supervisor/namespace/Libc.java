package dev.effectcert.supervisor.namespace;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.StructLayout;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Calls the C library. The constants of this package are those of Linux on x86-64 and AArch64. */
public final class Libc {
    private static final StructLayout CALL_STATE = Linker.Option.captureStateLayout();
    private static final long ERRNO_OFFSET = CALL_STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));
    /** Both architectures pass integers and pointers in registers, also to a variadic function, so one signature fits all. */
    private static final MethodHandle DOWNCALL = Linker.nativeLinker()
            .downcallHandle(
                    FunctionDescriptor.of(
                            ValueLayout.JAVA_INT,
                            ValueLayout.JAVA_LONG,
                            ValueLayout.JAVA_LONG,
                            ValueLayout.JAVA_LONG,
                            ValueLayout.JAVA_LONG,
                            ValueLayout.JAVA_LONG,
                            ValueLayout.JAVA_LONG),
                    Linker.Option.captureCallState("errno"));

    private static final Map<String, MemorySegment> FUNCTIONS = new ConcurrentHashMap<>();

    private static final Charset NATIVE_CHARSET = Charset.forName(System.getProperty("native.encoding"));
    private static final int MAX_ERROR_TEXT_BYTES = 256;

    /** A function has returned -1. */
    public static final class CallException extends IOException {
        private static final long serialVersionUID = 1;

        private final int errno;

        CallException(String call, int errno) {
            super(call + " failed with errno " + errno);
            this.errno = errno;
        }

        public int getErrno() {
            return errno;
        }
    }

    private Libc() {}

    /** Calls a function of up to six {@code arguments} that returns -1 on failure. */
    public static int callFunction(String name, long... arguments) throws IOException {
        MemorySegment function =
                FUNCTIONS.computeIfAbsent(name, Linker.nativeLinker().defaultLookup()::findOrThrow);
        long[] registers = Arrays.copyOf(arguments, 6);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment state = arena.allocate(CALL_STATE);
            int result;
            try {
                result = (int) DOWNCALL.invokeExact(
                        function,
                        state,
                        registers[0],
                        registers[1],
                        registers[2],
                        registers[3],
                        registers[4],
                        registers[5]);
            } catch (Throwable e) {
                throw new IllegalStateException("cannot call " + name, e);
            }
            if (result < 0) {
                throw new CallException(
                        name + Arrays.toString(arguments), state.get(ValueLayout.JAVA_INT, ERRNO_OFFSET));
            }
            return result;
        }
    }

    /** Returns the C library's text for {@code errno}. */
    public static String describeError(int errno) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment text = arena.allocate(MAX_ERROR_TEXT_BYTES);
            callFunction("__xpg_strerror_r", errno, text.address(), MAX_ERROR_TEXT_BYTES);
            return text.getString(0);
        }
    }

    /** Returns the address of {@code text} as a C string, in the encoding of paths and arguments. */
    public static long allocateText(Arena arena, String text) throws IOException {
        if (text.indexOf('\0') >= 0) {
            throw new IOException("an argument or a variable contains a null character");
        }
        byte[] bytes = text.getBytes(NATIVE_CHARSET);
        return arena.allocateFrom(ValueLayout.JAVA_BYTE, Arrays.copyOf(bytes, bytes.length + 1))
                .address();
    }

    /** Returns the address of an array of C strings that ends with a null pointer. */
    public static long allocateTexts(Arena arena, List<String> texts) throws IOException {
        long[] addresses = new long[texts.size() + 1];
        for (int index = 0; index < texts.size(); index++) {
            addresses[index] = allocateText(arena, texts.get(index));
        }
        return arena.allocateFrom(ValueLayout.JAVA_LONG, addresses).address();
    }
}
