package dev.effectcert.proxy.message;

/**
 * The result of holding a message.
 *
 * @param blockedMessageCount the number of later messages that waited behind it
 * @param isConnectionOpen false if an end closed or reset the connection during the hold, other than by the
 *     server's end of file behind its held message
 */
public record ReleasedMessage(Message message, int blockedMessageCount, boolean isConnectionOpen) {}
