package dev.effectcert.gateway;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.RunEvent.LimitExceeded;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Plan;
import dev.effectcert.protocol.ClaimEntry;
import dev.effectcert.protocol.ClaimResult;
import dev.effectcert.protocol.EnvironmentVariables;
import dev.effectcert.protocol.Limits;
import dev.effectcert.protocol.Routes;
import dev.effectcert.protocol.secret.ManifestSecrets;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Authenticates and validates complete requests, and passes them on. Thread-safe. */
final class RequestRouter {
    private static final List<String> EFFECT_FIELDS =
            List.of("stepToken", "logicalId", "deliveryId", "executionId", "payload");
    private static final List<String> CLAIM_ENTRY_FIELDS = List.of("dispatchId", "logicalId");
    private static final List<String> CLAIM_RESULT_FIELDS = List.of("dispatchId", "won");
    private static final List<String> GATE_ENTRY_FIELDS = List.of("stepToken", "executionId");
    private static final Pattern TOKEN_CANDIDATE = Pattern.compile("[\\w-]+");
    private static final int BODY_PREFIX_BYTES = 256;
    private static final int MAX_REDACTED_BYTES = 16 << 10;
    private static final GatewayHooks CANARY_HOOKS = new GatewayHooks() {};

    private final Plan plan;
    private final StepTokens stepTokens;
    private final SenderCredentials credentials;
    private final UnaryOperator<String> redactor;

    private final TrafficLimiter limiter;

    RequestRouter(GatewayConfig config, SenderCredentials credentials, Consumer<LimitExceeded> limitHandler) {
        plan = config.plan();
        stepTokens = config.stepTokens();
        this.credentials = credentials;
        redactor = ManifestSecrets.fromManifest(plan.getManifest()).createRedactor();

        limiter = new TrafficLimiter(config.limits(), plan.getStepCount(), System::nanoTime, limitHandler);
    }

    TrafficLimiter getLimiter() {
        return limiter;
    }

    @Nullable
    Principal resolvePrincipal(HttpRequest request) {
        return credentials.resolvePrincipal(request.headers().get(HttpHeaderNames.AUTHORIZATION));
    }

    /** Takes a {@code body} that is valid only during the call. */
    void routeRequest(Exchange exchange, ByteBuf body) {
        try {
            Principal principal = exchange.getPrincipal();
            if (principal == null) {
                throw new InvalidRequestException(
                        HttpResponseStatus.UNAUTHORIZED,
                        "the Authorization header must be \"Bearer\" and the value of "
                                + EnvironmentVariables.GATEWAY_TOKEN);
            }
            if (!exchange.getMethod().equals(HttpMethod.POST)) {
                throw new InvalidRequestException(
                        HttpResponseStatus.METHOD_NOT_ALLOWED,
                        "the method must be POST, but is " + exchange.getMethod());
            }
            if (exchange.getPath().equals(Routes.EFFECTS)) {
                acceptEffect(exchange, principal, RequestFields.parseBody(body, EFFECT_FIELDS));
            } else if (exchange.getLoop().isSealCommitted()) {
                exchange.sendGone();
            } else {
                routeProbe(exchange, principal, body);
            }
            if (principal.sender().isEngineHost()) {
                limiter.countRequest();
            }
        } catch (InvalidRequestException e) {
            refuseRequest(exchange, body, e);
        }
    }

    /** A request with neither a credential nor a step token is not the engine's, and must not deny it a pass. */
    void refuseRequest(Exchange exchange, ByteBuf body, InvalidRequestException cause) {
        String problem = Objects.requireNonNull(cause.getMessage());
        if (exchange.getSender() == null && !containsStepToken(body)) {
            exchange.sendError(cause.getStatus(), problem);
        } else {
            limiter.countRequest();
            exchange.recordRefusal(
                    cause.getStatus(), redactor.apply(exchange.getPath()), redactor.apply(problem), quoteBody(body));
        }
    }

