package dev.effectcert.cli.manual;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the manual's links and generated tables. {@code scripts/update-manual} rewrites the tables. */
class ManualTest {
    private static final Path ROOT = Path.of("../..");
    private static final Pattern GENERATED_TABLE = Pattern.compile("(<!-- generated: (\\S+) -->\n)(?:\\|.*\n)*");
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^:#)]*)(?:#([^)]+))?\\)");

    static List<Path> listPages() throws IOException {
        List<Path> pages = new ArrayList<>(List.of(ROOT.resolve("README.md"), ROOT.resolve("CHANGELOG.md")));
        for (String directory : List.of("docs", "audit", "benchmarks", "engines", "harness")) {
            try (Stream<Path> files = Files.walk(ROOT.resolve(directory), 2)) {
                files.filter(file -> file.toString().endsWith(".md")).forEach(pages::add);
            }
        }
        return pages;
    }

    @ParameterizedTest
    @MethodSource("listPages")
    void shouldHaveCurrentGeneratedTables(Path page) throws IOException {
        String expected = GENERATED_TABLE
                .matcher(Files.readString(page))
                .replaceAll(
                        table -> Matcher.quoteReplacement(table.group(1) + ManualTables.renderTable(table.group(2))));
        if (Boolean.getBoolean("manual.update")) {
            Files.writeString(page, expected);
        }

        assertThat(page).as("run scripts/update-manual").hasContent(expected);
    }

    @ParameterizedTest
    @MethodSource("listPages")
    void shouldLinkToExistingFilesAndHeadings(Path page) throws IOException {
        assertThat(RELATIVE_LINK.matcher(Files.readString(page)).results()).allSatisfy(link -> {
            Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
            assertThat(target).as("link in %s", page).exists();
            assertThat(target.normalize().startsWith(ROOT.resolve("journal")))
                    .as("%s links to %s, but the manual must state its facts without the journal", page, target)
                    .isFalse();
            if (link.group(2) != null) {
                assertThat(listAnchors(target)).as("link in %s", page).contains(link.group(2));
            }
        });
    }

    private static List<String> listAnchors(Path page) throws IOException {
        return Files.readAllLines(page).stream()
                .filter(line -> line.startsWith("#"))
                .map(line -> line.replaceAll("[^\\w -]", "")
                        .strip()
                        .replace(' ', '-')
                        .toLowerCase(Locale.ROOT))
                .toList();
    }
}
