package dev.effectcert.transport;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.netty.util.NetUtil;
import io.vertx.core.net.HostAndPort;
import io.vertx.core.net.SocketAddress;
import java.net.InetAddress;

/** A TCP endpoint, written {@code host:port} or {@code [ipv6]:port}. A listener given port 0 binds a free port. */
public record Address(String host, int port) {
    public Address {
        if (host.isBlank() || port < 0 || port > 65_535) {
            throw new IllegalArgumentException(
                    "expected host:port with a port of 0 to 65535, got '" + host + ":" + port + "'");
        }
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Address parse(String text) {
        HostAndPort authority = HostAndPort.parseAuthority(text, -1);
        if (authority == null || authority.port() < 0 || text.endsWith(":")) {
            throw new IllegalArgumentException("expected host:port, got '" + text + "'");
        }
        return new Address(authority.host().replaceAll("^\\[|]$", ""), authority.port());
    }

    public static Address ofLoopback(int port) {
        return new Address("127.0.0.1", port);
    }

    /** True only for {@code localhost} and loopback literals, because another name can resolve differently later. */
    public boolean isLoopback() {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        return literal == null ? host.equalsIgnoreCase("localhost") : literal.isLoopbackAddress();
    }

    public SocketAddress toSocketAddress() {
        return SocketAddress.inetSocketAddress(port, host);
    }

    @JsonValue
    @Override
    public String toString() {
        return NetUtil.toSocketAddressString(host, port);
    }
}
