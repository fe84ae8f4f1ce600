package dev.effectcert.registry;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a committed command.
 *
 * @param nextKey where a listing continues, if it is incomplete
 */
record Reply(
        CoordinatorLease lease,
        List<Entry> entries,
        @Nullable String nextKey,
        @Nullable Refusal refusal) {
    /**
     * A failed precondition.
     *
     * @param conclusive true if no other copy of the command has been applied or ever can be
     */
    record Refusal(RegistryRefusedException.Reason reason, String message, boolean conclusive) {}
}
