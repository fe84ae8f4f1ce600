package dev.effectcert.supervisor.namespace;

import java.util.List;

/**
 * The network namespace of one host or member.
 *
 * @param prefixLength that of the range around {@code ipAddress} that holds the other nodes; a multiple of 8
 * @param proxyPort the port at 127.0.0.1 whose listener gets each connection to another address of that range
 * @param serverPorts those on which the node listens
 */
public record NamespaceSpec(String ipAddress, int prefixLength, int proxyPort, List<Integer> serverPorts) {}
