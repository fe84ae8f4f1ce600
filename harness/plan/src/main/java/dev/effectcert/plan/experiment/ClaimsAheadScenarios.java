package dev.effectcert.plan.experiment;

import dev.effectcert.protocol.manifest.Manifest;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * The scenarios that test {@code claimsAhead: true}. Only one host runs during a wait, so only it can claim the waiting step.
 * If it has, its loss just before the wait ends delays that step, compared with a control that loses no host.
 */
public final class ClaimsAheadScenarios {
    /** The median of three delays is unaffected by one slow poll. */
    static final int ROUND_COUNT = 3;

    private ClaimsAheadScenarios() {}

    /** Lists the kinds of wait that are tested, which are none unless {@code claimsAhead} is true. */
    public static List<WaitKind> listWaitKinds(Manifest manifest) {
        return Stream.of(WaitKind.LONG_TIMER, WaitKind.SIGNAL, WaitKind.TICK)
                .filter(kind -> Boolean.TRUE.equals(manifest.claimsAhead())
                        && manifest.capabilities().contains(kind.getCapability()))
                .toList();
    }

    /** A crash frees a step at once under connection ownership, so the host is paused there. */
    public static Scenario createLoss(Manifest manifest, WaitKind kind) {
        ActionKind action = manifest.hasConnectionOwnership() ? ActionKind.PAUSE_HOST : ActionKind.CRASH_HOST;
        return createScenario("loss", kind, new Injection(Point.WAIT_END, action, Release.PAST_TIMEOUTS));
    }

    public static Scenario createControl(WaitKind kind) {
        return createScenario("control", kind, new Injection(Point.WAIT_END, ActionKind.NO_FAULT, Release.AT_ONCE));
    }

    static List<Scenario> listScenarios(Manifest manifest) {
        return listWaitKinds(manifest).stream()
                .flatMap(kind -> Stream.of(createLoss(manifest, kind), createControl(kind)))
                .toList();
    }

    private static Scenario createScenario(String role, WaitKind kind, Injection last) {
        Injection pause =
                new Injection(Point.atStep(Point.Kind.EFFECT, 0), ActionKind.PAUSE_OTHER_HOSTS, Release.NEXT_POINT);
        return new Scenario(
                "claims-ahead/%s/%s".formatted(kind.getCapability().name().toLowerCase(Locale.ROOT), role),
                Enumerator.createExperiment(WorkflowShape.createWithWait(kind), pause, last),
                true);
    }
}
