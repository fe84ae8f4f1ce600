package dev.effectcert.proxy.framing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;

/** The requests that have started and not ended. */
final class PendingShapes implements RequestListener {
    private final List<Request> pending = new ArrayList<>();
    private final List<Request> started = new ArrayList<>();

    @Override
    public void onRequestStarted(Request request) {
        pending.add(request);
        started.add(request);
    }

    @Override
    public void onRequestEnded(Request request) {
        // The framer would take an exception for a parse failure, but does not catch an error.
        if (!pending.remove(request)) {
            throw new AssertionError("a request that is not pending has ended");
        }
    }

    List<Request> listStarted() {
        return started;
    }

    /** Also checks the prefix by which the judge recognizes an unframed request. */
    List<String> listShapes() {
        assertThat(pending)
                .allMatch(
                        request -> request.isFramed() != request.computeShape().startsWith("bytes"));
        return pending.stream().map(Request::computeShape).toList();
    }
}
