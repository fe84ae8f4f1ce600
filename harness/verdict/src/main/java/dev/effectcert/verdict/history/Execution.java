package dev.effectcert.verdict.history;

import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.verdict.timeline.Recorded;
import java.util.List;

/**
 * The attempts of a step under one pair of delivery id and execution id. A step with two of these is a repeat.
 *
 * @param start the earliest record of it: its gate entry, or else its first attempt
 * @param executor the sender of {@code start}
 */
public record Execution(Recorded<?> start, Sender executor, List<Recorded<Attempt>> attempts) {}
