package dev.effectcert.supervisor.sandbox;

import dev.effectcert.supervisor.namespace.SeccompFilter;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * Makes the system calls of the kernel's keyrings fail, in this process and its descendants. Namespaces do not separate
 * keyrings, so every build would share the agent's. The setpriv of util-linux 2.38 cannot install such a filter.
 */
final class KeyringFilter {
    /** The numbers of add_key, request_key and keyctl. */
    private static final Map<Integer, List<Integer>> KEYRING_CALLS = Map.of(
            SeccompFilter.X86_64,
                    List.of(
                            248,
                            249,
                            250,
                            SeccompFilter.X32_BIT | 248,
                            SeccompFilter.X32_BIT | 249,
                            SeccompFilter.X32_BIT | 250),
            SeccompFilter.I386, List.of(286, 287, 288),
            SeccompFilter.AARCH64, List.of(217, 218, 219),
            SeccompFilter.ARM, List.of(309, 310, 311));

    private static final int RETURN_ENOSYS = 0x50000 | 38;
    private static final int FLAG_TSYNC = 1;
    private static final int FLAG_TSYNC_ESRCH = 16;

    private static boolean isInstalled;

    private KeyringFilter() {}

    static synchronized void installFilter() throws IOException {
        if (!isInstalled) {
            var _ = SeccompFilter.installFilter(KEYRING_CALLS, RETURN_ENOSYS, FLAG_TSYNC | FLAG_TSYNC_ESRCH);
            isInstalled = true;
        }
    }
}
