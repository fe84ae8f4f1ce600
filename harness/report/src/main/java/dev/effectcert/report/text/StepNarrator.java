package dev.effectcert.report.text;

import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.ClaimEvent.GateEntered;
import dev.effectcert.evidence.event.ClaimEvent.GateOpened;
import dev.effectcert.evidence.event.DeliveryEvent.AckAnomaly;
import dev.effectcert.evidence.event.DeliveryEvent.AckOutcome;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.DeliveryEvent.AttemptRefused;
import dev.effectcert.evidence.event.FaultEvent;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.HostEvent.ClocksShifted;
import dev.effectcert.evidence.event.HostEvent.ConnectionsReset;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostStarting;
import dev.effectcert.evidence.event.HostEvent.HostUpgraded;
import dev.effectcert.evidence.event.HostEvent.MessageHeld;
import dev.effectcert.evidence.event.HostEvent.ServiceExited;
import dev.effectcert.evidence.event.PowerEvent.PowerLost;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.StoreErrorEvent.RejectionsEnded;
import dev.effectcert.evidence.event.StoreErrorEvent.SingleError;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowCompleted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowSubmitted;
import dev.effectcert.evidence.event.WorkflowEvent.WorkflowTimedOut;
import dev.effectcert.plan.Fault;
import dev.effectcert.plan.Partition;
import dev.effectcert.plan.Plan;
import dev.effectcert.verdict.text.Messages;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Summarizes the history of a step in one sentence. Each clause states one record. */
public final class StepNarrator {
    private static final int MAX_CLAUSES = 12;

    private final Plan plan;
    private final List<StepEvent> events;
    private final Map<String, Long> startNsByExecution = new HashMap<>();
    private final Set<String> deliveredExecutions = new HashSet<>();
    private final Set<Sender> senders = new HashSet<>();
    private long lastStartNs;
    private final Set<Sender> failedSenders = new HashSet<>();
    private int submissionCount;

    private record Clause(List<Integer> hosts, String text) {}

    private StepNarrator(Plan plan, List<StepEvent> events) {
        this.plan = plan;
        this.events = events;
    }

    /** Returns an empty string if nothing happened to the step. */
    public static String narrateHistory(Plan plan, List<StepEvent> events) {
        StepNarrator narrator = new StepNarrator(plan, events);
        List<StepExecution> executions = StepExecution.listExecutions(
                events.stream().map(StepEvent::getEvent).toList());
        int endIndex = executions.size() < 2
                ? events.size()
                : executions.stream().mapToInt(StepExecution::effectIndex).max().orElseThrow() + 1;
        List<Clause> clauses = new ArrayList<>();
        for (StepEvent event : events.subList(0, endIndex)) {
            String text = narrator.describeEvent(event);
            if (!text.isEmpty()) {
                addClause(clauses, new Clause(event.hosts(), text));
            }
        }
        List<String> texts = formatClauses(clauses);
        if (texts.size() > MAX_CLAUSES) {
            texts.subList(MAX_CLAUSES / 2, texts.size() - MAX_CLAUSES / 2).clear();
            texts.add(MAX_CLAUSES / 2, "...");
        }
        if (executions.isEmpty() && !texts.isEmpty()) {
            texts.add("no effect of the step was ever applied");
        }
        return texts.isEmpty() ? "" : Formats.capitalizeText(String.join("; ", texts)) + ".";
    }

    /** Consecutive clauses that differ only in their host become one. */
    private static void addClause(List<Clause> clauses, Clause clause) {
        if (!clauses.isEmpty()
                && clauses.getLast().text().equals(clause.text())
                && (Collections.disjoint(clauses.getLast().hosts(), clause.hosts())
                        || clauses.getLast().equals(clause))) {
            List<Integer> hosts = Stream.concat(clauses.removeLast().hosts().stream(), clause.hosts().stream())
                    .distinct()
                    .toList();
            clauses.add(new Clause(hosts, clause.text()));
        } else {
            clauses.add(clause);
        }
    }

    /** Consecutive clauses about one host share their subject. */
    private static List<String> formatClauses(List<Clause> clauses) {
        List<String> texts = new ArrayList<>();
        List<Integer> subject = List.of();
        for (Clause clause : clauses) {
            boolean sharesSubject =
                    clause.hosts().equals(subject) && subject.size() == 1 && !subject.contains(StepEvent.SERVICES);
            texts.add(sharesSubject ? texts.removeLast() + ", then " + clause.text() : formatClause(clause));
            subject = clause.hosts();
        }
        return texts;
    }

    private static String formatClause(Clause clause) {
        return clause.hosts().isEmpty() || clause.hosts().contains(StepEvent.SERVICES)
                ? clause.text()
                : Formats.formatHosts(clause.hosts()) + " "
                        + (clause.hosts().size() == 1
                                ? clause.text()
                                : clause.text().replaceFirst("^was ", "were "));
    }

