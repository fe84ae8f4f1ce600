package dev.effectcert.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.effectcert.protocol.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AddressTest {
    @ParameterizedTest
    @CsvSource({
        "127.0.0.1:1, true",
        "localhost:80, true",
        "[::1]:80, true",
        "0.0.0.0:80, false",
        "127.example.test:80, false"
    })
    void shouldRoundTripAsJsonScalar(String text, boolean isLoopback) {
        byte[] json = Json.encode(text);
        Address address = Json.decode(json, Address.class);
        assertThat(address.isLoopback()).isEqualTo(isLoopback);
        assertThat(Json.encode(address)).isEqualTo(json);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "host", "host:", ":80", "host:65536", "host:port", "http://host:80"})
    void shouldRejectInvalidText(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Address.parse(text))
                .withMessageContaining("expected host:port");
    }

    @Test
    void shouldRequireTlsForNonLoopbackAddress() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Credentials.generateRandom().checkAddress(Address.parse("0.0.0.0:0")))
                .withMessageContaining("TLS is required");
    }
}
