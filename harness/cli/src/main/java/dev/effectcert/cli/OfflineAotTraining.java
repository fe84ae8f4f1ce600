package dev.effectcert.cli;

/**
 * Runs {@code verify} and {@code explain}, so that the build can record their classes in an AOT cache of their own. A JVM
 * loads every class of its cache at start-up, and these commands use less than half of those of {@link AotTraining}.
 */
public final class OfflineAotTraining {
    /** The fixture's first raced step. */
    private static final String EXPLAINED_STEP = "24";

    private OfflineAotTraining() {}

    /** The only argument is the directory of the extracted compatibility fixture. */
    public static void main(String[] arguments) {
        Main.executeCommand(Main.createCommandLine("verify"), "verify", arguments[0], "--allow-unauthenticated");
        Main.main(new String[] {"explain", arguments[0], EXPLAINED_STEP});
    }
}
