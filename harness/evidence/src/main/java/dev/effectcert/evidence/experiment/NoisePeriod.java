package dev.effectcert.evidence.experiment;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostStalled;
import dev.effectcert.evidence.event.HostEvent.ServiceExited;
import dev.effectcert.evidence.event.LabStall;
import dev.effectcert.evidence.event.RunEvent.AgentStalled;
import dev.effectcert.evidence.event.RunEvent.DiskStalled;
import dev.effectcert.evidence.event.RunEvent.WitnessStalled;
import dev.effectcert.evidence.experiment.ExperimentAttempt.Status;
import java.time.Duration;
import java.util.Optional;

/**
 * A disturbance that no experiment asked for.
 *
 * @param isInEngine whether it showed in a process of the engine, which includes a host that the lab starved
 */
record NoisePeriod(Status status, long startNs, long endNs, String description, boolean isInEngine) {
    static Optional<NoisePeriod> findNoise(EvidenceRecord record, Duration stallThreshold) {
        return switch (record.event()) {
            case AgentStalled stall
            when stall.durationNs() >= stallThreshold.toNanos() ->
                createPeriod(Status.LAB_NOISE, record, stall.durationNs(), "the agent stalled");
            case DiskStalled stall ->
                createPeriod(Status.LAB_NOISE, record, stall.durationNs(), "the agent's disk stalled");
            case WitnessStalled stall
            when stall.durationNs() >= stallThreshold.toNanos() ->
                createPeriod(Status.LAB_NOISE, record, stall.durationNs(), "the witness stalled");
            case HostStalled stall ->
                createPeriod(
                        stall.starvedNs() == null ? Status.ENGINE_NOISE : Status.LAB_NOISE,
                        record,
                        stall.durationNs(),
                        "host " + stall.sender().host()
                                + (stall.starvedNs() == null ? " stalled" : " waited for a processor"));
            case HostExited exit
            when !exit.requested() ->
                createPeriod(
                        Status.ENGINE_NOISE, record, 0, "host " + exit.sender().host() + " exited by itself");
            case ServiceExited exit ->
                createPeriod(Status.ENGINE_NOISE, record, 0, "service " + exit.service() + " exited by itself");
            default -> Optional.empty();
        };
    }

    private static Optional<NoisePeriod> createPeriod(
            Status status, EvidenceRecord record, long durationNs, String description) {
        return Optional.of(new NoisePeriod(
                status,
                record.timeNs() - durationNs,
                record.timeNs(),
                description + " (record " + record.id() + ")",
                !(record.event() instanceof LabStall)));
    }
}
