package dev.effectcert.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Consecutive hosts that share an agent, so that one monotonic clock orders each of their races. */
public record HostGroup(int index, int firstHost, int hostCount) {
    public boolean containsHost(int host) {
        return host >= firstHost && host < firstHost + hostCount;
    }

    public List<Integer> drawHosts(Random random, int count) {
        List<Integer> hosts = new ArrayList<>(
                IntStream.range(firstHost, firstHost + hostCount).boxed().toList());
        Collections.shuffle(hosts, random);
        return List.copyOf(hosts.subList(0, count));
    }
}
