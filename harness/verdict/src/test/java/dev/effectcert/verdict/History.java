package dev.effectcert.verdict;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RunDescription;
import dev.effectcert.evidence.StreamId;
import dev.effectcert.evidence.event.CellEvent.InCell;
import dev.effectcert.evidence.event.CellEvent.WorkflowDeclared;
import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent.Sealed;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.Race;
import dev.effectcert.plan.Schedule;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.plan.experiment.WaitKind;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.verdict.judge.Judge;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An editable history that starts as a passing run. Times are in milliseconds on one true clock, which each agent reads
 * with its own offset. The passing run's work is over long before time 0, where a test's own events begin.
 */
final class History {
    static final long SETUP_MS = -100_000;
    static final long QUIET_MS = 100_000;
    static final long SEAL_MS = 200_000;

    /** A, B and C are on agent 0. */
    static final Sender A = new Sender(0, 1);

    static final Sender B = new Sender(1, 1);
    static final Sender C = new Sender(2, 1);
    static final Sender RESTARTED_A = new Sender(0, 2);
    static final Sender REMOTE = new Sender(4, 1);

    private record Entry(long timeMs, int agent, Event event) {}

    final RunDescription run;
    final Plan plan;
    final Set<Integer> scriptedClosings = new HashSet<>();
    private final List<Entry> entries = new ArrayList<>();
    private final Set<StreamId> missingStreams = new HashSet<>();
    private boolean hasWatermarks;

    History(RunDescription run) {
        this(run, List.of());
    }

    /** The run passes only once {@code scenarios} have landed on cells. */
    History(RunDescription run, List<Scenario> scenarios) {
        this(run, StagedWorkflows.createPlan(run, scenarios, /* closingCount= */ 0));
    }

    private History(RunDescription run, Plan plan) {
        this.run = run;
        this.plan = plan;
        new PassingRun(this).addEvents();
    }

    /** Returns a passing task of this run. */
    History createTask(int number, boolean hasMainDeployment) {
        return new History(run.describeTask(number, hasMainDeployment ? run.agentCount() : 1, hasMainDeployment), plan)
                .addWatermarks();
    }

    static History create() {
        return create(Guarantee.EXACTLY_ONCE);
    }

    static History create(Guarantee guarantee) {
        return create(Runs.createManifest(
                guarantee, Runs.TAKEOVER_TIMEOUT, Capability.PARALLEL_BRANCHES, Capability.PEER_LINKS));
    }

    static History create(Manifest manifest) {
        return new History(Runs.describeRun(manifest, 213, 834));
    }

    /** The plan has two closing workflows for each agent, and none has been submitted. */
    static History createWithClosingWorkflows() {
        RunDescription run = create().run;
        History history = new History(run, StagedWorkflows.createPlan(run, List.of(), /* closingCount= */ 2));
        history.plan.getGroups().forEach(group -> new PassingRun(history).addEarlierCanaries(group.index()));
        return history;
    }

    /** Gives the workflow of {@link #scriptLoadStep()} a wait, which only cells have in a real run. */
    static History createWithWait(Manifest manifest, WaitKind waitKind) {
        History base = create(manifest);
        PlannedWorkflow workflow = base.plan.getWorkflowOfStep(base.scriptLoadStep().step);
        Schedule schedule = base.plan.getSchedule();
        List<PlannedWorkflow> workflows = new ArrayList<>(schedule.workflows());
        workflows.set(
                workflow.index(),
                new PlannedWorkflow(
                        workflow.index(),
                        workflow.purpose(),
                        workflow.group(),
                        workflow.host(),
                        workflow.firstStep(),
                        workflow.stepCount(),
                        false,
                        false,
                        waitKind,
                        null));
        Schedule waiting = new Schedule(
                schedule.groups(),
                schedule.races(),
                schedule.controlRaces(),
                schedule.scenarios(),
                schedule.faults(),
                workflows);
        return base.withSchedule(waiting);
    }