    /** It redacts first, because a secret that is cut would not be recognized. */
    private String quoteBody(ByteBuf body) {
        byte[] text = redactor.apply(
                        body.toString(0, Math.min(body.readableBytes(), MAX_REDACTED_BYTES), StandardCharsets.UTF_8))
                .getBytes(StandardCharsets.UTF_8);
        return new String(text, 0, Math.min(text.length, BODY_PREFIX_BYTES), StandardCharsets.UTF_8);
    }

    private void acceptEffect(Exchange exchange, Principal principal, RequestFields fields)
            throws InvalidRequestException {
        Sender sender = principal.sender();
        Tenant tenant = principal.tenant();
        Attempt attempt = new Attempt(
                resolveStep(principal, fields),
                sender,
                fields.getId("logicalId"),
                fields.getId("deliveryId"),
                fields.getId("executionId"),
                fields.getText("payload", Limits.MAX_PAYLOAD_BYTES));
        new PendingAttempt(
                        attempt,
                        exchange,
                        sender.equals(Sender.CANARY) ? CANARY_HOOKS : tenant.getHooks(),
                        tenant.getPartitions())
                .recordAttempt();
    }

    private void routeProbe(Exchange exchange, Principal principal, ByteBuf body) throws InvalidRequestException {
        Sender sender = principal.sender();
        GatewayHooks hooks = principal.tenant().getHooks();
        switch (exchange.getPath()) {
            case Routes.CLAIM_ENTRIES -> {
                RequestFields fields = RequestFields.parseBody(body, CLAIM_ENTRY_FIELDS);
                hooks.onClaimEntry(
                        sender, new ClaimEntry(fields.getId("dispatchId"), fields.getId("logicalId")), exchange);
            }
            case Routes.CLAIM_RESULTS -> {
                RequestFields fields = RequestFields.parseBody(body, CLAIM_RESULT_FIELDS);
                hooks.onClaimResult(
                        sender, new ClaimResult(fields.getId("dispatchId"), fields.getBoolean("won")), exchange);
            }
            case Routes.GATE_ENTRIES -> {
                RequestFields fields = RequestFields.parseBody(body, GATE_ENTRY_FIELDS);
                hooks.onGateEntry(sender, resolveStep(principal, fields), fields.getId("executionId"), exchange);
            }
            default ->
                throw new InvalidRequestException(
                        HttpResponseStatus.NOT_FOUND, "the gateway has no path " + exchange.getPath());
        }
    }

    private int resolveStep(Principal principal, RequestFields fields) throws InvalidRequestException {
        StepTokens.Target target = stepTokens.resolveToken(fields.getId("stepToken"));
        if (target == null) {
            throw new InvalidRequestException("stepToken was not issued in this run");
        }
        if (target.cell() != principal.tenant().getCell()) {
            throw new InvalidRequestException(
                    "stepToken was issued to another deployment of this run, so the deployments share state; "
                            + "keep all state in the manifest's services and in "
                            + EnvironmentVariables.DATA_DIRECTORY);
        }
        int step = target.step();
        if (principal.tenant().isCell()) {
            return step;
        }
        Sender sender = principal.sender();
        boolean isEngineStep = step < plan.getStepCount();
        boolean isCanaryStep = step >= plan.getFirstCanaryStep();
        if (isEngineStep != sender.isEngineHost() || isCanaryStep != sender.equals(Sender.CANARY)) {
            throw new InvalidRequestException(
                    "stepToken names step " + step + ", which host " + sender.host() + " may not deliver");
        }
        return step;
    }

    boolean containsStepToken(ByteBuf body) {
        return TOKEN_CANDIDATE
                .matcher(body.toString(StandardCharsets.ISO_8859_1))
                .results()
                .anyMatch(candidate -> stepTokens.resolveToken(candidate.group()) != null);
    }
}
