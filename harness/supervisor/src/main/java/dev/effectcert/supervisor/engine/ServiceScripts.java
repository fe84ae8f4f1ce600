package dev.effectcert.supervisor.engine;

import dev.effectcert.protocol.manifest.BuiltInService;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.Uncheck;

/** The scripts of the built-in services. A variable carries the script, so no sandbox or image needs a file for it. */
public final class ServiceScripts {
    public static final String VARIABLE = "EFFECTCERT_BUILT_IN_SCRIPT";
    static final String MAX_CONNECTIONS_VARIABLE = "EFFECTCERT_BUILT_IN_MAX_CONNECTIONS";

    private ServiceScripts() {}

    public static String loadScript(BuiltInService service) {
        return Uncheck.apply(
                IOUtils::resourceToString,
                "/dev/effectcert/supervisor/engine/" + service.getName() + ".bash",
                StandardCharsets.UTF_8);
    }

    public static List<String> createCommand(BuiltInService service, String subcommand, List<String> arguments) {
        return Stream.concat(
                        Stream.of("bash", "-c", "eval \"$" + VARIABLE + "\"", service.getName(), subcommand),
                        arguments.stream())
                .toList();
    }
}
