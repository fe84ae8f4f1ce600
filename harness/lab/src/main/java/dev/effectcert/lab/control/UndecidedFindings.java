package dev.effectcert.lab.control;

import dev.effectcert.lab.api.Submission;
import dev.effectcert.lab.queue.RunRecord;
import dev.effectcert.lab.queue.RunStore;
import java.util.List;
import java.util.stream.Stream;

/** What the runs of a build have left undecided. A rare defect does not recur, so no later pass settles it. */
final class UndecidedFindings {
    // A run's description is stored in the registry, and holds this list.
    private static final int MAX_LISTED_COUNT = 100;

    private UndecidedFindings() {}

    /** Lists those of the runs that {@code submission}'s team has had of its build. */
    static List<String> listFindings(RunStore store, Submission submission) {
        return listFindings(store.listRunsBefore(null)
                .filter(run -> run.getTeam().equals(submission.team())
                        && run.spec().submission().buildDigest().equals(submission.buildDigest())));
    }

    /** {@code runs} are newest first. The oldest findings come first, so that further runs displace none. */
    static List<String> listFindings(Stream<RunRecord> runs) {
        List<String> findings = runs.toList().reversed().stream()
                .flatMap(run -> Stream.ofNullable(run.completion()))
                .flatMap(completion -> completion.undecidedFindings().stream())
                .toList();
        return findings.size() <= MAX_LISTED_COUNT
                ? findings
                : Stream.concat(
                                findings.stream().limit(MAX_LISTED_COUNT),
                                Stream.of("Later runs have more such findings."))
                        .toList();
    }
}
