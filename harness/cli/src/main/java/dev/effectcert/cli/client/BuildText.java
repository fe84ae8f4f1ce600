package dev.effectcert.cli.client;

import dev.effectcert.cli.terminal.TerminalText;
import dev.effectcert.lab.archive.BuildContents;
import java.nio.file.Path;
import java.util.Locale;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes what {@code submit} sends. */
final class BuildText {
    private static final int MAX_SUMMARY_PATHS = 40;

    private BuildText() {}

    /** Lists every path, one on each line. */
    static String formatListing(BuildContents contents) {
        return formatLines(contents.listFilesAndLinks().stream(), "");
    }

    /** Lists the paths to the greatest depth that fits on a screen. */
    static String formatSummary(BuildContents contents) {
        SortedSet<String> paths = contents.listFilesAndLinks();
        String omissions = contents.omittedPaths().isEmpty()
                ? ""
                : "Omitted as hidden or dangling (list a path under \"files\" to include it):\n"
                        + summarizePaths(contents.omittedPaths());
        return String.format(
                        Locale.ROOT,
                        "The build has %,d files and links, with %,d bytes:\n",
                        paths.size(),
                        contents.countBytes())
                + summarizePaths(paths)
                + omissions;
    }

    private static String summarizePaths(SortedSet<String> paths) {
        SortedMap<String, Long> counts = countByPrefix(paths, 1);
        for (int depth = 2; !counts.keySet().equals(paths); depth++) {
            SortedMap<String, Long> deeperCounts = countByPrefix(paths, depth);
            if (deeperCounts.size() > MAX_SUMMARY_PATHS) {
                break;
            }
            counts = deeperCounts;
        }
        return formatLines(
                counts.entrySet().stream()
                        .map(entry ->
                                entry.getKey() + (entry.getKey().endsWith("/") ? " (" + entry.getValue() + ")" : "")),
                "  ");
    }

    private static SortedMap<String, Long> countByPrefix(SortedSet<String> paths, int depth) {
        return paths.stream()
                .map(Path::of)
                .collect(Collectors.groupingBy(
                        path -> path.getNameCount() > depth ? path.subpath(0, depth) + "/" : path.toString(),
                        TreeMap::new,
                        Collectors.counting()));
    }

    private static String formatLines(Stream<String> lines, String indentation) {
        return lines.map(line -> indentation + TerminalText.escapeControls(line) + "\n")
                .collect(Collectors.joining());
    }
}
