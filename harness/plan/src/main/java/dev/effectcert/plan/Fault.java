package dev.effectcert.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A fault that is applied the first time its anchor occurs on the agent of {@code group}. The agent of the services applies their faults.
 *
 * @param id the index in {@link Plan#getFaults}
 * @param hosts the targets, for the roles that name them
 * @param holdMs how long a load fault lasts before it is healed; 0 for a fault of an experiment
 */
public record Fault(
        int id,
        Kind kind,
        Anchor anchor,
        Role role,
        int group,
        int step,
        List<Integer> hosts,
        @Nullable Partition partition,
        long holdMs) {

    /** Creates a crash, a pause or a partition with a {@code role} that targets members. */
    public static Fault createForMembers(int id, Kind kind, Role role, int group, int step, long holdMs) {
        Partition partition =
                kind == Kind.PARTITION ? new Partition(Partition.Target.PEERS, Partition.Direction.BOTH) : null;
        return new Fault(id, kind, Anchor.WORKFLOW_STARTED, role, group, step, List.of(), partition, holdMs);
    }

    public enum Kind {
        /** SIGKILL of the process group, healed by a restart on the same data directory. */
        CRASH,
        /** SIGTERM, healed by a restart. A process that outlives {@code recoveryDeadline} is killed. */
        STOP,
        /** SIGSTOP, healed by SIGCONT. */
        PAUSE,
        /** Traffic is held until the fault is healed; none is discarded. */
        PARTITION,
        /** Service replies to the host are discarded for {@link Plan#getSettleTime}, and their connections are reset. */
        LOST_REPLY,
        /** The ack of the anchoring attempt is withheld until past {@code ackTimeout}; then its connection closes. */
        WITHHELD_ACK,
        /** Every connection of the host to a service is reset. Only stored runs have this kind. */
        RESET;

        public boolean endsProcess() {
            return this == CRASH || this == STOP;
        }

        /** These land while the gateway holds the executor, and can cost it its step. The others land once it goes on. */
        public boolean interruptsExecutor() {
            return this == CRASH || this == PAUSE || this == PARTITION || this == RESET;
        }
    }

    /** Except for the last two, the gateway holds its response until the fault has landed. */
    public enum Anchor {
        CLAIM_ENTRY,
        /** The step's body has entered the gate. */
        AFTER_CLAIM,
        EFFECT_STORED,
        AFTER_ACK,
        /** A progress mark: the load has started the step's workflow. */
        WORKFLOW_STARTED
    }

    public enum Role {
        /** The host on which the anchor occurred. */
        EXECUTOR,
        /** The named hosts, whatever they are running. */
        HOST_SET,
        /** All of the engine's services. Except under exactly-once, the main deployment's crash only after the load. */
        SERVICES,
        /**
         * One member of a service, which the record of the fault's start names. In the load it is one that serves hosts. A
         * partition holds its links to other members.
         */
        MEMBER,
        /** A member that has served no workflow, such as a follower or a monitor. The record of the start names it too. */
        STANDBY_MEMBER,
        /** Every link between two members. */
        MEMBER_LINKS;

        public boolean targetsMembers() {
            return this == MEMBER || this == STANDBY_MEMBER || this == MEMBER_LINKS;
        }

        public boolean targetsServices() {
            return this == SERVICES || targetsMembers();
        }
    }
}
