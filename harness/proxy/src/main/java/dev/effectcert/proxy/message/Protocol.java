package dev.effectcert.proxy.message;

/** The protocol that was detected on a connection. */
public enum Protocol {
    POSTGRES,
    MYSQL,
    MONGODB,
    RESP,
    HTTP1,
    HTTP2,
    AMQP,
    /** The boundaries of messages are known, but not which of them is the reply to which. */
    WEBSOCKET,
    /** Any other protocol, TLS included. A message is a line of JSON, or else one read. */
    UNKNOWN;
}
