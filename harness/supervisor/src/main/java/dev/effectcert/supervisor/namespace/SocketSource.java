package dev.effectcert.supervisor.namespace;

import java.io.Closeable;
import java.io.IOException;

/** Supplies unbound, non-blocking TCP sockets of another network namespace. Thread-safe. */
interface SocketSource extends Closeable {
    /** Returns the descriptor of a socket that no other process holds. The caller closes it. */
    int takeSocket() throws IOException;
}
