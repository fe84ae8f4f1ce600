package dev.effectcert.proxy.monitor;

import dev.effectcert.evidence.event.StoreErrorEvent.ErrorReply;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.proxy.framing.Request;
import dev.effectcert.proxy.framing.TransientError;
import org.jspecify.annotations.Nullable;

/** Follows the transaction of one connection, to say whose request an error has failed. Confined to its event loop. */
final class ErrorReplyMonitor {
    private static final long NO_WORKFLOW = -1;
    private static final long SEVERAL_WORKFLOWS = -2;

    /** Named since the connection was last idle outside a transaction. */
    private long workflow = NO_WORKFLOW;

    private @Nullable Long transactionStartNs;

    void noteWorkflow(long namedWorkflow) {
        workflow = workflow == NO_WORKFLOW || workflow == namedWorkflow ? namedWorkflow : SEVERAL_WORKFLOWS;
    }

    void noteReply(Request request, long requestNs, boolean hasPendingRequests) {
        if (!request.leavesTransactionOpen()) {
            transactionStartNs = null;
            workflow = hasPendingRequests ? workflow : NO_WORKFLOW;
        } else if (transactionStartNs == null) {
            transactionStartNs = requestNs;
        }
    }

    ErrorReply describeError(NodeId target, Request request, TransientError error, long nowNs) {
        return new ErrorReply(
                target,
                request.computeMessageShape(),
                error.code(),
                error.isConflict(),
                workflow < 0 || workflow > Integer.MAX_VALUE ? null : (int) workflow,
                transactionStartNs == null ? null : nowNs - transactionStartNs);
    }
}
