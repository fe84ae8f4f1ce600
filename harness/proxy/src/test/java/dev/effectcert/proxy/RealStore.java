package dev.effectcert.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.StoreErrorEvent.RequestRejected;
import dev.effectcert.plan.Profiles;
import dev.effectcert.proxy.message.Message;
import dev.effectcert.proxy.message.MessageInterceptor.Decision;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** A store's own server, which a test reaches directly or through the proxy of a cell. */
final class RealStore implements AutoCloseable {
    private final LinkFixture fixture = new LinkFixture(Profiles.load("quick"), false);
    private final CellProxy cell = fixture.proxy.openCellProxy(3, fixture.routes::get, fixture);
    private final HostLinks links = cell.openLinks(2);
    private final int port;
    private final Process process;

    /** {@code commandForPort} must start a server that logs {@code readyText} once it accepts requests. */
    RealStore(IntFunction<List<String>> commandForPort, Path log, String readyText) throws IOException {
        try (ServerSocket probe = new ServerSocket(0, 1, NetUtil.LOCALHOST4)) {
            port = probe.getLocalPort();
        }
        process = new ProcessBuilder(commandForPort.apply(port))
                .directory(log.getParent().toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        fixture.routes.put(LinkFixture.STORE, new Route.Local(port));
        fixture.monitorLinks(links, new Sender(2, 1));
        await().atMost(Duration.ofMinutes(2))
                .until(() -> !process.isAlive() || Files.readString(log).contains(readyText));
        assertThat(log).content().contains(readyText);
    }

    Socket connectDirectly() throws IOException {
        return new Socket(NetUtil.LOCALHOST4, port);
    }

    Socket connectThroughProxy(Predicate<Message> isRejected) throws IOException {
        cell.getInterception()
                .setInterceptor(message -> message.kind() == Message.Kind.REQUEST && isRejected.test(message)
                        ? Decision.REJECT
                        : Decision.PASS);
        return LinkFixture.connectLink(links, LinkFixture.SERVICE_PORT);
    }

    List<String> listRejectionCodes() {
        return fixture.listEvents(RequestRejected.class).stream()
                .map(rejection -> rejection.reply().code())
                .toList();
    }

    @Override
    public void close() {
        fixture.close();
        cell.close();
        process.destroy();
        process.onExit().join();
    }
}
