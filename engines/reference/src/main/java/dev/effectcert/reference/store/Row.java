package dev.effectcert.reference.store;

import java.util.List;

/** The stored state of a workflow. {@code owner} is empty before the first claim, and while it is suspended. */
public record Row(String owner, long epoch, boolean completed, List<Wait> waits) {
    boolean isSuspended() {
        return owner.isEmpty() && !waits.isEmpty();
    }
}
