package dev.effectcert.cli.common;

/** The exit codes of the command line. */
public final class ExitCodes {
    public static final int PASS = 0;
    public static final int FAIL = 1;
    public static final int BLOCKED = 2;

    /** Also the code of every internal error, which must never be mistaken for an engine's failure. */
    public static final int RUNNER_BLOCKED = 3;

    public static final int USAGE = 64;

    private ExitCodes() {}
}
