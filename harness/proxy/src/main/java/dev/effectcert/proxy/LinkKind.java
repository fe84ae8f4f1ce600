package dev.effectcert.proxy;

/** What a link of a host carries. */
public enum LinkKind {
    SERVICE,
    CLAIM,
    OUTGOING_PEER,
    INCOMING_PEER,
    /** A member of a service has dialed the host. */
    INCOMING_SERVICE;

    /** Returns whether the host is the server. */
    public boolean isIncoming() {
        return this == INCOMING_PEER || this == INCOMING_SERVICE;
    }

    Flow getFlow(boolean fromClient) {
        boolean fromHost = fromClient != isIncoming();
        return switch (this) {
            case SERVICE, CLAIM, INCOMING_SERVICE -> fromHost ? Flow.TO_SERVICES : Flow.FROM_SERVICES;
            case OUTGOING_PEER, INCOMING_PEER -> fromHost ? Flow.TO_PEERS : Flow.FROM_PEERS;
        };
    }
}