    private String describeEvent(StepEvent event) {
        return switch (event.getEvent()) {
            case WorkflowSubmitted _ -> submissionCount++ == 0 ? "" : "the workflow was submitted again";
            case WorkflowCompleted _ -> "the engine reported the workflow complete";
            case WorkflowTimedOut _ -> "the workflow did not complete in time";
            case ClaimReported result when result.won() -> "won the claim";
            case GateEntered entry -> describeStart(event, entry.executionId());
            case Attempt attempt when event.kind() != StepEvent.Kind.RETRY -> describeEffect(event, attempt);
            case Attempt attempt -> senders.add(attempt.sender()) ? "resent the stored effect" : "";
            case HostUpgraded _ -> "switched to the new build";
            case HostStarting _ -> "restarted";
            case GateOpened opening -> describeGateHold(event, opening);
            case AttemptRefused refused ->
                "had its attempt refused with " + StepDescriber.describeRefusal(refused.refusal());
            case AckAnomaly ack -> ack.outcome() == AckOutcome.LATE || hasExited(ack.sender()) ? "" : "got no ack";
            case FaultStarted started -> describeFault(event, plan.getFaults().get(started.fault()));
            case HostExited exit when !exit.requested() -> "exited by itself";
            case ServiceExited exit -> "service " + exit.service() + " exited by itself";
            case ClocksShifted shift -> FaultDescriber.describeShift(shift);
            case PowerLost loss
            when loss.lostData() ->
                (loss.node().namesHost() ? "" : "service " + loss.node().service() + " ") + "lost its unsynced writes";
            case ConnectionsReset _ -> "had a connection reset";
            case SingleError error
            when failedSenders.add(error.sender()) ->
                "had its request %s answered with the error %s"
                        .formatted(
                                Messages.quoteId(error.reply().request()),
                                error.reply().code());
            case RejectionsEnded end -> "got errors for " + Formats.formatApproximate(end.durationNs());
            case MessageHeld held
            when isLong(held.durationNs()) ->
                "had %s %s delayed for %s"
                        .formatted(
                                held.fromHost() ? "its request" : "the reply to",
                                Messages.quoteId(held.shape()),
                                Formats.formatApproximate(held.durationNs()));
            default -> "";
        };
    }

    private String describeStart(StepEvent event, String executionId) {
        if (startNsByExecution.putIfAbsent(executionId, event.offsetNs()) != null) {
            return "";
        }
        long gapNs = event.offsetNs() - lastStartNs;
        lastStartNs = event.offsetNs();
        if (startNsByExecution.size() == 1) {
            return "began the step";
        }
        return !isLong(gapNs) ? "began it too" : "began it again " + Formats.formatApproximate(gapNs) + " later";
    }

    private String describeGateHold(StepEvent event, GateOpened opening) {
        long heldNs = event.offsetNs() - startNsByExecution.getOrDefault(opening.executionId(), event.offsetNs());
        return isLong(heldNs) ? "continued after " + Formats.formatApproximate(heldNs) + " in the step's body" : "";
    }

    private boolean hasExited(Sender sender) {
        return events.stream()
                .anyMatch(event -> event.getEvent() instanceof HostExited exit
                        && exit.sender().equals(sender));
    }

    private boolean isLong(long durationNs) {
        return durationNs >= plan.getStallThreshold().toNanos();
    }

    private String describeEffect(StepEvent event, Attempt attempt) {
        senders.add(attempt.sender());
        if (!deliveredExecutions.add(attempt.executionId())) {
            return "sent the same execution's effect under a new deliveryId";
        }
        String start = describeStart(event, attempt.executionId());
        return (start.isEmpty() ? "" : start + " and ")
                + (deliveredExecutions.size() == 1 ? "sent the effect" : "sent the effect too");
    }

    private String describeFault(StepEvent start, Fault fault) {
        if (findEnd(fault, FaultSkipped.class).isPresent()) {
            return "";
        }
        String duration = findEnd(fault, FaultHealed.class)
                .map(end -> " for " + Formats.formatApproximate(end.offsetNs() - start.offsetNs()))
                .orElse("");
        if (fault.role().targetsMembers()) {
            return new MemberDescriber(plan).describeFault(fault, (FaultStarted) start.getEvent()) + duration;
        }
        return switch (fault.kind()) {
            case CRASH ->
                fault.role() == Fault.Role.SERVICES ? "the engine's services crashed and restarted" : "crashed";
            case STOP -> "was sent SIGTERM";
            case PAUSE -> "was paused" + duration;
            case PARTITION -> "was cut off" + describeTarget(Objects.requireNonNull(fault.partition())) + duration;
            case WITHHELD_ACK -> "";
            default -> "lost a connection to the services";
        };
    }

    private static String describeTarget(Partition partition) {
        return switch (partition.target()) {
            case SERVICES -> " from the services";
            case PEERS -> " from its peers";
            case WITNESS -> " from the receiver";
            case ALL -> "";
        };
    }

    private Optional<StepEvent> findEnd(Fault fault, Class<? extends FaultEvent> type) {
        return events.stream()
                .filter(event -> type.isInstance(event.getEvent())
                        && type.cast(event.getEvent()).fault() == fault.id())
                .findFirst();
    }
}
