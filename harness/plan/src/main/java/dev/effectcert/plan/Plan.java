package dev.effectcert.plan;

import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.plan.experiment.ScenarioCatalog;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Timings;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The workflows, races and faults of a run, either drawn from its seed or decoded from its stored schedule. */
public final class Plan {
    private final Profile profile;
    private final Manifest manifest;
    private final PlanSettings settings;
    private final Schedule schedule;
    private final Function<Plan, String> digester;

    private final Payloads payloads;
    private final int[] firstSteps;
    private final int stepCount;
    private final int controlStepCount;
    private final boolean hasPaddedPayloads;
    private final Set<Integer> gatedSteps;

    private Plan(
            Profile profile,
            Manifest manifest,
            PlanSettings settings,
            Schedule schedule,
            Function<Plan, String> digester) {
        this.profile = profile;
        this.manifest = manifest;
        this.settings = settings;
        this.schedule = schedule;
        this.digester = digester;

        payloads = new Payloads(settings.payloads());
        firstSteps =
                getWorkflows().stream().mapToInt(PlannedWorkflow::firstStep).toArray();
        stepCount = getWorkflows().stream().mapToInt(PlannedWorkflow::stepCount).sum();
        // The leading controls have equal payloads, except in a cell, which has no races and no plan in advance.
        controlStepCount = getRaces().isEmpty()
                ? 0
                : getWorkflows().stream()
                        .takeWhile(workflow -> workflow.purpose() == PlannedWorkflow.Purpose.CONTROL)
                        .mapToInt(PlannedWorkflow::stepCount)
                        .sum();
        hasPaddedPayloads = getWorkflows().stream().anyMatch(workflow -> workflow.payloadBytes() != null);
        gatedSteps = new HashSet<>(settings.gatedSteps());
    }

    /**
     * Draws the plan of a new run: a pure function of the arguments within one harness version.
     *
     * @throws InvalidInputException if {@code profile} does not admit {@code manifest}
     */
    public static Plan create(long seed, Profile profile, Manifest manifest) {
        Admission.checkManifest(profile, manifest);
        Schedule schedule = new ScheduleBuilder(seed, profile, manifest).buildSchedule();
        EarlierFindings.checkProfile(profile, manifest);
        BudgetedSelection.create(seed, profile, manifest, schedule.scenarios())
                .ifPresent(BudgetedSelection::checkBudget);
        SortedSet<Integer> gatedSteps = schedule.collectAnchoredSteps();
        // A gate entry shows each racer that runs the body, even if their effects have equal ids.
        schedule.races().forEach(race -> gatedSteps.add(race.step()));
        return fromSchedule(
                seed, profile, manifest, schedule, gatedSteps, plan -> Sha256.digestBytes(plan.encodeSchedule()));
    }

    /** Creates a plan without a main deployment. If {@code experiment} is a scenario, it is judged as one. */
    public static Plan createForReplay(long seed, Profile profile, Manifest manifest, Experiment experiment) {
        Admission.checkManifest(profile, manifest);
        List<Scenario> scenarios = ScenarioCatalog.listScenarios(
                        manifest, profile.faults().stagedRounds())
                .stream()
                .filter(scenario -> scenario.experiment().equals(experiment))
                .map(scenario -> new Scenario(scenario.name(), experiment, true))
                .toList();
        return new Plan(
                profile,
                manifest,
                new PlanSettings(
                        false,
                        Thresholds.derive(profile.windows(), manifest.timings()),
                        Payloads.Settings.derive(seed, profile.load()),
                        Collections.emptySortedSet()),
                new Schedule(List.of(), List.of(), List.of(), scenarios, List.of(), List.of()),
                plan -> Sha256.digestBytes(plan.encodeSchedule()));
    }

