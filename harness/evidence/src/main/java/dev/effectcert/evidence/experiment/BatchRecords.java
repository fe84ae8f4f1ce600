package dev.effectcert.evidence.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.CellEvent.FaultDeclared;
import dev.effectcert.evidence.event.CellEvent.WorkflowDeclared;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.ExperimentEvent.ActionRecorded;
import dev.effectcert.evidence.event.ExperimentEvent.BatchStarted;
import dev.effectcert.evidence.event.ExperimentEvent.ExperimentStarted;
import dev.effectcert.evidence.event.ExperimentEvent.InjectionEvent;
import dev.effectcert.evidence.event.ExperimentEvent.RequestsObserved;
import dev.effectcert.evidence.event.FaultEvent;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.HostEvent.ServiceExited;
import dev.effectcert.evidence.event.LinkEvent.ConnectionEnded;
import dev.effectcert.evidence.event.LinkEvent.Initiator;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.StoreErrorEvent.RejectionsEnded;
import dev.effectcert.evidence.event.StoreErrorEvent.RequestRejected;
import dev.effectcert.evidence.event.WorkflowEvent;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.experiment.Experiment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Divides the records of one batch, the first of which is its {@link BatchStarted}, between its experiments. */
final class BatchRecords {
    private static final int SHARED = -1;

    private final List<EvidenceRecord> records;
    private final List<Experiment> experiments;
    private final List<PlannedWorkflow> workflows;

    /** For each of {@link #records}, the index of the only experiment that it concerns, or {@link #SHARED}. */
    private final int[] subjectIndexes;

    /** For each record of a fault or of its direct consequence, the experiments whose own fault it is. */
    private final Map<RecordId, Set<Integer>> ownersByFaultRecord = new HashMap<>();

    BatchRecords(List<EvidenceRecord> records) {
        this.records = records;
        experiments = ((BatchStarted) records.getFirst().event()).experiments();
        workflows = records.stream()
                .map(EvidenceRecord::event)
                .filter(WorkflowDeclared.class::isInstance)
                .map(event -> ((WorkflowDeclared) event).workflow())
                .limit(experiments.size())
                .toList();
        subjectIndexes = records.stream().mapToInt(this::findSubjectIndex).toArray();
        indexFaults();
    }

    List<ExperimentAttempt> evaluateAttempts(List<NoisePeriod> noise) {
        return IntStream.range(0, experiments.size())
                .mapToObj(index ->
                        new AttemptEvaluator(selectRecords(index), describePosition(index)).evaluateAttempt(noise))
                .toList();
    }

    List<EvidenceRecord> selectRecordsOfWorkflow(int workflow) {
        return selectRecords(findIndexOfWorkflow(workflow).orElse(0));
    }

    boolean isSiblingFault(RecordId record, int workflow) {
        Set<Integer> owners = ownersByFaultRecord.get(record);
        return owners != null && findIndexOfWorkflow(workflow).stream().noneMatch(owners::contains);
    }

    private OptionalInt findIndexOfWorkflow(int workflow) {
        return IntStream.range(0, workflows.size())
                .filter(index -> workflows.get(index).index() == workflow)
                .findFirst();
    }

    /** Returns the records as if the experiment at {@code index} had started alone, but with the faults of its siblings. */
    private List<EvidenceRecord> selectRecords(int index) {
        EvidenceRecord start = records.getFirst();
        List<EvidenceRecord> selected = new ArrayList<>();
        selected.add(new EvidenceRecord(start.id(), start.timeNs(), new ExperimentStarted(experiments.get(index))));
        for (int position = 1; position < records.size(); position++) {
            EvidenceRecord record = records.get(position);
            if ((subjectIndexes[position] == SHARED || subjectIndexes[position] == index)
                    && !(record.event() instanceof ActionRecorded)) {
                selected.add(record);
            }
        }
        return selected;
    }

    private BatchPosition describePosition(int index) {
        return new BatchPosition(
                experiments,
                index,
                index < workflows.size() ? workflows.get(index) : null,
                ownersByFaultRecord.entrySet().stream()
                        .filter(entry -> !entry.getValue().contains(index))
                        .map(Map.Entry::getKey)
                        .collect(Collectors.toUnmodifiableSet()));
    }

