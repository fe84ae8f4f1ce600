package dev.effectcert.report.text;

import dev.effectcert.evidence.RunDescription;
import dev.effectcert.plan.Profiles;
import dev.effectcert.verdict.Finding;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The shell commands that a report shows.
 *
 * @param engine the value of {@code --engine} that selects the build
 * @param outputDirectory where the reader has the run's output
 */
public record RunCommands(String engine, Path outputDirectory) {
    /** The profile's settings, in the output directory. */
    public static final String PROFILE_FILE = "profile.yaml";

    private static final Pattern UNQUOTED_WORD = Pattern.compile("[\\w./:=-]+");

    public String formatRun(RunDescription run) {
        String name = run.profile().name();
        String profile = Profiles.isBuiltIn(name) && Profiles.load(name).equals(run.profile())
                ? name
                : outputDirectory.resolve(PROFILE_FILE).toString();
        return formatCommand("run", "--engine", engine, "--profile", profile, "--seed", run.seed())
                + (run.upgradeFrom() == null ? "" : " --upgrade-from BUILD");
    }

    /** A step index alone names a step of the main deployment. */
    public static String formatExplain(Path outputDirectory, Finding finding) {
        return formatCommand(
                "explain", outputDirectory, String.valueOf(finding.cell() == null ? finding.step() : finding.id()));
    }

    /** {@code target} is the id of a finding or of an experiment. */
    public String formatReplay(String target) {
        return formatCommand("replay", outputDirectory, target, "--engine", engine);
    }

    public String formatVerify() {
        return formatCommand("verify", outputDirectory, "--public-key", "FILE");
    }

    public String formatExport() {
        return formatCommand("export", outputDirectory);
    }

    /** Returns the launcher, as the user invoked it, with {@code arguments} quoted for a POSIX shell. */
    public static String formatCommand(Object... arguments) {
        return Stream.concat(Stream.of(System.getProperty("effectcert.command", "effectcert")), Stream.of(arguments))
                .map(String::valueOf)
                .map(word -> UNQUOTED_WORD.matcher(word).matches() ? word : "'" + word.replace("'", "'\\''") + "'")
                .collect(Collectors.joining(" "));
    }
}
