package dev.effectcert.report.text;

import dev.effectcert.evidence.event.PowerEvent;
import dev.effectcert.evidence.event.PowerEvent.PowerLossUnavailable;
import dev.effectcert.evidence.event.PowerEvent.PowerLost;
import dev.effectcert.evidence.event.PowerEvent.SyncsHeld;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.topology.NodeId;
import dev.effectcert.plan.topology.Topology;
import dev.effectcert.report.text.StepEvent.Kind;
import java.util.List;

/** Describes the records of the simulated disks. */
final class PowerDescriber {
    private final Topology topology;

    PowerDescriber(Plan plan) {
        topology = new Topology(plan.getManifest(), 0);
    }

    EventText describeEvent(PowerEvent event) {
        return switch (event) {
            case PowerLost(NodeId node, long droppedBytes, long revertedFileCount) ->
                new EventText(
                        List.of(node.namesHost() ? node.index() : StepEvent.SERVICES),
                        Kind.FAULT,
                        "power lost",
                        "%s lost power, and %s that it had written and not synced%s"
                                .formatted(
                                        topology.formatName(node),
                                        Formats.formatQuantity(droppedBytes, "byte"),
                                        revertedFileCount == 0
                                                ? ""
                                                : ". The creation, renaming or deletion of %s was undone, since no sync had followed it"
                                                        .formatted(Formats.formatQuantity(revertedFileCount, "file"))));
            case SyncsHeld _ ->
                new EventText(
                        List.of(StepEvent.SERVICES), Kind.FAULT, "syncs held", "the services' disks stopped syncing");
            case PowerLossUnavailable(String cause) ->
                new EventText(
                        List.of(StepEvent.SERVICES),
                        Kind.NEUTRAL,
                        "skipped",
                        "no loss of power was possible: " + Formats.quoteText(cause));
        };
    }
}
