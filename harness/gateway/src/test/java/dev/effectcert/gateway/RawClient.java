package dev.effectcert.gateway;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;

/** An HTTP connection that sends exactly the given bytes, one for each ISO 8859-1 character. */
final class RawClient implements AutoCloseable {
    final Socket socket;
    private final BufferedReader input;

    RawClient(String url) throws IOException {
        URI address = URI.create(url);
        socket = new Socket(InetAddress.ofLiteral(address.getHost()), address.getPort());
        socket.setSoTimeout(20_000);
        socket.setTcpNoDelay(true);
        input = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.ISO_8859_1));
    }

    void sendBytes(String bytes) throws IOException {
        socket.getOutputStream().write(bytes.getBytes(StandardCharsets.ISO_8859_1));
    }

    String sendRequest(String request) throws IOException {
        sendBytes(request);
        return readResponse();
    }

    boolean hasResponse() throws IOException {
        return input.ready();
    }

    /** Returns the head and the body, or an empty string at the end of the stream. */
    String readResponse() throws IOException {
        StringBuilder response = new StringBuilder();
        int contentLength = 0;
        for (String line = input.readLine(); line != null && !line.isEmpty(); line = input.readLine()) {
            response.append(line).append('\n');
            if (line.startsWith("content-length: ")) {
                contentLength = Integer.parseInt(line.substring("content-length: ".length()));
            }
        }
        for (int index = 0; index < contentLength; index++) {
            response.append((char) input.read());
        }
        return response.toString();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