    /** Adds spare faults of members to the plan. */
    static History createWithMemberFaults(Manifest manifest) {
        History base = create(manifest);
        Schedule schedule = base.plan.getSchedule();
        List<Fault> faults = new ArrayList<>(schedule.faults());
        int step = StagedWorkflows.getStep(schedule, StagedWorkflows.Role.SPARE_FAULTS);
        for (Fault.Kind kind : List.of(Fault.Kind.CRASH, Fault.Kind.PAUSE, Fault.Kind.PARTITION)) {
            faults.add(Fault.createForMembers(faults.size(), kind, Fault.Role.MEMBER, 0, step, 0));
        }
        faults.add(Fault.createForMembers(faults.size(), Fault.Kind.PARTITION, Fault.Role.MEMBER_LINKS, 0, step, 0));
        return base.withSchedule(new Schedule(
                schedule.groups(),
                schedule.races(),
                schedule.controlRaces(),
                schedule.scenarios(),
                faults,
                schedule.workflows()));
    }

    private History withSchedule(Schedule schedule) {
        return new History(
                run,
                Plan.fromSchedule(
                        run.seed(),
                        run.profile(),
                        run.manifest(),
                        schedule,
                        schedule.collectAnchoredSteps(),
                        _ -> "none"));
    }

    static int getAgent(Sender sender) {
        return sender.host() / 4;
    }

    static long readClockNs(int agent, long timeMs) {
        return TimeUnit.MILLISECONDS.toNanos(timeMs - 2 * SETUP_MS + agent * 777_000L);
    }

    static long getTimeMs(EvidenceRecord record) {
        return TimeUnit.NANOSECONDS.toMillis(
                record.timeNs() - readClockNs(record.id().agent(), 0));
    }

    History addEvents(long timeMs, int agent, Event... events) {
        Stream.of(events).forEach(event -> entries.add(new Entry(timeMs, agent, event)));
        return this;
    }

    /** Also removes the ack anomalies of the attempts that it removes. */
    <E extends Event> History removeEvents(Class<E> type, Predicate<E> condition) {
        Predicate<Entry> isRemoved = entry -> type.isInstance(entry.event) && condition.test(type.cast(entry.event));
        List<Entry> removedEntries = entries.stream().filter(isRemoved).toList();
        entries.removeIf(entry -> isRemoved.test(entry)
                || (entry.event instanceof AckAnomaly anomaly
                        && removedEntries.stream()
                                .anyMatch(removed -> removed.event instanceof Attempt attempt
                                        && attempt.step() == anomaly.step()
                                        && TimeUnit.MILLISECONDS.toNanos(entry.timeMs - removed.timeMs)
                                                == anomaly.delayNs())));
        return this;
    }

    <E extends Event> History replaceEvents(Class<E> type, Function<E, Event> replacement) {
        entries.replaceAll(entry -> type.isInstance(entry.event)
                ? new Entry(entry.timeMs, entry.agent, replacement.apply(type.cast(entry.event)))
                : entry);
        return this;
    }

    History addWatermarks() {
        hasWatermarks = true;
        return this;
    }

    History removeStream(StreamId stream) {
        missingStreams.add(stream);
        return this;
    }

    /** Scripts the second and last step of a load workflow of agent 0. */
    StepScript scriptLoadStep() {
        return scriptLoadStep(2);
    }

    /** Scripts the second step of a load workflow of agent 0 with {@code stepCount} steps. */
    StepScript scriptLoadStep(int stepCount) {
        return new StepScript(
                this,
                plan.getWorkflows().stream()
                                .filter(workflow -> workflow.purpose() == PlannedWorkflow.Purpose.LOAD
                                        && workflow.group() == 0
                                        && workflow.stepCount() == stepCount)
                                .findFirst()
                                .orElseThrow()
                                .firstStep()
                        + 1);
    }

