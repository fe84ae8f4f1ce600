package dev.effectcert.variants;

import dev.effectcert.reference.store.StorePolicy;

/** The store replies once the operating system has its log. That survives SIGKILL, but not a loss of power. */
final class UnsyncedLog extends StorePolicy {
    @Override
    public boolean syncsLog() {
        return false;
    }
}
