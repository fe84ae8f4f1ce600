package dev.effectcert.plan;

import dev.effectcert.plan.PlannedWorkflow.Purpose;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.plan.experiment.ScenarioCatalog;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Timings;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Draws a schedule from a seed.  */
public final class ScheduleBuilder {
    private static final int CONTROL_RACES_PER_GROUP = 4;
    private static final int CONTROL_WORKFLOW_STEPS = 3;
    private static final int STAGGERED_KIND_COUNT = 2 * (Race.MAX_HELD_REPLY + 1);
    private static final int RACE_WORKFLOW_STEPS = 2;
    private static final int CLOSING_WORKFLOW_STEPS = 2;
    private static final int MAX_CLOSING_WORKFLOWS_PER_GROUP = 100;
    private static final int MIN_GROUP_HOSTS = 4;
    private static final int SHORT_FAULTS_PER_TIMEOUT = 8;
    private static final int SERVICE_CRASH_PERCENT = 90;
    private static final List<Fault.Anchor> LOAD_ANCHORS = List.of(
            Fault.Anchor.AFTER_CLAIM,
            Fault.Anchor.EFFECT_STORED,
            Fault.Anchor.AFTER_ACK,
            Fault.Anchor.WORKFLOW_STARTED);
    private static final List<Partition.Target> LOAD_PARTITION_TARGETS =
            List.of(Partition.Target.SERVICES, Partition.Target.WITNESS, Partition.Target.ALL);

    private record FaultTemplate(
            Fault.Kind kind, Fault.Anchor anchor, @Nullable Partition partition) {
        Fault createFault(int id, HostGroup group, int step, List<Integer> hosts, long holdMs) {
            Fault.Role role = hosts.isEmpty() ? Fault.Role.EXECUTOR : Fault.Role.HOST_SET;
            return new Fault(id, kind, anchor, role, group.index(), step, hosts, partition, holdMs);
        }
    }

    private record MemberFaultTemplate(Fault.Kind kind, Fault.Role role, int progressPercent, Duration duration) {}

    private final Profile profile;
    private final Manifest manifest;
    // The Java specification fixes the algorithm of this generator.
    private final Random random;
    private final Distribution raceWidths;
    private final List<HostGroup> groups = new ArrayList<>();
    private final ScheduleDraft draft = new ScheduleDraft();
    private final List<Race> races = new ArrayList<>();

    public ScheduleBuilder(long seed, Profile profile, Manifest manifest) {
        this.profile = profile;
        this.manifest = manifest;
        // Hashing decorrelates consecutive seeds.
        random = new Random(
                ByteBuffer.wrap(Sha256.createDigest().digest(Json.encode(seed))).getLong());
        raceWidths = Distribution.fromWeights(profile.races().widths());
    }

    Schedule buildSchedule() {
        return buildSchedule(
                selectScenarios(),
                (_, _) -> {},
                profile.findExperiments().isPresent() && !manifest.services().isEmpty(),
                countClosingWorkflows());
    }

    /** A quiet window that restarts after its closing workflow needs another, until the extended drain deadline. */
    private int countClosingWorkflows() {
        Thresholds thresholds = Thresholds.derive(profile.windows(), manifest.timings());
        long windowCount = thresholds.drainDeadline().multipliedBy(2).dividedBy(thresholds.quietWindow());
        return (int) Math.min(MAX_CLOSING_WORKFLOWS_PER_GROUP, windowCount + 4);
    }

    private List<Scenario> selectScenarios() {
        List<Scenario> scenarios =
                ScenarioCatalog.listScenarios(manifest, profile.faults().stagedRounds());
        String filter = profile.faults().scenarioFilter();
        if (filter == null) {
            return scenarios;
        }
        Predicate<String> matcher = Pattern.compile(filter).asPredicate();
        List<Scenario> selected = scenarios.stream()
                .filter(scenario -> matcher.test(scenario.name()))
                .toList();
        if (selected.isEmpty()) {
            throw new InvalidInputException(
                    "faults.scenarioFilter: \"%s\" matches none of this engine's scenarios, which are %s"
                            .formatted(
                                    filter,
                                    scenarios.stream()
                                            .map(Scenario::name)
                                            .distinct()
                                            .toList()));
        }
        return selected;
    }

