package dev.effectcert.plan.experiment;

/** What an experiment does at a point. "The host" is the one that reached the point. */
public enum ActionKind {
    DELAY_MESSAGE("delay the message"),
    DROP_MESSAGE("drop the message and reset its connection"),
    RACE_POLLS("race all hosts' polls after holding them"),
    STAGGER_POLLS("race all hosts' polls, with one claim ahead, after holding them"),
    RACE_MEMBERS("dispatch the workflow to every host, and race the members in lockstep"),
    CRASH_HOST("crash the host"),
    STOP_HOST("stop the host gracefully"),
    STOP_HOST_BEFORE_ACK("stop the host gracefully and delay its acks"),
    PAUSE_HOST("pause the host"),
    PARTITION_HOST("partition the host"),
    PARTITION_FROM_ALL("hold all of the host's traffic"),
    PARTITION_FROM_PEERS("hold the host's traffic with its peers"),
    HOLD_INCOMING_TRAFFIC("hold all traffic to the host"),
    HOLD_SERVICE_REQUESTS("hold the host's requests to the services"),
    HOLD_RECEIVER_REQUESTS("hold the host's requests to the receiver"),
    LOSE_REPLIES("discard the services' next replies to the host"),
    DROP_NEXT_REQUESTS("drop the host's next request of each shape"),
    REJECT_REQUEST("answer it with a store error"),
    REJECT_NEXT_REQUEST("answer the host's next request about its step with a store error"),
    REJECT_EQUAL_REQUESTS("answer each such request of the host with a store error"),
    REJECT_ALL_REQUESTS("answer every request of the host with a store error"),
    UPGRADE_HOST("upgrade the host"),
    UPGRADE_OTHER_HOST("upgrade another host"),
    UPGRADE_ALL_HOSTS("upgrade every host"),
    CRASH_AND_UPGRADE_ALL_HOSTS("crash every host and restart it as the new build"),
    STOP_ALL_HOSTS("stop every host gracefully"),
    RESET_CONNECTIONS("reset the host's connections"),
    RESTART_OTHER_HOST("crash another host"),
    STOP_OTHER_HOST("stop another host gracefully"),
    PAUSE_OTHER_HOSTS("pause the other hosts"),
    CRASH_ALL_HOSTS("crash every host"),
    CRASH_SERVICES("crash the services"),
    CRASH_SYNCING_SERVICES("crash the services, after holding their syncs"),
    CRASH_MEMBER("crash the serving member"),
    PAUSE_MEMBER("pause the serving member"),
    PAUSE_RECOVERED_MEMBER("let the members recover, and pause the serving member"),
    ISOLATE_MEMBER("isolate the serving member from the other members"),
    HOLD_MEMBER_LINKS("hold the links between members"),
    CRASH_UNREPLICATED_MEMBER("crash the serving member, after holding the links between members"),
    FAIL_OVER_UNREPLICATED_MEMBER(
            "crash the serving member for up to a minute, after holding the links between members"),
    ANSWER_UNAVAILABLE("answer 503"),
    ANSWER_TOO_MANY_REQUESTS("answer 429"),
    CLOSE_RECEIVER_CONNECTION("close the connection without applying the effect"),
    EXHAUST_RETRIES("answer 503 until the retries run out"),
    DROP_ACK("close the connection in place of the ack"),
    WITHHOLD_ACK("withhold the ack"),
    WITHHOLD_ALL_ACKS("withhold every ack until the retries run out"),
    SKEW_CLOCK_AHEAD("set the host's wall clock ahead"),
    SKEW_CLOCK_BEHIND("set the host's wall clock back"),
    SKEW_OTHER_CLOCK_AHEAD("set another host's wall clock ahead"),
    JUMP_WALL_CLOCKS("move all wall clocks a day ahead"),
    JUMP_ALL_CLOCKS("move all wall and monotonic clocks at least a day ahead"),
    SUBMIT_AGAIN("submit the workflow to every host"),
    SUBMIT_TO_OTHER_HOST("submit the workflow to another host"),
    DISPATCH_TO_RIVALS("dispatch the workflow to every host"),
    SEND_SIGNAL("send the signal to every host"),
    FAIL_BODY("make the step's body fail"),
    NO_FAULT("apply no fault"),
    HOLD_STEP("keep the step's body running"),
    OCCUPY_WORKERS("occupy every worker"),
    SATURATE_HOST("occupy every worker of one host, beside idle rivals"),
    HOLD_STEP_ON_EVERY_HOST("keep a new step running on every host");

    private final String description;

    ActionKind(String description) {
        this.description = description;
    }

    /** Returns an imperative clause. */
    public String describeAction() {
        return description;
    }

    public ClockMode getClockMode() {
        return switch (this) {
            case SKEW_CLOCK_AHEAD, SKEW_CLOCK_BEHIND, SKEW_OTHER_CLOCK_AHEAD -> ClockMode.HOST_WALL;
            case JUMP_WALL_CLOCKS -> ClockMode.WALL;
            case JUMP_ALL_CLOCKS -> ClockMode.WALL_AND_MONOTONIC;
            default -> ClockMode.REAL;
        };
    }

    /** Returns whether the action hits one member of a service, or the links between members. */
    public boolean hitsMembers() {
        return switch (this) {
            case CRASH_MEMBER, PAUSE_MEMBER, PAUSE_RECOVERED_MEMBER, ISOLATE_MEMBER, HOLD_MEMBER_LINKS -> true;
            default -> crashesAfterHold();
        };
    }

    /** Returns whether the action is two faults: a hold of the links between members, and then a crash. */
    public boolean crashesAfterHold() {
        return this == CRASH_UNREPLICATED_MEMBER || this == FAIL_OVER_UNREPLICATED_MEMBER;
    }

    public boolean isClockJump() {
        return this == JUMP_WALL_CLOCKS || this == JUMP_ALL_CLOCKS;
    }
}