    StepScript scriptScenario(StagedWorkflows.Role role) {
        return new StepScript(this, StagedWorkflows.getStep(plan.getSchedule(), role));
    }

    Race findRace(Predicate<Race> condition) {
        return plan.getRaces().stream().filter(condition).findFirst().orElseThrow();
    }

    /** Numbers the events in time order, and links each ack anomaly to the attempt at the start of its delay. */
    List<EvidenceRecord> listRecords() {
        long[] sequences = new long[run.agentCount()];
        List<EvidenceRecord> records = new ArrayList<>();
        for (Entry entry : Stream.concat(entries.stream(), streamClosings())
                .sorted(Comparator.comparingLong(Entry::timeMs))
                .toList()) {
            long timeNs = readClockNs(entry.agent, entry.timeMs);
            Event event =
                    entry.event instanceof AckAnomaly anomaly ? linkAnomaly(anomaly, timeNs, records) : entry.event;
            records.add(new EvidenceRecord(new RecordId(entry.agent, sequences[entry.agent]++), timeNs, event));
        }
        return hasWatermarks ? Watermarks.addWatermarks(records, plan) : records;
    }

    /** Gives each cell that had work the closing workflow of a correct engine, unless a test has scripted or omitted it. */
    private Stream<Entry> streamClosings() {
        Map<Integer, List<PlannedWorkflow>> workflowsByCell = new TreeMap<>();
        for (Entry entry : entries) {
            if (entry.event instanceof InCell(int cell, WorkflowDeclared declared)
                    && !scriptedClosings.contains(cell)) {
                workflowsByCell.computeIfAbsent(cell, _ -> new ArrayList<>()).add(declared.workflow());
            }
        }
        Set<Integer> sealedAgents = entries.stream()
                .filter(entry -> entry.event instanceof Sealed)
                .map(Entry::agent)
                .collect(Collectors.toSet());
        return workflowsByCell.entrySet().stream()
                .filter(cell -> sealedAgents.contains(cell.getValue().getLast().group()))
                .flatMap(cell -> {
                    PlannedWorkflow last = cell.getValue().getLast();
                    return CellScript.listClosingEvents(plan, last).stream()
                            .map(event -> new Entry(getClosingMs(), last.group(), new InCell(cell.getKey(), event)));
                });
    }

    /** Returns the latest time at which a closing workflow may complete. */
    long getClosingMs() {
        return SEAL_MS - run.manifest().timings().redeliveryHorizon().toMillis();
    }

    private static AckAnomaly linkAnomaly(AckAnomaly anomaly, long timeNs, List<EvidenceRecord> records) {
        RecordId id = records.stream()
                .filter(record -> record.timeNs() == timeNs - anomaly.delayNs()
                        && record.event() instanceof Attempt attempt
                        && attempt.step() == anomaly.step())
                .findFirst()
                .orElseThrow()
                .id();
        return new AckAnomaly(anomaly.step(), anomaly.sender(), id, anomaly.outcome(), anomaly.delayNs());
    }

    List<Event> listCitedEvents(Finding finding) {
        Map<RecordId, Event> events =
                listRecords().stream().collect(Collectors.toMap(EvidenceRecord::id, EvidenceRecord::event));
        return finding.records().stream().map(events::get).toList();
    }

    MemoryEvidence toEvidence() {
        var evidence = MemoryEvidence.distributeRecords(run, plan, listRecords());
        evidence.streams().keySet().removeAll(missingStreams);
        return evidence;
    }

    Verdict judgeRun() {
        return Judge.judgeEvidence(toEvidence());
    }

    /** Returns the reason of every requirement that denies a pass. */
    Map<Requirement, Reason> judgeReasons() {
        return judgeRun().requirements().stream()
                .filter(result -> result.status() != Status.MET && result.status() != Status.INAPPLICABLE)
                .collect(Collectors.toMap(RequirementResult::id, RequirementResult::reason));
    }
}
