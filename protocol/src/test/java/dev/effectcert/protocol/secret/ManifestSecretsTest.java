package dev.effectcert.protocol.secret;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestSecretsTest {
    private final ManifestSecrets secrets = new ManifestSecrets();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--requirepass|%s|--maxmemory|1gb",
                "host|--auth-token=%s",
                "java|-Dspring.datasource.password=%s|Host",
                "host|redis://:%s@127.0.0.1:${EFFECTCERT_PORT}",
                "host|jdbc:postgresql://db/engine?password=%s&ssl=false",
                "host|-p|%s",
                "sh|-c|mkdir -p data; store -p 5432 & host -p '%s'",
                "mysqladmin|-p%s|ping",
                "sh|-c|mariadb-admin -u root -p%s ping",
                "curl|-u|admin:%s",
                "sh|-c|curl -u admin:%s 127.0.0.1",
                "redis-cli|-a|%s|ping",
                "sh|-c|redis-cli -p 1 -a %s ping",
                "sh|-c|PGPASSWORD='%s' exec host --license-key %s --port 1",
                "curl|-H|Authorization: Bearer %s"
            })
    void shouldRedactTheCredentialsOfACommandInOutput(String template) {
        List<String> command = List.of(template.replace("%s", "hunter2").split("\\|"));

        secrets.addCommand(command);

        assertThat(secrets.listCredentials()).containsExactly("hunter2");
        assertThat(secrets.createRedactor().apply("sent hunter2")).isEqualTo("sent (redacted)");
    }

    @ParameterizedTest
    @CsvSource({
        "host|hunter2, host|(redacted)",
        "sh|-c|host hunter2, sh|(redacted)",
        "host, host",
        "PGPASSWORD=hunter2 host, PGPASSWORD=(redacted) host"
    })
    void shouldPublishOnlyTheProgramOfACommand(String command, String published) {
        List<String> expected = List.of(published.split("\\|"));

        assertThat(SecretPatterns.redactCommand(List.of(command.split("\\|")))).isEqualTo(expected);
        assertThat(SecretPatterns.redactCommand(expected)).isEqualTo(expected);
    }

    @Test
    void shouldKeepWhatIsNoCredential() {
        List<String> command = List.of(
                "--token",
                "${EFFECTCERT_GATEWAY_TOKEN}",
                "-p",
                "${EFFECTCERT_PORT}",
                "-p",
                "5432",
                "-p",
                "./modules",
                "-parallel",
                "-u",
                "http://127.0.0.1",
                "-p",
                "127.0.0.1:${EFFECTCERT_PORT}",
                "-p",
                "8080/tcp",
                "-u",
                "1000:1000",
                "--no-password",
                "--bypass",
                "cache",
                "--password-file=key",
                "--fencing-token=false",
                "postgres://engine@127.0.0.1:5432/engine");
        String line = "stepToken=664df137 fencing token: 17";

        secrets.addCommand(command);

        assertThat(secrets.listCredentials()).isEmpty();
        assertThat(secrets.createRedactor().apply(line)).isEqualTo(line);
    }

    @Test
    void shouldRedactAValueThatIsAttachedToAnOptionOrEscaped() {
        secrets.addVariable("PASSWORD", "hunter\\2");
        secrets.addVariable("DEBUG", "1");

        assertThat(secrets.createRedactor().apply("-phunter\\2 'hunter\\\\2' hunter%5C2 11 1"))
                .isEqualTo("-p${PASSWORD} '${PASSWORD}' ${PASSWORD} 11 ${DEBUG}");
    }

    @Test
    void shouldRedactAnExpandedValueAndItsPassword() {
        secrets.addVariable("URL", "pg://u:hunter2@db:${EFFECTCERT_PORT}/jobs");
        secrets.addVariable("PORT", "${EFFECTCERT_PORT}");

        assertThat(secrets.createRedactor().apply("pg://u:hunter2@db:5432/jobs refused hunter2"))
                .isEqualTo("${URL} refused (redacted)");
    }
}