    private int findSubjectIndex(EvidenceRecord record) {
        if (record.event() instanceof InjectionEvent event) {
            Integer index = event.batchIndex();
            // Without an index it proves nothing about any experiment.
            return index == null || index < 0 ? experiments.size() : index;
        }
        int workflow = switch (record.event()) {
            case WorkflowDeclared declared -> declared.workflow().index();
            case WorkflowEvent event -> event.workflow();
            case RequestsObserved observed -> observed.workflow();
            default -> -1;
        };
        return IntStream.range(0, workflows.size())
                .filter(index -> workflows.get(index).index() == workflow
                        || containsStep(workflows.get(index), record.getStep()))
                .findFirst()
                .orElse(SHARED);
    }

    static boolean containsStep(PlannedWorkflow workflow, int step) {
        return step >= workflow.firstStep() && step < workflow.firstStep() + workflow.stepCount();
    }

    private void indexFaults() {
        Map<String, Set<Integer>> ownersByDigest = new HashMap<>();
        for (EvidenceRecord record : records) {
            if (record.event() instanceof ActionRecorded(int index, String digest)) {
                ownersByDigest.computeIfAbsent(digest, _ -> new HashSet<>()).add(index);
            }
        }
        Map<Integer, Set<Integer>> ownersByFault = new HashMap<>();
        Set<Integer> exitFaults = new HashSet<>();
        Map<Sender, Set<Integer>> exitOwnersBySender = new HashMap<>();
        Map<Sender, Set<Integer>> linkOwnersBySender = new HashMap<>();
        for (EvidenceRecord record : records) {
            Event event = record.event();
            if (isAttributed(event)) {
                Set<Integer> owners = ownersByDigest.getOrDefault(ActionRecorded.digestEvent(event), Set.of());
                ownersByFaultRecord.put(record.id(), owners);
                if (event instanceof FaultDeclared declared) {
                    ownersByFault.put(declared.fault().id(), owners);
                    if (declared.fault().kind().endsProcess()) {
                        exitFaults.add(declared.fault().id());
                    }
                } else if (event instanceof ConnectionsReset reset) {
                    addOwners(linkOwnersBySender, reset.sender(), owners);
                }
            } else if (event instanceof FaultEvent progress) {
                Set<Integer> owners = ownersByFault.getOrDefault(progress.fault(), Set.of());
                ownersByFaultRecord.put(record.id(), owners);
                if (progress instanceof FaultStarted start) {
                    Map<Sender, Set<Integer>> ownersBySender =
                            exitFaults.contains(start.fault()) ? exitOwnersBySender : linkOwnersBySender;
                    start.targets().forEach(target -> addOwners(ownersBySender, target, owners));
                }
            }
        }
        // The judge derives a loss from each of these even without the record of its fault.
        for (EvidenceRecord record : records) {
            if (record.event() instanceof HostExited exit && exit.requested()) {
                ownersByFaultRecord.put(record.id(), exitOwnersBySender.getOrDefault(exit.sender(), Set.of()));
            } else if (record.event() instanceof HostExited || record.event() instanceof ServiceExited) {
                // It may be the engine's reaction to the fault of any one experiment.
                ownersByFaultRecord.put(record.id(), Set.of());
            } else if (record.event() instanceof ConnectionEnded end && end.initiator() == Initiator.HARNESS) {
                ownersByFaultRecord.put(record.id(), linkOwnersBySender.getOrDefault(end.sender(), Set.of()));
            }
        }
    }

    private static void addOwners(Map<Sender, Set<Integer>> ownersBySender, Sender sender, Set<Integer> owners) {
        ownersBySender.computeIfAbsent(sender, _ -> new HashSet<>()).addAll(owners);
    }

    /** Returns whether {@code event} belongs only to the experiments that an {@link ActionRecorded} names. */
    static boolean isAttributed(Event event) {
        return event instanceof FaultDeclared
                || event instanceof MessageHeld
                || event instanceof ConnectionsReset
                || event instanceof RequestRejected
                || event instanceof RejectionsEnded;
    }
}
