package dev.effectcert.experiment.race;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.gateway.Gateway;
import dev.effectcert.gateway.PendingResponse;
import dev.effectcert.gateway.StepTokens;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.Race;
import dev.effectcert.protocol.ClaimEntry;
import dev.effectcert.protocol.ClaimResult;
import dev.effectcert.proxy.LinkProxy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;

/**
 * The dispatches and races of one run on this agent. Thread-safe. The gateway hooks never block; methods that dispatch or run
 * races do.
 */
public final class Races {

    private final Plan plan;
    private final LinkProxy proxy;
    private final RaceDriver driver;
    private final DispatchTable dispatches;
    private final RaceRunner runner;

    public Races(Plan plan, LinkProxy proxy, Recorder recorder, RaceDriver driver) {
        this.plan = plan;
        this.proxy = proxy;
        this.driver = driver;
        dispatches = new DispatchTable(recorder);
        runner = new RaceRunner(plan, proxy, recorder, driver, dispatches);
    }

    /** The gateway's hook for a claim entry. */
    public void enterClaim(Sender sender, ClaimEntry entry, PendingResponse response) {
        dispatches.enterClaim(sender, entry, response);
    }

    /** The gateway's hook for a claim result. */
    public void reportClaim(Sender sender, ClaimResult result, PendingResponse response) {
        dispatches.reportClaim(sender, result, response);
    }

    /** Dispatches the first step of {@code workflow} outside any race, and returns whether {@code host} accepted it. */
    public boolean dispatchStep(int workflow, int host) throws InterruptedException {
        int step = plan.getWorkflows().get(workflow).firstStep();
        return driver.sendDispatch(
                host, workflow, dispatches.addUnracedDispatch(step, host, (_, release) -> release.run()));
    }

    /** Runs the races of {@code group} that are not under load. Returns the cause if it left some out. */
    public Optional<String> runIdleRaces(HostGroup group) throws InterruptedException {
        List<Race> races = plan.getRaces().stream()
                .filter(race -> race.group() == group.index())
                .filter(race -> plan.getWorkflows().get(race.workflow()).purpose() == PlannedWorkflow.Purpose.RACE)
                .toList();
        return new RaceScheduler(races, runner::runIdleRace).runRaces();
    }

    /** Runs {@code race}, which need not be in the plan, on hosts that are in no other race. */
    public void runIdleRace(Race race) throws InterruptedException {
        runner.runIdleRace(race);
    }

    /** Estimates the number of proven races so far, for display. The judge derives the real number from evidence. */
    public int getProvenCount() {
        return runner.getProvenCount();
    }

    /** Runs a race on a load workflow that the caller has started, up to the release of its barrier. */
    public void runLoadRace(Race race) throws InterruptedException {
        runner.runLoadRace(race);
    }

    /** Runs the control races of {@code group} through {@code gateway}, whose hooks must lead to this object. */
    public void runControlRaces(HostGroup group, Gateway gateway, StepTokens stepTokens) throws InterruptedException {
        try (ControlRaces controls =
                new ControlRaces(plan.getProfile().windows(), proxy, dispatches, gateway, stepTokens)) {
            for (Race race : plan.getControlRaces()) {
                if (race.group() == group.index()) {
                    controls.runRace(race);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot run the register service of the control races", e);
        }
    }
}