    /** Creates a plan without workflows, for a run of release 0.1.0, which stored no schedule. */
    public static Plan createEmpty(long seed, Profile profile, Manifest manifest) {
        return fromSchedule(
                seed,
                profile,
                manifest,
                new Schedule(List.of(), List.of(), List.of()),
                Collections.emptySortedSet(),
                plan -> Sha256.digestBytes(plan.encodeSchedule()));
    }

    /** Creates the plan of {@code schedule}. {@code digester} computes its schedule digest. */
    public static Plan fromSchedule(
            long seed,
            Profile profile,
            Manifest manifest,
            Schedule schedule,
            SortedSet<Integer> gatedSteps,
            Function<Plan, String> digester) {
        return new Plan(
                profile, manifest, PlanSettings.derive(seed, profile, manifest, gatedSteps), schedule, digester);
    }

    /**
     * Decodes the result of {@link #encodeSchedule} of this or an earlier harness version, without the planner.
     *
     * @throws InvalidInputException if {@code scheduleJson} is malformed
     */
    public static Plan decodeSchedule(byte[] scheduleJson, Profile profile, Manifest manifest) {
        ScheduleFile file = ScheduleFile.decodeJson(scheduleJson);
        try {
            return new Plan(
                    profile, manifest, file.settings(), file.toSchedule(), _ -> Sha256.digestBytes(scheduleJson));
        } catch (RuntimeException e) {
            throw new InvalidInputException(ScheduleFile.ERROR_PREFIX + e.getMessage(), e);
        }
    }

    /** Returns the plan of a cell of this run, which has the same thresholds and payloads. */
    public Plan createCellPlan(
            HostGroup hosts, List<PlannedWorkflow> workflows, List<Fault> faults, SortedSet<Integer> gatedSteps) {
        return new Plan(
                profile,
                manifest,
                new PlanSettings(settings.certifying(), settings.thresholds(), settings.payloads(), gatedSteps),
                new Schedule(List.of(hosts), faults, workflows),
                _ -> computeScheduleDigest());
    }

    /** Returns the content of a bundle's {@code schedule.json}. */
    public byte[] encodeSchedule() {
        return Json.encode(ScheduleFile.fromSchedule(settings, schedule));
    }

    public Profile getProfile() {
        return profile;
    }

    public Manifest getManifest() {
        return manifest;
    }

    public Schedule getSchedule() {
        return schedule;
    }

    public String computeScheduleDigest() {
        return digester.apply(this);
    }

    /** Returns whether the profile was at least as strong as {@code certification} when the run was planned. */
    public boolean isCertifying() {
        return settings.certifying();
    }

    /** Also compares the profile with today's {@code certification}, which may be stronger than it was when the run was planned. */
    public boolean isStillCertifying() {
        return isCertifying() && ProfileStrength.isCertifying(profile);
    }

    public List<HostGroup> getGroups() {
        return schedule.groups();
    }

    /** Returns the workflows by index.  */
    public List<PlannedWorkflow> getWorkflows() {
        return schedule.workflows();
    }

    public List<Race> getRaces() {
        return schedule.races();
    }

    /** Returns the lockstep races of the harness's own read-then-write racers, whose host ids are -2 and lower. */
    public List<Race> getControlRaces() {
        return schedule.controlRaces();
    }

    public List<Scenario> getScenarios() {
        return schedule.scenarios();
    }

    /** Returns whether the cells run scenarios and no other experiment. */
    public boolean hasOnlyScenarios() {
        return !getScenarios().isEmpty() && profile.findExperiments().isEmpty();
    }

    public Map<Experiment, Scenario> indexScenarios() {
        return getScenarios().stream().collect(Collectors.toMap(Scenario::experiment, Function.identity()));
    }

    public List<Fault> getFaults() {
        return schedule.faults();
    }

    /** Returns the number of engine steps. The steps of control races follow them, and then those of canaries. */
    public int getStepCount() {
        return stepCount;
    }

    /** Canary number N of agent A has the step {@code getFirstCanaryStep() + N * agentCount + A}. */
    public int getFirstCanaryStep() {
        return getStepCount() + getControlRaces().size();
    }

