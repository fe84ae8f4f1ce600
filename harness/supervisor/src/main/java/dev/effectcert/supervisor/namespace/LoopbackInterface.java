package dev.effectcert.supervisor.namespace;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.net.Inet4Address;
import java.util.Arrays;
import java.util.function.Consumer;

/** Configures the loopback interface in the namespace of a socket. */
final class LoopbackInterface {
    private static final int SIOCSIFFLAGS = 0x8914;
    private static final int SIOCSIFADDR = 0x8916;
    private static final int SIOCSIFNETMASK = 0x891c;
    private static final int IFREQ_BYTES = 40;
    private static final int IFREQ_VALUE_OFFSET = 16;
    private static final int SIN_ADDR_OFFSET = 4;
    private static final short IFF_UP = 1;

    private LoopbackInterface() {}

    static void enableInterface(int socket) throws IOException {
        sendRequest(socket, SIOCSIFFLAGS, "lo", value -> value.set(ValueLayout.JAVA_SHORT, 0, IFF_UP));
    }

    /** Makes {@code address} the source of each connection to an address with the same first {@code prefixBytes}. */
    static void addAddress(int socket, Inet4Address address, int prefixBytes) throws IOException {
        byte[] mask = new byte[4];
        Arrays.fill(mask, 0, prefixBytes, (byte) 0xff);
        sendAddress(socket, SIOCSIFADDR, address.getAddress());
        sendAddress(socket, SIOCSIFNETMASK, mask);
    }

    private static void sendAddress(int socket, int request, byte[] address) throws IOException {
        sendRequest(socket, request, "lo:1", value -> {
            value.set(ValueLayout.JAVA_SHORT, 0, (short) NamespaceBroker.AF_INET);
            value.asSlice(SIN_ADDR_OFFSET).copyFrom(MemorySegment.ofArray(address));
        });
    }

    private static void sendRequest(int socket, int request, String interfaceName, Consumer<MemorySegment> valueWriter)
            throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment argument = arena.allocate(IFREQ_BYTES, Long.BYTES);
            argument.setString(0, interfaceName);
            valueWriter.accept(argument.asSlice(IFREQ_VALUE_OFFSET));
            Libc.callFunction("ioctl", socket, request, argument.address());
        }
    }
}
