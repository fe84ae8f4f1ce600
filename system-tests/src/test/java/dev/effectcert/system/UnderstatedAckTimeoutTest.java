package dev.effectcert.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class UnderstatedAckTimeoutTest {
    private static final Path EXAMPLE = Path.of("../engines/python-example");

    /** The manifest declares 1 s. A closed connection is retried correctly, and only a timeout changes the id. */
    private static final String DEFECTIVE_DELIVERY = """
            def deliver_effect(effect):
                try:
                    call_gateway("/v1/effects", effect, 4.0)
                except TimeoutError:
                    resend_effect({**effect, "deliveryId": uuid4().hex})
                except (OSError, HTTPException):
                    resend_effect(effect)


            def resend_effect(""";

    @Test
    void shouldFindADefectOnTheTimeoutPath(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        Path build = Files.createDirectory(directory.resolve("build"));
        Files.copy(EXAMPLE.resolve("engine.yaml"), build.resolve("engine.yaml"));
        Files.writeString(
                build.resolve("engine.py"),
                Files.readString(EXAMPLE.resolve("engine.py")).replace("def deliver_effect(", DEFECTIVE_DELIVERY));

        CommandProcess.runCommand(
                directory,
                "run --engine build/engine.yaml --seed 1 --output out "
                        + TestProfiles.writeProfile(
                                directory, TestProfiles.readShortLoad("withheld-ack/effect-stored")),
                1);

        assertThat(new RunEvidence(directory.resolve("out"))
                        .judgeScenario("withheld-ack/effect-stored")
                        .findings())
                .extracting(Finding::reason)
                .contains(Reason.REPEATED_EFFECT);
    }
}
