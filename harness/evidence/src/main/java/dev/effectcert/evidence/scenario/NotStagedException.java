package dev.effectcert.evidence.scenario;

import dev.effectcert.evidence.event.ScenarioResult;

/** Reports the first condition of a scenario that its records do not confirm. */
final class NotStagedException extends Exception {
    private static final long serialVersionUID = 1;

    private final ScenarioResult result;
    private final String condition;

    NotStagedException(ScenarioResult result, String condition) {
        super(condition, null, false, false);
        this.result = result;
        this.condition = condition;
    }

    static void requireCondition(boolean isMet, ScenarioResult result, String cause) throws NotStagedException {
        if (!isMet) {
            throw new NotStagedException(result, cause);
        }
    }

    ScenarioEvaluation toEvaluation() {
        return new ScenarioEvaluation(result, condition);
    }
}
