package dev.effectcert.proxy.framing;

import dev.effectcert.proxy.message.Message.Outcome;
import dev.effectcert.proxy.message.Protocol;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Frames the MongoDB protocol, in which a reply has the id of its request. A driver's {@code hello} is not a request,
 * because the server answers it only when the topology changes or seconds have passed.
 */
final class MongoFramer implements Framer {
    private static final int HEADER_BYTES = 16;
    private static final int MAX_PREFIX_BYTES = 512;
    private static final int OP_REPLY = 1;
    private static final int OP_QUERY = 2004;
    private static final int OP_COMPRESSED = 2012;
    private static final int OP_MSG = 2013;
    private static final int CHECKSUM_FLAG = 1;
    /** On a request, it means that no reply follows. */
    private static final int MORE_TO_COME_FLAG = 2;

    private static final Pattern MONITORING_COMMAND = Pattern.compile("(?i)hello|ismaster");
    /** Whether a driver adds these depends on the state of its session. */
    private static final Set<String> SESSION_FIELDS =
            Set.of("?", "$db", "lsid", "id", "txnNumber", "$clusterTime", "clusterTime", "signature", "hash", "keyId");

    private static final Pattern EMPTY_RESULT = Pattern.compile("Batch\\x00\\x05\\x00{4}|\\x10n\\x00{5}");

    private final PendingRequests pending;
    private final @Nullable MessageSplitter splitter;
    private final Map<Integer, Request> requestsById = new HashMap<>();
    private final Messages clientMessages = new ClientMessages();
    private final Messages serverMessages = new ServerMessages();
    private @Nullable Exchange transactionStart;
    private final ByteBuf lastReplyPrefix = Unpooled.buffer(0);
    private boolean hasRequest;

    MongoFramer(PendingRequests pending, @Nullable MessageSplitter splitter) {
        this.pending = pending;
        this.splitter = splitter;
    }

    @Override
    public boolean readClientData(ByteBuf data) {
        hasRequest = true;
        clientMessages.readData(data);
        return hasRequest;
    }

    @Override
    public boolean readServerData(ByteBuf data) {
        return serverMessages.containsMessage(data);
    }

    @Override
    public CloseNotice getCloseNotice() {
        return FatalErrors.matchesMongo(lastReplyPrefix) ? CloseNotice.ERROR_REPLY : CloseNotice.NONE;
    }

    /** A header is the length of the message, its id, the id of its request and an operation code. */
    private abstract static class Messages extends FrameReader {
        Messages() {
            super(HEADER_BYTES);
        }

        @Override
        int readHeader(ByteBuf header) {
            int operation = header.getIntLE(12);
            FramingException.refuseFeature(operation == OP_COMPRESSED, "MongoDB's compression");
            FramingException.require(
                    operation == OP_MSG || operation == OP_QUERY || operation == OP_REPLY,
                    "a message has an unknown operation code");
            return header.getIntLE(0) - HEADER_BYTES;
        }
    }

    private final class ClientMessages extends Messages {
        @Override
        int getCopyLimit(ByteBuf header) {
            return splitter == null ? MAX_PREFIX_BYTES : Segmenter.MAX_CONTENT_BYTES;
        }

        @Override
        void readFrame(ByteBuf header, ByteBuf body) {
            int flags = body.readIntLE();
            // Only the handshake still uses OP_QUERY.
            String command = header.getIntLE(12) == OP_MSG ? readCommand(body) : "hello";
            if (MONITORING_COMMAND.matcher(command).matches()) {
                hasRequest = false;
                if (splitter != null) {
                    splitter.endClientControl(getUnreadBytes());
                }
                return;
            }
            Request request = new Request(Shapes::removeIds, command.getBytes(StandardCharsets.ISO_8859_1));
            if ((flags & MORE_TO_COME_FLAG) == 0) {
                requestsById.put(header.getIntLE(4), pending.startRequest(request));
            }
            if (splitter != null) {
                body.writerIndex(body.writerIndex() - ((flags & CHECKSUM_FLAG) == 0 ? 0 : Integer.BYTES));
                splitter.endRequest(getUnreadBytes(), request, createExchange(splitter, request, collectNames(body)));
            }
        }

        /** Each command of a transaction, its commit included, has the field {@code autocommit}. */
        private Exchange createExchange(MessageSplitter messages, Request request, Set<String> names) {
            Exchange exchange = messages.createExchange(Protocol.MONGODB, computeShape(request, names));
            if (names.contains("startTransaction")) {
                transactionStart = exchange;
            }
            return names.contains("autocommit") && transactionStart != null
                    ? exchange.joinTransaction(transactionStart)
                    : exchange;
        }

        /** A section is the command's document, of kind 0, or a named sequence of documents. */
        private static String readCommand(ByteBuf sections) {
            ByteBuf section = sections.slice();
            return section.readByte() == 0 ? BsonFields.readCommand(section) : "bulk write";
        }

        /** Field names tell one update of a collection from another. Some drivers send them in a random order. */
        private static Set<String> collectNames(ByteBuf sections) {
            Set<String> names = new TreeSet<>();
            while (sections.isReadable()) {
                if (sections.readByte() == 0) {
                    BsonFields.collectNames(sections, names);
                    continue;
                }
                ByteBuf documents = sections.readSlice(sections.readIntLE() - Integer.BYTES);
                documents.skipBytes(documents.bytesBefore((byte) 0) + 1);
                while (documents.isReadable()) {
                    BsonFields.collectNames(documents, names);
                }
            }
            return names;
        }

        private static String computeShape(Request request, Set<String> fieldNames) {
            Set<String> names = new TreeSet<>(fieldNames);
            String command = request.computeShape();
            names.removeIf(name -> SESSION_FIELDS.contains(name) || (command + " ").startsWith(name + " "));
            return (command + " " + String.join(" ", names)).strip();
        }
    }

    private final class ServerMessages extends Messages {
        @Override
        int getCopyLimit(ByteBuf header) {
            return MAX_PREFIX_BYTES;
        }

        @Override
        boolean isMessageFrame(ByteBuf header) {
            return requestsById.containsKey(header.getIntLE(8));
        }

        @Override
        void readFrame(ByteBuf header, ByteBuf body) {
            Request request = requestsById.remove(header.getIntLE(8));
            String prefix = body.toString(StandardCharsets.ISO_8859_1);
            if (request != null) {
                TransientError.findInMongo(prefix).ifPresent(error -> pending.reportError(request, error));
            }
            pending.endRequest(request);
            lastReplyPrefix.clear().writeBytes(body, body.readerIndex(), body.readableBytes());
            if (splitter != null) {
                Outcome outcome = EMPTY_RESULT.matcher(prefix).find() ? Outcome.NONE : Outcome.ROWS;
                splitter.endReply(
                        getUnreadBytes(),
                        request == null ? null : request.getExchange(),
                        prefix.contains("\2errmsg\0") ? Outcome.ERROR : outcome);
            }
        }
    }
}
