package dev.effectcert.verdict.simulation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * What the simulator really did to its hosts, whether or not it was recorded or did any harm. With {@link Truth}, this is
 * the oracle. It reads no record, and has none of the judge's shares, margins or search.
 */
final class Incidents {
    static final int ALL_HOSTS = -1;

    /** The worst that happened to the hosts of a step, which decides what the judge owes a violation of it. */
    enum Exposure {
        /** The violation must fail. */
        NONE,
        /** The violation must not pass. */
        NOISE,
        /** The violation can leave the same records as a permitted repeat. */
        FAULT
    }

    private record Incident(Exposure exposure, int host, long startNs, long endNs) {}

    private final List<Incident> incidents = new ArrayList<>();

    void addIncident(Exposure exposure, int host, long startNs, long endNs) {
        incidents.add(new Incident(exposure, host, startNs, endNs));
    }

    boolean hasNoise() {
        return incidents.stream().anyMatch(incident -> incident.exposure() == Exposure.NOISE);
    }

    /** Returns the exposure of {@code hosts} from {@code startNs} to {@code endNs}. An earlier fault can have
     * aftereffects, and the time of a later one may be uncertain, so both count as noise. */
    Exposure findExposure(IntPredicate hosts, long startNs, long endNs) {
        return incidents.stream()
                .filter(incident -> incident.host() == ALL_HOSTS || hosts.test(incident.host()))
                .filter(incident -> incident.startNs() <= endNs || incident.exposure() == Exposure.FAULT)
                .map(incident ->
                        incident.endNs() < startNs || incident.startNs() > endNs ? Exposure.NOISE : incident.exposure())
                .max(Comparator.naturalOrder())
                .orElse(Exposure.NONE);
    }
}
