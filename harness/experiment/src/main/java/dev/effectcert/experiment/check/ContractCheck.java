package dev.effectcert.experiment.check;

import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.FramingLost;
import dev.effectcert.evidence.event.LinkEvent.TrafficEncrypted;
import dev.effectcert.experiment.check.PartResult.State;
import dev.effectcert.plan.Plan;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import dev.effectcert.supervisor.engine.EngineStartException;
import dev.effectcert.supervisor.engine.RunDirectory;
import dev.effectcert.supervisor.sandbox.Isolation;
import dev.effectcert.supervisor.sandbox.Sandbox;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tries each part of the engine contract once, on two hosts. It certifies nothing. The calling thread owns it. */
public final class ContractCheck {
    private final EventLog log;
    private final CheckHooks hooks;
    private final CheckDeployment deployment;
    private final CheckDriver driver;
    private final Consumer<PartResult> listener;
    private final Set<String> passedParts = new HashSet<>(Set.of("manifest"));
    private boolean hasFailed;
    private List<ConnectionEnded> faultFreeClosures = List.of();

    private ContractCheck(EventLog log, CheckHooks hooks, CheckDeployment deployment, Consumer<PartResult> listener) {
        this.log = log;
        this.hooks = hooks;
        this.deployment = deployment;
        this.listener = listener;
        driver = new CheckDriver(deployment, log);
    }

    /** {@code declaration} has the manifest's {@code ownership} and {@code timings} as they should be, if they were measured */
    public record Result(boolean hasFailed, Optional<String> declaration) {}

    /**
     * Passes the result of each part to {@code listener}.
     *
     * @param sharedNetworkCause why the nodes get no namespaces, or null if they do
     * @throws dev.effectcert.protocol.InvalidInputException if {@code manifestFile} is missing or invalid
     */
    public static Result checkEngine(
            Path manifestFile,
            RunDirectory directory,
            Isolation isolation,
            @Nullable String sharedNetworkCause,
            boolean measuresTimings,
            Consumer<PartResult> listener) {
        Manifest manifest = Manifests.load(manifestFile);
        Path buildDirectory =
                Objects.requireNonNull(manifestFile.toAbsolutePath().getParent());
        EventLog log = new EventLog();
        CheckHooks hooks = new CheckHooks();
        try (Sandbox sandbox =
                        directory.openSandbox(isolation, buildDirectory, manifest, CheckDeployment.HOSTS.size());
                CheckDeployment deployment = new CheckDeployment(
                        manifest, buildDirectory, directory, sandbox, sharedNetworkCause, hooks, log)) {
            listener.accept(new PartResult("manifest", State.OK, ""));
            ContractCheck check = new ContractCheck(log, hooks, deployment, listener);
            check.runParts();
            // The measurements take several leases, and presuppose the rest of the contract.
            Optional<String> declaration =
                    measuresTimings && !check.hasFailed ? Optional.of(check.measureTimings()) : Optional.empty();
            return new Result(check.hasFailed, declaration);
        }
    }

