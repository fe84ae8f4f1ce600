package dev.effectcert.experiment.scheduler;

/** The order of the jobs on one cell. A job can restart the hosts, and so erase the faults of every later tier that have landed there. */
public enum JobTier {
    RESTARTING,
    /** Survived faults that are expected to cause no restart. */
    SURVIVED,
    /** Restagings. They leave stale connections, so any other job restarts the hosts. */
    RESTAGING;

    public boolean isAfter(JobTier other) {
        return compareTo(other) > 0;
    }

    /** Returns the number of tiers that a cell passes, in either direction, to get from this one to {@code other}. */
    public int computeDistance(JobTier other) {
        return Math.abs(compareTo(other));
    }
}
