package dev.effectcert.report.text;

import dev.effectcert.evidence.event.Sender;
import java.util.List;

/** The part of a {@link StepEvent} that does not depend on its time. */
record EventText(List<Integer> hosts, StepEvent.Kind kind, String label, String description) {
    EventText(StepEvent.Kind kind, String label, String description) {
        this(List.of(), kind, label, description);
    }

    EventText(Sender sender, StepEvent.Kind kind, String label, String description) {
        this(List.of(sender.host()), kind, label, description);
    }
}
