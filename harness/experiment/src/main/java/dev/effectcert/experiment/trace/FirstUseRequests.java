package dev.effectcert.experiment.trace;

import dev.effectcert.proxy.message.Message;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the requests that a connection may send only once, as when it prepares a statement. A warm cell need not repeat them. */
final class FirstUseRequests {
    private record Use(long connectionId, String content) {}

    private FirstUseRequests() {}

    /** Returns the shapes whose requests had the same bytes in several of {@code runs}, and never twice on one connection. */
    static Set<String> findShapes(List<List<Observation>> runs) {
        List<Message> requests =
                runs.stream().flatMap(FirstUseRequests::streamRequests).toList();
        Set<Use> uses = new HashSet<>();
        Set<String> repeatedContents = requests.stream()
                .filter(request -> !uses.add(new Use(request.connectionId(), request.content())))
                .map(Message::content)
                .collect(Collectors.toSet());

        List<Set<String>> contentsByRun = runs.stream()
                .map(run -> streamRequests(run).map(Message::content).collect(Collectors.toSet()))
                .toList();
        Set<String> shapes = requests.stream().map(Message::shape).collect(Collectors.toCollection(HashSet::new));
        for (Message request : requests) {
            long runCount = contentsByRun.stream()
                    .filter(contents -> contents.contains(request.content()))
                    .count();
            if (runCount < 2 || repeatedContents.contains(request.content())) {
                shapes.remove(request.shape());
            }
        }
        // Every transaction has its commit, even if each has a connection of its own.
        shapes.removeIf(shape -> runs.stream().allMatch(run -> endsTransaction(shape, run)));
        return shapes;
    }

    private static boolean endsTransaction(String shape, List<Observation> run) {
        return streamRequests(run).collect(Collectors.groupingBy(Message::transactionId)).values().stream()
                .anyMatch(requests ->
                        requests.size() > 1 && requests.getLast().shape().equals(shape));
    }

    private static Stream<Message> streamRequests(List<Observation> run) {
        return run.stream()
                .flatMap(observation -> Stream.ofNullable(observation.message()))
                .filter(message -> message.kind() == Message.Kind.REQUEST);
    }
}
