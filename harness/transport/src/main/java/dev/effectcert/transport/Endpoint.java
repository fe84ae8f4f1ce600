package dev.effectcert.transport;

/**
 * A POST route, declared once and shared by server and client. {@link Empty} stands for no request or no response.
 *
 * @param <Q> the request body
 * @param <R> the response body
 */
public record Endpoint<Q, R>(String path, Class<Q> requestType, Class<R> responseType) {}
