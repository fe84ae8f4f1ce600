package dev.effectcert.proxy.framing;

/** What the messages of a connection have said about its end. After any notice, either side may close first. */
public enum CloseNotice {
    NONE,
    /** The connection carried one request that gets no reply by design, such as PostgreSQL's CancelRequest. */
    ONE_WAY_REQUEST,
    /** The client announced the end, for example by {@code QUIT}. */
    BY_CLIENT,
    /** The server announced the end without an error, for example by {@code Connection: close}. */
    BY_SERVER,
    /** The server announced the end by an error that answers no request. */
    ERROR,
    /** The server announced the end by an error that answers a request or refuses the connection. */
    ERROR_REPLY;

    public boolean isError() {
        return this == ERROR || this == ERROR_REPLY;
    }

    /** Returns the notice that holds after {@code later}. An error prevails, and otherwise the first notice does. */
    CloseNotice combineWith(CloseNotice later) {
        return this == NONE || later == ERROR_REPLY || (later == ERROR && this != ERROR_REPLY) ? later : this;
    }
}
