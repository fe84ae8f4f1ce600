package dev.effectcert.lab.daemon;

import dev.effectcert.protocol.Json;
import dev.effectcert.registry.MemberState;
import dev.effectcert.witness.replica.ReplicaState;
import java.util.Collections;
import java.util.List;

/** The state of a witness, which is the worse of its evidence replica's and its registry member's. The worst is first. */
enum WitnessState {
    DISK_FAILING,
    REGISTRY_DIVERGED,
    STALE,
    DISK_SLOW,
    REPAIRING,
    CURRENT;

    static WitnessState combineStates(ReplicaState replica, MemberState member) {
        WitnessState ofReplica = switch (replica) {
            case DISK_FAILING -> DISK_FAILING;
            case STALE -> STALE;
            case REPAIRING -> REPAIRING;
            case CURRENT -> CURRENT;
        };
        WitnessState ofMember = switch (member) {
            case DIVERGED -> REGISTRY_DIVERGED;
            case STALE -> STALE;
            case DISK_SLOW -> DISK_SLOW;
            case REPAIRING -> REPAIRING;
            case CURRENT -> CURRENT;
        };
        return Collections.min(List.of(ofReplica, ofMember));
    }

    boolean isHealthy() {
        return this == CURRENT || this == REPAIRING;
    }

    String getCode() {
        return Json.MAPPER.convertValue(this, String.class);
    }
}