    /** A fault that ended near a timeout would leave it open whether that timeout had expired. */
    private static List<Duration> listLoadFaultDurations(Timings timings) {
        // A partition of replies lets one more renewal through, whose lease must also expire within the fault.
        Duration longDuration = Collections.max(Plan.listTimeouts(timings)).multipliedBy(2);
        return List.of(
                Collections.min(Plan.listTimeouts(timings)).dividedBy(SHORT_FAULTS_PER_TIMEOUT),
                longDuration,
                longDuration);
    }

    /** {@code extension} may add workflows and faults between the races and the load, as the judge's tests do. */
    public Schedule buildSchedule(
            List<Scenario> scenarios,
            BiConsumer<List<HostGroup>, ScheduleDraft> extension,
            boolean crashesServices,
            int closingCount) {
        addGroups();
        addIdleRaces();
        extension.accept(groups, draft);
        List<Duration> loadFaultDurations = listLoadFaultDurations(manifest.timings());
        List<PlannedWorkflow> load = addLoad();
        int hostFaultCount = addLoadFaults(load, loadFaultDurations);
        if (crashesServices) {
            List<PlannedWorkflow> workflowsWithoutFault = load.subList(hostFaultCount, load.size());
            addServiceCrash(workflowsWithoutFault, Collections.min(loadFaultDurations));
            if (manifest.hasSeveralMembers()) {
                addMemberFaults(workflowsWithoutFault, Collections.max(loadFaultDurations));
            }
        }
        for (int round = 0; round < closingCount; round++) {
            groups.forEach(group ->
                    draft.addWorkflow(Purpose.CLOSING, group, group.firstHost(), CLOSING_WORKFLOW_STEPS, false, false));
        }
        return new Schedule(
                List.copyOf(groups),
                List.copyOf(races),
                createControlRaces(),
                scenarios,
                draft.getFaults(),
                draft.getWorkflows());
    }

    private void addGroups() {
        int groupCount = Math.max(
                1,
                profile.hosts()
                        / Math.max(MIN_GROUP_HOSTS, profile.races().widths().lastKey()));
        for (int index = 0; index < groupCount; index++) {
            int firstHost = index * profile.hosts() / groupCount;
            int endHost = (index + 1) * profile.hosts() / groupCount;
            HostGroup group = new HostGroup(index, firstHost, endHost - firstHost);
            groups.add(group);
            for (int host = firstHost; host < endHost; host++) {
                draft.addWorkflow(Purpose.CONTROL, group, host, CONTROL_WORKFLOW_STEPS, false, false);
            }
        }
    }

    /** A race that holds each follower at another reply has the greatest width. */
    private void addIdleRaces() {
        Profile.Races counts = profile.races();
        for (int width : drawRaceWidths(counts.lockstep())) {
            addIdleRace(Race.Order.LOCKSTEP, getNextRaceGroup().drawHosts(random, width));
        }
        List<Integer> staggeredWidths = drawRaceWidths(counts.staggered());
        for (int index = 0; index < staggeredWidths.size(); index++) {
            Race.Order order = index % 2 == 0 ? Race.Order.AFTER_CLAIM : Race.Order.AFTER_COMPLETION;
            int heldReply = (index / 2) % (Race.MAX_HELD_REPLY + 1);
            int width = heldReply == Race.MAX_HELD_REPLY ? counts.widths().lastKey() : staggeredWidths.get(index);
            // The races of each kind take the groups in turn. One kind can last barrierTimeout, and groups run in
            // parallel.
            int turn = index % STAGGERED_KIND_COUNT * Math.ceilDiv(counts.staggered(), STAGGERED_KIND_COUNT)
                    + index / STAGGERED_KIND_COUNT;
            HostGroup group = groups.get(turn % groups.size());
            addIdleRace(order, group, group.drawHosts(random, width), heldReply);
        }
        for (int width : drawRaceWidths(counts.latecomer())) {
            addIdleRace(Race.Order.LATECOMER, getNextRaceGroup().drawHosts(random, width));
        }
        int executors = manifest.host().executors();
        // A host that declares one executor may have more. If it has not, each of these races lasts barrierTimeout.
        for (int width : drawRaceWidths(counts.withinHost())) {
            int host = getNextRaceGroup().drawHosts(random, 1).getFirst();
            addIdleRace(Race.Order.TOGETHER, Collections.nCopies(Math.clamp(executors, 2, width), host));
        }
    }

