package dev.effectcert.coordinator.task.simulation;

/** A defect at a boundary of the production code, and the check that must detect it. */
enum Mutation {
    FENCE_NOT_ENFORCED(Property.P1),
    INCARNATION_REUSED(Property.P1),
    PHASE_LIMIT_IGNORED(Property.P2),
    FENCED_STREAM_TAKEN_FOR_CLOSED(Property.P2),
    ACTIVITY_NOT_REPORTED(Property.P3),
    EPOCH_NOT_CHECKED(Property.P3),
    FOLLOW_UPS_DROPPED(Property.P4),
    NOISE_BLAMED_ON_ENGINE(Property.P5),
    LOST_TASK_NOT_JUDGED(Property.VIOLATION_KEPT),
    RESULTS_LOST_AT_TAKEOVER(Property.SEALED_WORK_NOT_REPEATED),
    ITEM_REPORTED_EARLY(Property.MAIN_WORK_ISOLATED),
    LOAD_QUEUE_NOT_SHARED(Property.WORKFLOWS_STARTED_ONCE),
    LOST_BATCH_NOT_REQUESTED_AGAIN(Property.WORKFLOWS_STARTED_ONCE),
    LEASE_NEVER_EXPIRES(Property.LIVENESS);

    final Property property;

    Mutation(Property property) {
        this.property = property;
    }
}
