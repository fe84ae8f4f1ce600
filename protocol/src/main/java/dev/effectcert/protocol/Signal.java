package dev.effectcert.protocol;

/**
 * Body of {@code POST /v1/signals} on a host. It can arrive at any time after its workflow has started, on any host,
 * and more than once.
 *
 * @param stepIndex the step that awaits it
 */
public record Signal(String workflowId, int stepIndex) {}
