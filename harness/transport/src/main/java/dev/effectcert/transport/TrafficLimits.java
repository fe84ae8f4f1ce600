package dev.effectcert.transport;

/**
 * The limits on the traffic of one run's hosts to one gateway.
 *
 * @param requestsPerSecond the sustained rate
 * @param connections the number of open connections that have carried a host's credential
 */
public record TrafficLimits(int requestsPerSecond, int connections) {
    public static final TrafficLimits UNLIMITED = new TrafficLimits(Integer.MAX_VALUE, Integer.MAX_VALUE);
}
