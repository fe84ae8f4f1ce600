package dev.effectcert.supervisor.sandbox.network;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The process that creates sockets in a sandbox's network namespace. The agent cannot, since a multithreaded process
 * cannot enter the user namespace that owns it.
 */
public final class SocketBroker {
    static final int AF_INET = 2;

    private static final int BATCH_SIZE = 64;
    private static final int SOCK_STREAM = 1;
    private static final int SOCK_NONBLOCK = 0x800;

    private SocketBroker() {}

    /** Prints a line with the descriptors of new sockets. Each byte of input closes them and requests the next line. */
    public static void main(String[] arguments) throws IOException {
        while (true) {
            List<Integer> descriptors = new ArrayList<>();
            while (descriptors.size() < BATCH_SIZE) {
                descriptors.add(openSocket());
            }
            System.out.println(descriptors.stream().map(String::valueOf).collect(Collectors.joining(" ")));
            if (System.in.read() < 0) {
                return;
            }
            for (int descriptor : descriptors) {
                Libc.callFunction("close", descriptor);
            }
        }
    }

    static int openSocket() throws IOException {
        return Libc.callFunction("socket", AF_INET, SOCK_STREAM | SOCK_NONBLOCK);
    }
}
