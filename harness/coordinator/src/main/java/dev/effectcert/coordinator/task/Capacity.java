package dev.effectcert.coordinator.task;

/** A number of engine hosts, and of the runs that they belong to. */
public record Capacity(int hosts, int runs) {
    public static final Capacity ZERO = new Capacity(0, 0);

    public Capacity plus(Capacity other) {
        return new Capacity(hosts + other.hosts, runs + other.runs);
    }

    public Capacity minus(Capacity other) {
        return new Capacity(hosts - other.hosts, runs - other.runs);
    }

    Capacity limitTo(Capacity other) {
        return new Capacity(Math.min(hosts, other.hosts), Math.min(runs, other.runs));
    }
}
