package dev.effectcert.plan.topology;

/**
 * The connections that {@code source} opens to one port of {@code target}.
 *
 * @param carriesClaims whether they were opened to the target's claim link
 */
public record Link(NodeId source, NodeId target, int port, boolean carriesClaims) {}
