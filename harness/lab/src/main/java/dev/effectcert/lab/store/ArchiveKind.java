package dev.effectcert.lab.store;

/** Archives share a disk with evidence and the registry, so each kind must leave some space free. */
public enum ArchiveKind {
    ORDINARY(256 << 20),
    /** A judged run's evidence or reports. Evidence leaves only 64 MiB, and a run can be purged only once it has these. */
    RESULT(24 << 20),
    /** Reports without logs, which let a larger archive be deleted, or a run be finished and then purged. */
    REPLACEMENT(8 << 20);

    private final long reservedBytes;

    ArchiveKind(long reservedBytes) {
        this.reservedBytes = reservedBytes;
    }

    long getReservedBytes() {
        return reservedBytes;
    }
}
