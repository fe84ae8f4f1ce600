package dev.effectcert.proxy.framing;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.function.Supplier;

/** A rejection that changes no state of the server, which therefore gets nothing. */
class LocalRejection extends Rejection {
    private final Supplier<Turn> turnFinder;
    private final Supplier<ByteBuf> replyFactory;

    LocalRejection(Supplier<Turn> turnFinder, Supplier<ByteBuf> replyFactory) {
        this.turnFinder = turnFinder;
        this.replyFactory = replyFactory;
    }

    @Override
    public final Turn findTurn() {
        return turnFinder.get();
    }

    @Override
    public ByteBuf createSubstitute(ByteBuf request) {
        return Unpooled.EMPTY_BUFFER;
    }

    @Override
    final void readReply(ByteBuf data) {
        replaceMessage(data.readableBytes(), replyFactory.get());
        completeRejection();
    }
}