    private HostGroup getNextRaceGroup() {
        return groups.get(races.size() % groups.size());
    }

    private void addIdleRace(Race.Order order, List<Integer> hosts) {
        addIdleRace(order, getNextRaceGroup(), hosts, 0);
    }

    private void addIdleRace(Race.Order order, HostGroup group, List<Integer> hosts, int heldReply) {
        addRace(
                order,
                draft.addWorkflow(Purpose.RACE, group, hosts.getFirst(), RACE_WORKFLOW_STEPS, true, false),
                hosts,
                heldReply);
    }

    private void addRace(Race.Order order, PlannedWorkflow workflow, List<Integer> hosts, int heldReply) {
        races.add(new Race(
                races.size(), order, workflow.group(), workflow.index(), workflow.firstStep(), hosts, heldReply));
    }

    private List<Race> createControlRaces() {
        List<Race> controls = new ArrayList<>();
        SortedMap<Integer, Integer> widths = profile.races().widths();
        for (HostGroup group : groups) {
            for (int index = 0; index < CONTROL_RACES_PER_GROUP; index++) {
                int width = index % 2 == 0 ? widths.firstKey() : widths.lastKey();
                List<Integer> racers =
                        IntStream.range(0, width).mapToObj(racer -> -2 - racer).toList();
                controls.add(new Race(
                        races.size() + controls.size(),
                        Race.Order.LOCKSTEP,
                        group.index(),
                        -1,
                        draft.getStepCount() + controls.size(),
                        racers,
                        0));
            }
        }
        return List.copyOf(controls);
    }

    private List<PlannedWorkflow> addLoad() {
        int workflowCount = profile.workflows() - draft.getWorkflows().size();
        Profile.Faults faultCounts = profile.faults();
        int requiredCount = Math.max(
                1,
                Math.max(
                        profile.races().underLoad(),
                        faultCounts.loadCrashes() + faultCounts.loadPauses() + faultCounts.loadPartitions()));
        if (workflowCount < requiredCount) {
            throw new InvalidInputException(
                    "profile: workflows: is %d, but the controls, races and faults need at least %d"
                            .formatted(profile.workflows(), draft.getWorkflows().size() + requiredCount));
        }
        int[] lengths = WorkflowLengths.drawLengths(
                random, profile.load().workflowLengths(), workflowCount, profile.steps() - draft.getStepCount());
        List<Integer> widths = drawRaceWidths(profile.races().underLoad());
        widths.addAll(Collections.nCopies(workflowCount - widths.size(), 0));
        Collections.shuffle(widths, random);
        List<Distribution> startHosts = groups.stream()
                .map(group -> Distribution.createZipf(
                        group.hostCount(), profile.load().hotKeySkew()))
                .toList();
        List<PlannedWorkflow> load = new ArrayList<>();
        for (int index = 0; index < workflowCount; index++) {
            HostGroup group = groups.get(index % groups.size());
            int host = group.firstHost() + startHosts.get(group.index()).getQuantile(random.nextDouble());
            int width = widths.get(index);
            PlannedWorkflow workflow = draft.addWorkflow(Purpose.LOAD, group, host, lengths[index], width > 0, false);
            load.add(workflow);
            if (width > 0) {
                addRace(Race.Order.TOGETHER, workflow, group.drawHosts(random, width), 0);
            }
        }
        return load;
    }

    /** Shuffles {@code load}, and returns how many of its first workflows have a fault. */
    private int addLoadFaults(List<PlannedWorkflow> load, List<Duration> durations) {
        List<FaultTemplate> templates = new ArrayList<>();
        templates.addAll(drawLoadFaults(Fault.Kind.CRASH, profile.faults().loadCrashes()));
        templates.addAll(drawLoadFaults(Fault.Kind.PAUSE, profile.faults().loadPauses()));
        templates.addAll(drawLoadFaults(Fault.Kind.PARTITION, profile.faults().loadPartitions()));
        Collections.shuffle(load, random);
        for (int index = 0; index < templates.size(); index++) {
            FaultTemplate template = templates.get(index);
            PlannedWorkflow workflow = load.get(index);
            HostGroup group = groups.get(workflow.group());
            long holdMs = durations.get(random.nextInt(durations.size())).toMillis();
            if (template.anchor() == Fault.Anchor.WORKFLOW_STARTED) {
                List<Integer> hosts = group.drawHosts(random, Math.ceilDiv(group.hostCount(), 4));
                draft.addFault(id -> template.createFault(id, group, workflow.firstStep(), hosts, holdMs));
            } else {
                int step = workflow.firstStep() + random.nextInt(workflow.stepCount());
                draft.addFault(id -> template.createFault(id, group, step, List.of(), holdMs));
            }
        }
        return templates.size();
    }

