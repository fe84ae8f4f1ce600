package dev.effectcert.report;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.experiment.ScenarioCatalog;
import dev.effectcert.protocol.manifest.Capability;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.report.text.BudgetText;
import dev.effectcert.report.text.Formats;
import dev.effectcert.verdict.Coverage;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.RequirementResult;
import dev.effectcert.verdict.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** States what a certificate does not cover. */
final class Exclusions {
    /** What the enumeration of a trace leaves out, or plans without requiring it. */
    private static final List<String> ENUMERATION_LIMITS = List.of(
            "Faults beyond the first 12 operations of a step that share a statement, route or command, or beyond 7 repetitions of one.",
            "Faults at periodic or encrypted messages that did not recur: their experiments are optional.",
            "Most sequences of two faults, which are sampled, and of three or more.");

    /** The kinds of fault that no run stages. */
    private static final List<String> UNSTAGED_FAULTS = List.of(
            "Errors that a store returns in another protocol than those of PostgreSQL, Redis, HTTP and gRPC.",
            "A loss of power that tears a write, or that undoes a change of a file's name although another file was synced after it.");

    private Exclusions() {}

    /** Lists what is particular to this run first. */
    static List<String> listExclusions(Verdict verdict, RunDescription run) {
        if (run.replay() != null) {
            String template = verdict.counts().experiments() == 0
                    ? "Everything: only experiment %s was replayed, and it did not land."
                    : "Anything but experiment %s, which was replayed "
                            + (run.replayBatch() == null ? "alone." : "in its batch.");
            return List.of(template.formatted(run.replay().computeId()));
        }
        Manifest manifest = run.manifest();
        List<String> exclusions = new ArrayList<>();
        if (run.earlierFindings() != null) {
            run.earlierFindings()
                    .forEach(finding -> exclusions.add("Undecided in an earlier run of this build. " + finding));
        }
        if (run.profile().findExperiments().isEmpty() || verdict.counts().experiments() == 0) {
            exclusions.add("Faults at each of the engine's own messages: no such experiment landed in this run.");
        }
        run.profile()
                .findExperiments()
                .filter(settings -> settings.samplePercent() < 100)
                .ifPresent(settings -> exclusions.add("Every single fault: the profile sampled %s%% of the experiments."
                        .formatted(settings.samplePercent())));
        run.profile()
                .findExperiments()
                .map(Profile.Experiments::filter)
                .ifPresent(filter -> exclusions.add(
                        "Experiments that the profile's filter \"%s\" does not match.".formatted(filter)));
        Coverage.Experiments experiments = verdict.coverage().experiments();
        if (experiments != null && experiments.budget() != null) {
            exclusions.addAll(BudgetText.listExclusions(experiments.budget()));
        }
        if (experiments != null && experiments.workflowHidden()) {
            exclusions.add(
                    "Messages that resemble idle traffic: no message showed the workflow's id, as under TLS, so the experiments may have missed some.");
        }
        if (experiments != null && experiments.dispatchDiffers()) {
            exclusions.add(
                    "Proven races of the production claim: a dispatched claim sent requests that the traced claim did not.");
        }
        if (experiments != null && experiments.drainUntested() != null) {
            exclusions.add("A graceful drain: on SIGTERM each host exited without finishing its running step.");
        }
        if (experiments != null && experiments.optionalNotLanded() > 0) {
            exclusions.add(Formats.formatQuantity(experiments.optionalNotLanded(), "optional experiment")
                    + " that did not land.");
        }
        Integer batchedCount = experiments == null ? null : experiments.landedInBatches();
        if (batchedCount != null) {
            exclusions.add("A defect that other workflows hide, in the %s that landed only in batches."
                    .formatted(Formats.formatQuantity(batchedCount, "experiment")));
        }
        if (experiments != null && experiments.failedTraces() > 0) {
            exclusions.add("The experiments that %s would have given."
                    .formatted(Formats.formatQuantity(experiments.failedTraces(), "failed trace")));
        }
        Integer agentCount = experiments == null ? null : experiments.droppedAgents();
        if (agentCount != null && agentCount > 0) {
            exclusions.add("Late attempts in the cells of %s, whose experiments ran again elsewhere."
                    .formatted(Formats.formatQuantity(agentCount, "lost agent")));
        }
        Coverage.Tasks tasks = verdict.coverage().tasks();
        if (tasks != null && tasks.discarded() > 0) {
            exclusions.add("Late attempts in %s that gave no coverage, and whose work ran again."
                    .formatted(Formats.formatQuantity(tasks.discarded(), "task")));
        }
        if (tasks != null && !tasks.undecidedFindings().isEmpty()) {
            exclusions.add("%s that an interrupted task left undecided; see coverage.tasks in verdict.json."
                    .formatted(Formats.formatQuantity(tasks.undecidedFindings().size(), "finding")));
        }
        if (tasks != null && !tasks.processFailures().isEmpty()) {
            exclusions.add("%s of the engine's processes that did not recur; see coverage.tasks in verdict.json."
                    .formatted(Formats.formatQuantity(tasks.processFailures().size(), "failure")));
        }
        exclusions.addAll(listClockExclusions(experiments == null ? List.of() : experiments.clockFaults()));
        Coverage.PowerLoss powerLoss = experiments == null ? null : experiments.powerLoss();
        if (powerLoss == null || powerLoss.unavailableCause() != null) {
            exclusions.add("Loss of power: %s."
                    .formatted(
                            powerLoss == null ? "the profile has no such experiment" : powerLoss.unavailableCause()));
        }
        if (manifest.timings().takeoverTimeout() == null) {
            exclusions.add("An owner that resumes after a takeover: the manifest declares no takeoverTimeout.");
        }
        if (experiments != null && experiments.clockFaults().stream().anyMatch(fault -> fault.landed() > 0)) {
            exclusions.add(
                    manifest.timings().clockSkewTolerance() == null
                            ? "Clock skew above recoveryDeadline."
                            : "Clock skew above the declared clockSkewTolerance.");
        }
        if (run.sharedNetworkCause() != null) {
            exclusions.add(
                    "Traffic that bypassed the link proxy: the hosts and services shared the machine's network and files (%s)."
                            .formatted(run.sharedNetworkCause()));
        }
        if (manifest.services().isEmpty()) {
            exclusions.add("Faults of a store or of the links to it: the manifest declares no service.");
        }
        if (manifest.hasServerAssignment()) {
            exclusions.add(
                    hasRacedMembers(verdict)
                            ? "A race of the members for any step but the first. The proven races were between the hosts' submissions."
                            : "A race of the members: no two were seen to work on one workflow together. The proven races were between the hosts' submissions.");
        }
        if (manifest.hasSeveralMembers()) {
            if (experiments == null || experiments.possibleFailovers() == null) {
                exclusions.add(
                        "A failover: in no cell did a further member begin to serve, or a link between members end.");
            }
            exclusions.add(
                    "Faults of two members at once, a second failover, one that takes over a minute or needs an operator, and a change of the membership.");
        } else if (!manifest.services().isEmpty()) {
            exclusions.add("A failover of the store: the manifest declares only one process for it.");
        }
        for (RequirementResult row : verdict.requirements()) {
            String feature = Formats.capitalizeText(row.id().getCode().replace('-', ' '));
            if (row.reason() == Reason.CAPABILITY_NOT_DECLARED) {
                exclusions.add(feature + ": the manifest does not declare them.");
            } else if (row.reason() == Reason.CAPABILITY_NOT_TESTED) {
                exclusions.add(feature + ": the profile selects no experiment on them.");
            }
        }
        if (!manifest.capabilities().contains(Capability.CHILD_WORKFLOWS)) {
            exclusions.add("Child workflows: the manifest does not declare them.");
        } else if (run.profile().findExperiments().isEmpty()) {
            exclusions.add("Child workflows: the profile selects no experiment on them.");
        }
        if (!manifest.capabilities().contains(Capability.PEER_LINKS)) {
            exclusions.add("Faults of links between hosts: the manifest does not declare any.");
        }
        if (run.profile().findExperiments().isPresent()) {
            exclusions.addAll(ENUMERATION_LIMITS);
        }
        exclusions.addAll(UNSTAGED_FAULTS);
        exclusions.add(
                run.upgradeFrom() == null
                        ? "An upgrade, in which two versions of the engine meet: the run had no --upgrade-from."
                        : "An upgrade from any other build than %s, an upgrade of the services or under load, and a rollback."
                                .formatted(run.upgradeFrom().buildDigest()));
        exclusions.addAll(List.of(
                "Retries, timers, signals, schedules and child workflows under load.",
                "Effects sent anywhere but to the witness. The engine is assumed to be possibly defective, not malicious.",
                verdict.coverage().quietWindowObserved()
                        ? "Attempts after the final quiet window."
                        : "Attempts after the run, which had no quiet window.",
                "Interleavings and faults that this seed and profile did not produce.",
                "Any other build, configuration or declared timings."));
        return exclusions;
    }

    private static boolean hasRacedMembers(Verdict verdict) {
        return verdict.coverage().scenarios().stream()
                .anyMatch(counts -> counts.name().equals(ScenarioCatalog.MEMBER_RACE) && counts.staged() > 0);
    }

    private static List<String> listClockExclusions(List<Coverage.ClockFault> faults) {
        if (faults.stream().allMatch(fault -> fault.landed() == 0)) {
            return List.of("Clock skew, and tasks that run hours later: %s."
                    .formatted(
                            faults.isEmpty()
                                    ? "the profile has no clock faults"
                                    : faults.getFirst().cause()));
        }
        return Stream.concat(
                        faults.stream()
                                .filter(fault -> fault.landed() == 0)
                                .map(fault -> "The clock fault \"%s\": %s."
                                        .formatted(fault.action().describeAction(), fault.cause())),
                        Stream.of(
                                "A task whose thread sleeps for longer than the run, unless it also runs at start-up: no clock jump wakes it."))
                .toList();
    }
}
