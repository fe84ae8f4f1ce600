package dev.effectcert.gateway;

/**
 * Live progress of a gateway. It is displayed and never judged.
 *
 * @param attemptCount recorded attempts of engine hosts
 * @param deliveredStepCount distinct steps among those attempts
 * @param storageDelayMs how long the oldest unstored record has waited for a majority of replicas; 0 if there is none
 */
public record GatewayCounters(
        long attemptCount, long deliveredStepCount, long invalidRequestCount, long storageDelayMs) {}
