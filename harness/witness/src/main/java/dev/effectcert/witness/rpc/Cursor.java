package dev.effectcert.witness.rpc;

/**
 * A position in the changes of one replica process. A replica takes the cursor of any other process for {@link #START}.
 *
 * @param instanceId changes with each start, and so with each restore of the disk
 */
public record Cursor(long instanceId, long sequence) {
    public static final Cursor START = new Cursor(0, 0);
}
