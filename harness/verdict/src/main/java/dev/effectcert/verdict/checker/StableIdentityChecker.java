package dev.effectcert.verdict.checker;

import dev.effectcert.verdict.Finding;
import dev.effectcert.verdict.Reason;
import dev.effectcert.verdict.history.StepIds.FirstUse;
import dev.effectcert.verdict.history.StepRecords;
import dev.effectcert.verdict.history.StepTable.IdKind;
import dev.effectcert.verdict.text.Messages;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Checks {@code stable-identity}, by exact comparison of the ids in attempts and claim entries. */
final class StableIdentityChecker implements Checker {
    private final EffectCounter effects;
    private final Map<IdKind, Map<String, FirstUse>> firstUses = new EnumMap<>(IdKind.class);

    StableIdentityChecker(EffectCounter effects) {
        this.effects = effects;
    }

    @Override
    public void checkStep(StepRecords step, Optional<Finding> repeat, Consumer<Finding> findings) {
        List<FirstUse> logicalIds = step.getIds().logicalIds();
        if (logicalIds.size() > 1) {
            String examples = logicalIds.stream()
                    .limit(2)
                    .map(use -> Messages.quoteId(use.id()))
                    .collect(Collectors.joining(" and "));
            findings.accept(Finding.createForStep(
                    Reason.UNSTABLE_LOGICAL_ID,
                    step.getStep(),
                    "had " + logicalIds.size() + " logical ids, including " + examples,
                    logicalIds.stream().map(FirstUse::record).toList()));
        }
        step.getIds().possiblyShared().forEach(use -> checkUse(use, findings));
    }

    private void checkUse(FirstUse use, Consumer<Finding> findings) {
        IdKind kind = use.kind();
        FirstUse earlier = firstUses.computeIfAbsent(kind, _ -> new HashMap<>()).putIfAbsent(use.id(), use);
        if (earlier != null) {
            findings.accept(Finding.createForStep(
                    kind == IdKind.LOGICAL ? Reason.SHARED_LOGICAL_ID : Reason.SHARED_DELIVERY_ID,
                    use.step(),
                    "shares the " + Messages.formatConstant(kind) + " id " + Messages.quoteId(use.id()) + " with step "
                            + earlier.step(),
                    List.of(earlier.record(), use.record())));
        }
    }

    @Override
    public void checkRun(Consumer<Finding> findings) {
        effects.requireEffects(findings);
    }
}
