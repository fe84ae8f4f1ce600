package dev.effectcert.variants;

import dev.effectcert.protocol.Effect;
import dev.effectcert.protocol.Step;
import dev.effectcert.reference.host.HostContext;
import dev.effectcert.sdk.GatewayClient;
import dev.effectcert.sdk.HostEnvironment;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Logs each execution and each send before it happens, one JSON line per unbuffered write, so that the log survives
 * SIGKILL. Tests compare findings with it; the harness never parses it.
 */
final class GroundTruthGateway extends GatewayClient {
    private final OutputStream log;
    private volatile Function<Step, String> executionIdFactory = super::createExecutionId;

    record Entry(
            String event,
            String stepToken,
            @Nullable String logicalId,
            @Nullable String deliveryId,
            String executionId) {}

    record ClaimEntry(String event, String dispatchId, String logicalId) {}

    GroundTruthGateway(HostEnvironment environment) throws IOException {
        super(environment, HostContext.ACK_TIMEOUT, Transport.PIPELINED);
        String fileName = "ground-truth-%d-%d.jsonl".formatted(environment.getHostId(), environment.getIncarnation());
        log = new FileOutputStream(
                environment.getLogDirectory().resolve(fileName).toFile(), true);
    }

    void setExecutionIdFactory(Function<Step, String> executionIdFactory) {
        this.executionIdFactory = executionIdFactory;
    }

    @Override
    protected String createExecutionId(Step step) {
        String executionId = executionIdFactory.apply(step);
        appendEntry(new Entry("execution", step.stepToken(), null, null, executionId));
        return executionId;
    }

    @Override
    public void enterClaim(String dispatchId, String logicalId) {
        appendEntry(new ClaimEntry("claim", dispatchId, logicalId));
        super.enterClaim(dispatchId, logicalId);
        appendEntry(new ClaimEntry("release", dispatchId, logicalId));
    }

    @Override
    public void attemptDelivery(Effect effect, Duration timeout) throws IOException {
        appendEffect("send", effect);
        super.attemptDelivery(effect, timeout);
        appendEffect("ack", effect);
    }

    private void appendEffect(String event, Effect effect) {
        appendEntry(
                new Entry(event, effect.stepToken(), effect.logicalId(), effect.deliveryId(), effect.executionId()));
    }

    synchronized void appendEntry(Record entry) {
        try {
            log.write(JsonLines.encodeLine(entry));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
