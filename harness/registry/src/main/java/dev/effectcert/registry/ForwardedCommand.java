package dev.effectcert.registry;

import dev.effectcert.transport.Endpoint;
import java.util.Set;

/** Asks a follower to pass {@code command} to its leader, if that is one of the members that the client cannot reach. */
record ForwardedCommand(Command command, Set<Integer> unreachableIndexes) {
    static final Endpoint<ForwardedCommand, Reply> ENDPOINT =
            new Endpoint<>("/registry/v1/forward", ForwardedCommand.class, Reply.class);
}
