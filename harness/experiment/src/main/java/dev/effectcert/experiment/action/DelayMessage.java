package dev.effectcert.experiment.action;

import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.MessageInterceptor.Decision;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Holds one message, with whatever follows it on its connection or stream. The host's other traffic flows. */
final class DelayMessage implements Action {
    private final ActionContext context;
    private @Nullable CompletableFuture<?> release;

    DelayMessage(ActionContext context) {
        this.context = context;
    }

    /** Delays a message that has been waiting at its point. */
    static DelayMessage extendHold(ActionContext context) {
        var _ = context.holds()
                .holdMessage(Objects.requireNonNull(context.trigger().message()));
        return new DelayMessage(context);
    }

    @Override
    public Decision interceptMessage(Message message) {
        return context.trigger().isMessage(message) ? context.holds().holdMessage(message) : Decision.PASS;
    }

    @Override
    public Status confirmAction() {
        return Status.APPLIED;
    }

    @Override
    public boolean healAction() {
        if (release == null) {
            release = context.holds()
                    .releaseMessages(
                            List.of(Objects.requireNonNull(context.trigger().message())));
        }
        return release.isDone();
    }
}