    /**
     * A failover may be irreversible, so it comes near the end, and is the only fault of a member that serves hosts. It
     * leaves stale connections in the hosts' pools, and so doubt about every later step.
     */
    private void addMemberFaults(List<PlannedWorkflow> workflowsWithoutFault, Duration standbyDuration) {
        Duration failoverDuration = manifest.timings().recoveryDeadline();
        // The crash of a standby comes first, so that it has caught up by the failover.
        List<MemberFaultTemplate> templates = List.of(
                new MemberFaultTemplate(Fault.Kind.CRASH, Fault.Role.STANDBY_MEMBER, 40, standbyDuration),
                new MemberFaultTemplate(Fault.Kind.PAUSE, Fault.Role.STANDBY_MEMBER, 60, standbyDuration),
                new MemberFaultTemplate(Fault.Kind.PARTITION, Fault.Role.STANDBY_MEMBER, 80, standbyDuration),
                new MemberFaultTemplate(Fault.Kind.CRASH, Fault.Role.MEMBER, 98, failoverDuration));
        // The load starts its long workflows ahead of their turn.
        List<PlannedWorkflow> shortWorkflows = workflowsWithoutFault.stream()
                .sorted(Comparator.comparingInt(PlannedWorkflow::stepCount))
                .limit(Math.ceilDiv(workflowsWithoutFault.size(), 2))
                .toList();
        for (MemberFaultTemplate template : templates) {
            findServiceAnchor(shortWorkflows, template.progressPercent())
                    .ifPresent(workflow -> draft.addFault(id -> Fault.createForMembers(
                            id,
                            template.kind(),
                            template.role(),
                            0,
                            workflow.firstStep(),
                            template.duration().toMillis())));
        }
    }

    /** One agent signals all anchors of the services, which keeps their order. */
    private Optional<PlannedWorkflow> findServiceAnchor(List<PlannedWorkflow> candidates, int progressPercent) {
        long targetIndex = (long) profile.workflows() * progressPercent / 100;
        return candidates.stream()
                .filter(workflow -> workflow.group() == 0)
                .min(Comparator.comparingLong(workflow -> Math.abs(workflow.index() - targetIndex)));
    }

    /** No cell stores as many workflows as the load, so the services crash near its end. */
    private void addServiceCrash(List<PlannedWorkflow> workflowsWithoutFault, Duration downtime) {
        findServiceAnchor(workflowsWithoutFault, SERVICE_CRASH_PERCENT)
                .ifPresent(workflow -> draft.addFault(id -> new Fault(
                        id,
                        Fault.Kind.CRASH,
                        Fault.Anchor.WORKFLOW_STARTED,
                        Fault.Role.SERVICES,
                        0,
                        workflow.firstStep(),
                        List.of(),
                        null,
                        downtime.toMillis())));
    }

    /** Cycles through the anchors, so that four faults of a kind cover them all. */
    private List<FaultTemplate> drawLoadFaults(Fault.Kind kind, int count) {
        return IntStream.range(0, count)
                .mapToObj(ordinal -> new FaultTemplate(
                        kind,
                        LOAD_ANCHORS.get(ordinal % LOAD_ANCHORS.size()),
                        kind == Fault.Kind.PARTITION ? drawPartition() : null))
                .toList();
    }

    private Partition drawPartition() {
        Partition.Direction[] directions = Partition.Direction.values();
        return new Partition(
                LOAD_PARTITION_TARGETS.get(random.nextInt(LOAD_PARTITION_TARGETS.size())),
                directions[random.nextInt(directions.length)]);
    }

    /** Samples by strata, so that the number of races at each width does not depend on the seed. */
    private List<Integer> drawRaceWidths(int raceCount) {
        List<Integer> widths = new ArrayList<>();
        for (int index = 0; index < raceCount; index++) {
            widths.add(raceWidths.getQuantile((index + 0.5) / raceCount));
        }
        Collections.shuffle(widths, random);
        return widths;
    }
}
