package dev.effectcert.experiment.check;

/** The engine broke its contract. The message says what was observed and what to fix. */
final class ContractViolationException extends RuntimeException {
    ContractViolationException(String message) {
        super(message, null, false, false);
    }

    static void requireCondition(boolean condition, String message) {
        if (!condition) {
            throw new ContractViolationException(message);
        }
    }
}
