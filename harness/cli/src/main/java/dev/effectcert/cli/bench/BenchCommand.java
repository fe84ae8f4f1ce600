package dev.effectcert.cli.bench;

import com.fasterxml.jackson.databind.JsonNode;
import dev.effectcert.protocol.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

@Command(
        name = "bench",
        description = "Measures a part of the harness, and checks its answers.",
        subcommands = {
            WitnessBenchCommand.class,
            JudgeBenchCommand.class,
            RunBenchCommand.class,
        })
public final class BenchCommand {
    @Option(names = "--json", scope = ScopeType.INHERIT, description = "Print the result as one JSON object.")
    boolean isJson;

    /** Prints the properties of {@code result}, one of which is {@code effectsPerSecond}. */
    void printResult(Object result) {
        JsonNode tree = Json.MAPPER.valueToTree(result);
        if (isJson) {
            System.out.println(tree);
        } else {
            printProperties(tree);
        }
    }

    private static void printProperties(JsonNode object) {
        object.forEachEntry((name, value) -> {
            if (value.isObject()) {
                printProperties(value);
            } else {
                System.out.printf("%-24s %s%n", name, value.asText());
            }
        });
    }
}