    private void runParts() {
        Plan plan = deployment.getContext().plan();
        WorkflowChecks workflows = new WorkflowChecks(deployment, driver);
        StepChecks steps = new StepChecks(plan, driver, hooks);
        DispatchChecks dispatches = new DispatchChecks(deployment, driver, log, hooks);
        runPart("services", "manifest", deployment::startServices);
        runPart("health", "services", deployment::startHosts);
        runPart("unknown-workflow", "health", workflows::checkUnknownStatus);
        runPart("start", "health", workflows::checkStart);
        runPart("effects", "start", workflows::checkEffects);
        runPart("effect-ids", "effects", workflows::checkEffectIds);
        runPart("status", "effects", workflows::checkStatus);
        runPart("links", "status", this::checkPlainTraffic);
        runPart("idempotent-start", "status", workflows::checkIdempotentStart);
        runPart("retry", "status", steps::checkRetry);
        runPart("awaits-dispatch", "status", dispatches::checkAwaitsDispatch);
        runPart("dispatch", "awaits-dispatch", dispatches::checkDispatch);
        runPart("claim-entry", "dispatch", dispatches::checkClaimEntry);
        runPart("claim-result", "claim-entry", dispatches::checkClaimResult);
        runPart("logical-id", "claim-result", dispatches::checkLogicalId);
        runPart("claim-link", "claim-result", dispatches::checkClaimLink);
        runPart("late-dispatch", "claim-result", dispatches::checkLateDispatch);
        runPart("assignment", "claim-result", dispatches::checkAssignment);
        runPart("gate", "status", steps::checkGate);
        if (plan.getManifest().capabilities().contains(Capability.PARALLEL_BRANCHES)) {
            runPart("parallel-branches", "gate", steps::checkParallelBranches);
        }
        new CapabilityChecks(plan.getManifest(), driver, hooks)
                .listParts()
                .forEach((part, check) -> runPart(part, "gate", check));
        faultFreeClosures = log.listClosures();
        runPart("host-restart", "status", () -> workflows.checkRestart(deployment::restartHosts));
        runPart("execution-id", "gate", () -> steps.checkExecutionId(deployment::restartHosts));
        runPart("service-restart", "host-restart", () -> workflows.checkRestart(deployment::restartServices));
        if (deployment.getContext().share().run().sharedNetworkCause() == null) {
            LinkLog links = deployment.getLinkLog();
            runPart("topology", "health", links::requirePermittedLinks, links::describeLinks);
        }
    }

    private void checkPlainTraffic() {
        log.streamEvents(FramingLost.class)
                .filter(loss -> loss.feature() != null)
                .findFirst()
                .ifPresent(loss -> {
                    throw new ContractViolationException(
                            "Host %d used %s, which hides the messages to fault. Turn it off in the engine's driver."
                                    .formatted(loss.sender().host(), loss.feature()));
                });
        log.streamEvents(TrafficEncrypted.class).findFirst().ifPresent(encryption -> {
            throw new ContractViolationException(
                    "Host %d encrypted its traffic to %s, and such a run never certifies. Turn off TLS and GSSAPI encryption between the engine's processes, as with sslmode=disable."
                            .formatted(
                                    encryption.sender().host(),
                                    Objects.requireNonNullElse(
                                            encryption.target().service(), "a peer")));
        });
    }

    private String measureTimings() {
        TimingChecks timings = new TimingChecks(deployment, driver, log, hooks, faultFreeClosures);
        runMeasurement("ack-timeout", timings::checkAckTimeout);
        runMeasurement("takeover", timings::checkTakeover);
        runMeasurement("ownership", timings::checkOwnership);
        runMeasurement("graceful-stop", timings::checkGracefulStop);
        return timings.formatDeclaration();
    }

    private void runMeasurement(String part, Function<String, PartResult> measurement) {
        AtomicReference<PartResult> measured = new AtomicReference<>();
        PartResult result = findViolation(() -> measured.set(measurement.apply(part)))
                .map(message -> new PartResult(part, State.FAILED, message))
                .orElseGet(measured::get);
        hasFailed |= result.state() == State.FAILED;
        listener.accept(result);
    }

    private void runPart(String part, String prerequisite, Runnable check) {
        runPart(part, prerequisite, check, () -> "");
    }

    /** {@code description} gives the message of a part that has passed. */
    private void runPart(String part, String prerequisite, Runnable check, Supplier<String> description) {
        if (!passedParts.contains(prerequisite)) {
            listener.accept(new PartResult(part, State.SKIPPED, "needs " + prerequisite));
            return;
        }
        Optional<String> violation = findViolation(check);
        // A refused request is the likely cause of any other violation. Effects are not the subject of "start".
        Optional<String> refusal = part.equals("start") ? Optional.empty() : findViolation(driver::requireNoRefusal);
        Optional<String> message = refusal.or(() -> violation);
        if (message.isPresent()) {
            hasFailed = true;
        } else {
            passedParts.add(part);
        }
        listener.accept(
                new PartResult(part, message.isPresent() ? State.FAILED : State.OK, message.orElseGet(description)));
    }

    private Optional<String> findViolation(Runnable check) {
        try {
            deployment.runSupervised(check);
            return Optional.empty();
        } catch (ContractViolationException | EngineStartException e) {
            return Optional.of(Objects.requireNonNull(e.getMessage()));
        }
    }
}
