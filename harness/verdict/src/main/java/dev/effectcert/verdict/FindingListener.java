package dev.effectcert.verdict;

/** Receives every finding of a run, explained repeats included, on the thread that called the judge. */
@FunctionalInterface
public interface FindingListener {
    void acceptFinding(Requirement requirement, Finding finding);
}