    public PlannedWorkflow getWorkflowOfStep(int step) {
        int position = Arrays.binarySearch(firstSteps, Objects.checkIndex(step, getStepCount()));
        return getWorkflows().get(position >= 0 ? position : -position - 2);
    }

    public boolean isGated(int step) {
        return gatedSteps.contains(step);
    }

    /** Returns the payload of {@code step}, which consists of ASCII letters, digits and hyphens. */
    public String getPayload(int step) {
        String payload = payloads.getPayload(step < controlStepCount ? 0 : step);
        return hasPaddedPayloads ? getWorkflowOfStep(step).padPayload(payload) : payload;
    }

    /** Returns the indexes, within its workflow, of the steps on which {@code step} depends. */
    public List<Integer> getDependencies(int step) {
        return getWorkflowOfStep(step).getDependencies(step);
    }

    public Duration getQuietWindow() {
        return settings.thresholds().quietWindow();
    }

    /** Returns the quiet window, and the {@code redeliveryHorizon} of quiet that follows the closing workflows. */
    public Duration getTotalQuiet() {
        return getQuietWindow().plus(manifest.timings().redeliveryHorizon());
    }

    /** The final quiet window must begin within this time of the start of the quiet phase. */
    public Duration getDrainDeadline() {
        return settings.thresholds().drainDeadline();
    }

    /** An agent stops waiting for workflows after this long with no fault active and no sign of progress. */
    public Duration getProgressTimeout() {
        Timings timings = manifest.timings();
        return Collections.max(List.of(
                profile.windows().progressTimeout(), timings.recoveryDeadline().plus(timings.redeliveryHorizon())));
    }

    /** Returns a time that outlasts both the engine's lease and its wait for an ack. */
    public Duration getOverrunTime() {
        return computeOverrunTime(manifest.timings());
    }

    public static Duration computeOverrunTime(Timings timings) {
        return Collections.max(listTimeouts(timings)).multipliedBy(3).dividedBy(2);
    }

    /**
     * Returns how long a live owner is held at its gate. {@code takeoverTimeout} is only a lower bound of the lease, so only {@code
     * recoveryDeadline} is sure to outlast it.
     */
    public Duration getLiveOwnerHold() {
        Duration deadline = manifest.timings().recoveryDeadline();
        Duration stepTimeout = manifest.timings().stepTimeout();
        Duration stepOverrun = stepTimeout == null || stepTimeout.compareTo(deadline) > 0
                ? Duration.ZERO
                : stepTimeout.multipliedBy(3).dividedBy(2);
        return Collections.max(List.of(deadline, getOverrunTime(), stepOverrun));
    }

    /** Returns the declared {@code clockSkewTolerance}, or else a skew that outlasts any lease that the manifest allows. */
    public Duration getClockSkew() {
        Timings timings = manifest.timings();
        return Objects.requireNonNullElse(
                timings.clockSkewTolerance(),
                Collections.max(List.of(
                        timings.recoveryDeadline(),
                        getOverrunTime().plus(getStallThreshold()).multipliedBy(2))));
    }

    /** Longer ack delays and stalls are recorded. Shorter ones are well within the engine's timeouts. */
    public Duration getStallThreshold() {
        return settings.thresholds().stall();
    }

    /** A host's longer waits for a service are recorded. A lease renewal may need several requests in sequence. */
    public Duration getServiceDelayThreshold() {
        return settings.thresholds().serviceDelay();
    }

    /** Returns the time that a healthy host gets to act where a correct one does nothing that could be awaited. */
    public Duration getSettleTime() {
        return getStallThreshold().dividedBy(2);
    }

    /** Lists the timeouts that a hold can make expire. */
    public static List<Duration> listTimeouts(Timings timings) {
        return Stream.of(timings.sessionTimeout(), timings.ackTimeout(), timings.takeoverTimeout())
                .filter(Objects::nonNull)
                .toList();
    }
}
