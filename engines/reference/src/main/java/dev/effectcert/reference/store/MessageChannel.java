package dev.effectcert.reference.store;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Messages on a socket. Each is a RESP array of three strings: the name of the operation, the id that a reply shares
 * with its request, and the body. One thread receives, and any thread sends without blocking: a writer thread coalesces
 * whatever is queued into one write.
 */
public final class MessageChannel implements AutoCloseable {
    private static final int MAX_MESSAGE_BYTES = 32 * 1024 * 1024;
    private static final int STRINGS_PER_MESSAGE = 3;
    private static final int MAX_LENGTH_DIGITS = 10;
    private static final String LINE_END = "\r\n";
    private static final int MAX_QUEUED_MESSAGES = 16 * 1024;

    private final Socket socket;
    private final DataInputStream input;
    private final BlockingQueue<Message> outgoing = new LinkedBlockingQueue<>(MAX_QUEUED_MESSAGES);
    private final Thread writer;

    /** The store answered with a RESP error, which has no id and so may answer any pending request. */
    static final class ErrorReplyException extends IOException {
        private static final long serialVersionUID = 1;
    }

    public record Message(long id, @Nullable Object body) {}

    public MessageChannel(Socket socket) throws IOException {
        this.socket = socket;
        socket.setTcpNoDelay(true);
        socket.setKeepAlive(true);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        writer = Thread.startVirtualThread(this::writeMessages);
    }

    /** Queues {@code message}. A full queue closes the channel, after which the client reconnects and resends. */
    public void sendMessage(Message message) {
        if (!outgoing.offer(message)) {
            close();
        }
    }

    public Message receiveMessage() throws IOException {
        if (readLength('*') != STRINGS_PER_MESSAGE) {
            throw new IOException("a message does not have " + STRINGS_PER_MESSAGE + " strings");
        }
        // The body repeats the operation.
        readString();
        long id = parseNumber(new String(readString(), StandardCharsets.US_ASCII));
        return new Message(id, MessageCodec.decodeMessage(readString()));
    }

    @Override
    public void close() {
        writer.interrupt();
    }

    private byte[] readString() throws IOException {
        byte[] string = new byte[readLength('$')];
        input.readFully(string);
        input.skipNBytes(LINE_END.length());
        return string;
    }

    private int readLength(char expectedType) throws IOException {
        byte type = input.readByte();
        if (type == '-') {
            throw new ErrorReplyException();
        }
        if (type != expectedType) {
            throw new IOException("a value does not have the type " + expectedType);
        }
        StringBuilder digits = new StringBuilder();
        for (int digit = input.readByte();
                digit != '\r' && digits.length() < MAX_LENGTH_DIGITS;
                digit = input.readByte()) {
            digits.append((char) digit);
        }
        input.readByte();
        long length = parseNumber(digits.toString());
        if (length < 0 || length > MAX_MESSAGE_BYTES) {
            throw new IOException("length " + length + " is not from 0 to " + MAX_MESSAGE_BYTES);
        }
        return (int) length;
    }

    private static long parseNumber(String digits) throws IOException {
        try {
            return Long.parseLong(digits);
        } catch (NumberFormatException e) {
            throw new IOException("a message has a malformed number", e);
        }
    }

    private static void writeMessage(OutputStream output, Message message) throws IOException {
        String operation =
                message.body() instanceof Request request ? request.getClass().getSimpleName() : "Reply";
        String id = Long.toString(message.id());
        byte[] body = MessageCodec.encodeMessage(message.body());
        String prefix = String.join(
                LINE_END,
                "*" + STRINGS_PER_MESSAGE,
                "$" + operation.length(),
                operation,
                "$" + id.length(),
                id,
                "$" + body.length,
                "");
        output.write(prefix.getBytes(StandardCharsets.US_ASCII));
        output.write(body);
        output.write(LINE_END.getBytes(StandardCharsets.US_ASCII));
    }

    private void writeMessages() {
        try (socket) {
            OutputStream output = new BufferedOutputStream(socket.getOutputStream());
            while (true) {
                writeMessage(output, outgoing.take());
                if (outgoing.isEmpty()) {
                    output.flush();
                }
            }
        } catch (IOException | InterruptedException _) {
            // The socket is now closed, so the receiving thread gets the failure.
        }
    }
}
