package dev.effectcert.proxy;

/** What a link of a host carries. */
public enum LinkKind {
    SERVICE,
    CLAIM,
    OUTGOING_PEER,
    /** The only kind on which the host is the server. */
    INCOMING_PEER;

    Flow getFlow(boolean fromClient) {
        return switch (this) {
            case SERVICE, CLAIM -> fromClient ? Flow.TO_SERVICES : Flow.FROM_SERVICES;
            case OUTGOING_PEER -> fromClient ? Flow.TO_PEERS : Flow.FROM_PEERS;
            case INCOMING_PEER -> fromClient ? Flow.FROM_PEERS : Flow.TO_PEERS;
        };
    }
}
