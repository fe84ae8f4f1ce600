package dev.effectcert.proxy.framing;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs each test with whole messages, and with one byte in each read. */
@ParameterizedClass(name = "maxReadBytes={0}")
@ValueSource(ints = {1, Integer.MAX_VALUE})
abstract class FramerFixture implements RequestListener {
    @Parameter
    int maxReadBytes;

    final Framer framer = new DetectingFramer(this);
    private final List<Request> pending = new ArrayList<>();

    @Override
    public void onRequestStarted(Request request) {
        pending.add(request);
    }

    @Override
    public void onRequestEnded(Request request) {
        // The framer would take an exception for a parse failure, but does not catch an error.
        if (!pending.remove(request)) {
            throw new AssertionError("a request that is not pending has ended");
        }
    }

    List<String> listPendingShapes() {
        return pending.stream().map(Request::computeShape).toList();
    }

    /** Returns whether the last read held part of a request. */
    boolean sendFromClient(ByteBuf... parts) {
        return sendData(framer::readClientData, parts);
    }

    boolean sendFromServer(ByteBuf... parts) {
        return sendData(framer::readServerData, parts);
    }

    void sendFromClient(String text) {
        sendFromClient(encodeText(text));
    }

    void sendFromServer(String text) {
        sendFromServer(encodeText(text));
    }

    static ByteBuf encodeText(String text) {
        return Unpooled.wrappedBuffer(text.getBytes(StandardCharsets.ISO_8859_1));
    }

    private boolean sendData(Predicate<ByteBuf> reader, ByteBuf... parts) {
        ByteBuf data = Unpooled.copiedBuffer(parts);
        boolean isMessage = false;
        while (data.isReadable()) {
            isMessage = reader.test(data.readSlice(Math.min(maxReadBytes, data.readableBytes())));
        }
        return isMessage;
    }
}
