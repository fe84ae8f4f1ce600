package dev.effectcert.experiment.action;

import dev.effectcert.evidence.event.StoreErrorEvent.RejectionsEnded;
import dev.effectcert.experiment.interpreter.state.Stopwatch;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.MessageInterceptor.Decision;
import dev.effectcert.proxy.message.Rejectability;
import java.util.Objects;

/** Answers requests of one process with the store's transient error. The proxy records each error as it sends it. */
final class RejectRequests implements Action {
    enum Scope {
        /** Only the request at the point. */
        REQUEST,
        /** The first later request that names the workflow, or that no idle host sends. */
        NEXT_REQUEST,
        /** That request, and each later one of its shape. */
        SHAPE,
        ALL
    }

    private final ActionContext context;
    private final Scope scope;
    private final Stopwatch age;
    private final Status status;
    private boolean hasRejected;
    private boolean isHealed;

    RejectRequests(ActionContext context, Scope scope) {
        this.context = context;
        this.scope = scope;
        age = context.startStopwatch();
        status = scope == Scope.ALL || scope == Scope.NEXT_REQUEST
                ? Status.APPLIED
                : switch (getRequest().rejectability()) {
                    case REJECTABLE -> Status.APPLIED;
                    case PARTLY_FORWARDED -> Status.FAILED;
                    case NEVER -> Status.INAPPLICABLE;
                };
    }

    @Override
    public Decision interceptMessage(Message message) {
        boolean isInScope = switch (scope) {
            case REQUEST -> context.trigger().isMessage(message);
            case SHAPE -> message.shape().equals(getRequest().shape());
            case NEXT_REQUEST ->
                !hasRejected
                        && (!context.holds().isIdleTraffic(message)
                                || message.content()
                                        .contains(context.workflow()
                                                .getDeclaration()
                                                .id()));
            case ALL -> true;
        };
        // A host that exits upon an error must be able to start again.
        boolean isRejected = isInScope
                && status == Status.APPLIED
                && !isHealed
                && message.rejectability() == Rejectability.REJECTABLE
                && context.cell()
                        .getSender(message.host())
                        .equals(context.trigger().sender());
        hasRejected |= isRejected;
        return isRejected ? Decision.REJECT : Decision.PASS;
    }

    @Override
    public Status confirmAction() {
        return status;
    }

    @Override
    public boolean isReadyToHeal() {
        return scope != Scope.NEXT_REQUEST
                || hasRejected
                || age.hasReached(context.times().getRenewalBound());
    }

    @Override
    public boolean hasActed() {
        return hasRejected;
    }

    @Override
    public boolean healAction() {
        if (!isHealed && hasRejected && (scope == Scope.SHAPE || scope == Scope.ALL)) {
            context.cell()
                    .getRecorder()
                    .recordEvent(new RejectionsEnded(
                            context.trigger().sender(),
                            scope == Scope.ALL ? null : getRequest().shape(),
                            age.getElapsedTime().toNanos()));
        }
        isHealed = true;
        return true;
    }

    private Message getRequest() {
        return Objects.requireNonNull(context.trigger().message());
    }
}
