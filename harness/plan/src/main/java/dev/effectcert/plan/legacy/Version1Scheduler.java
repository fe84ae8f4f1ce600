package dev.effectcert.plan.legacy;

import dev.effectcert.plan.Fault;
import dev.effectcert.plan.HostGroup;
import dev.effectcert.plan.PlannedWorkflow;
import dev.effectcert.plan.PlannedWorkflow.Purpose;
import dev.effectcert.plan.ScheduleDraft;
import dev.effectcert.plan.legacy.Version1Catalog.FaultTemplate;
import dev.effectcert.plan.legacy.Version1Catalog.Template;
import dev.effectcert.protocol.manifest.Manifest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** Assigns the scenarios of {@link Version1Catalog} and their spares to hosts. Stored bundles depend on every draw. */
final class Version1Scheduler {
    private static final int SCENARIO_WORKFLOW_STEPS = 4;
    private static final int FULL_SPARE_ROUNDS = 2;
    /** A branch or a successor may run in any group, and an agent can hold it only in its own. */
    private static final int PLACEMENT_SPARE_ROUNDS_PER_OTHER_GROUP = 4;
    /** Small profiles have no further regular rounds in which such a scenario could be staged. */
    private static final int MIN_SPARE_ROUNDS_WITH_SEVERAL_GROUPS = 16;

    /** The service restart is here because it provides the others' crash of the services. */
    private static final Set<PairScenario.Kind> PLACEMENT_KINDS = EnumSet.of(
            PairScenario.Kind.STALE_OWNER,
            PairScenario.Kind.PARALLEL_BRANCHES,
            PairScenario.Kind.SUCCESSOR_CRASH,
            PairScenario.Kind.BRANCH_CRASH,
            PairScenario.Kind.SERVICE_RESTART);

    private static final Set<PairScenario.Kind> ALL_KINDS = EnumSet.allOf(PairScenario.Kind.class);

    private final Manifest manifest;
    private final List<HostGroup> groups;
    private final ScheduleDraft draft;
    private final Random random;
    private final List<PairScenario> scenarios = new ArrayList<>();

    Version1Scheduler(Manifest manifest, List<HostGroup> groups, ScheduleDraft draft, Random random) {
        this.manifest = manifest;
        this.groups = groups;
        this.draft = draft;
        this.random = random;
    }

    List<PairScenario> addScenarios(int roundCount) {
        addPairScenarios(roundCount);
        groups.forEach(group -> addJointCrashScenarios(group, ALL_KINDS));
        return List.copyOf(scenarios);
    }

    List<List<PairScenario>> addSpareRounds() {
        List<List<PairScenario>> spareRounds = new ArrayList<>();
        int roundCount = groups.size() == 1
                ? FULL_SPARE_ROUNDS
                : Math.max(
                        MIN_SPARE_ROUNDS_WITH_SEVERAL_GROUPS,
                        FULL_SPARE_ROUNDS + PLACEMENT_SPARE_ROUNDS_PER_OTHER_GROUP * (groups.size() - 1));
        for (int round = 0; round < roundCount; round++) {
            spareRounds.add(addSpareRound(round < FULL_SPARE_ROUNDS ? ALL_KINDS : PLACEMENT_KINDS));
        }
        return List.copyOf(spareRounds);
    }

    private void addPairScenarios(int roundCount) {
        List<Template> templates = Version1Catalog.listTemplates(manifest);
        // Fixed pairs of hosts let a group run as many scenarios at once as it has pairs.
        List<List<Integer>> hostOrders = groups.stream()
                .map(group -> group.drawHosts(random, group.hostCount()))
                .toList();
        int[] countsByGroup = new int[groups.size()];
        for (int round = 0; round < roundCount; round++) {
            for (int index = 0; index < templates.size(); index++) {
                HostGroup group = groups.get((index + round) % groups.size());
                List<Integer> hosts = hostOrders.get(group.index());
                int pair = countsByGroup[group.index()]++ % (hosts.size() / 2);
                int ownerPosition = 2 * pair + random.nextInt(2);
                addScenario(templates.get(index), group, hosts.get(ownerPosition), hosts.get(ownerPosition ^ 1));
            }
        }
    }

    private void addJointCrashScenarios(HostGroup group, Set<PairScenario.Kind> kinds) {
        // The last hosts crash. A displaced owner may be slow to continue, so the latest ones come first.
        List<Integer> hosts = group.drawHosts(random, group.hostCount()).stream()
                .sorted(Comparator.comparingInt(this::findLastDisplacement).reversed())
                .toList();
        List<Template> templates = Version1Catalog.listJointCrashTemplates(manifest);
        int ownerCount = Math.min(templates.size(), hosts.size() / 2);
        for (int index = 0; index < templates.size(); index++) {
            int ownerPosition = hosts.size() - 1 - index % ownerCount;
            addScenario(templates.get(index), group, hosts.get(ownerPosition), hosts.get(ownerPosition - ownerCount));
        }
        // Group 0 shares its agent with the services.
        if (group.index() == 0 && !manifest.services().isEmpty()) {
            addScenario(Version1Catalog.SERVICE_RESTART, group, hosts.get(0), hosts.get(1));
            if (kinds.contains(PairScenario.Kind.RESUBMISSION_AFTER_RESTART)) {
                addScenario(Version1Catalog.RESUBMISSION_AFTER_RESTART, group, hosts.get(1), hosts.get(0));
            }
        }
    }

    /** A spare is in the group of the first scenario with its name, whose agent knows whether that one was staged. */
    private List<PairScenario> addSpareRound(Set<PairScenario.Kind> kinds) {
        int firstId = scenarios.size();
        List<Template> templates = Version1Catalog.listTemplates(manifest);
        for (int index = 0; index < templates.size(); index++) {
            if (kinds.contains(templates.get(index).kind())) {
                HostGroup group = groups.get(index % groups.size());
                List<Integer> pair = group.drawHosts(random, 2);
                addScenario(templates.get(index), group, pair.getFirst(), pair.getLast());
            }
        }
        addJointCrashScenarios(groups.getFirst(), kinds);
        return List.copyOf(scenarios.subList(firstId, scenarios.size()));
    }

    /** Returns the id of the last scenario that pauses or partitions {@code host}, or -1. */
    private int findLastDisplacement(int host) {
        return scenarios.reversed().stream()
                .filter(scenario -> scenario.owner() == host
                        && scenario.fault() != null
                        && (scenario.fault().kind() == Fault.Kind.PAUSE
                                || scenario.fault().kind() == Fault.Kind.PARTITION))
                .mapToInt(PairScenario::id)
                .findFirst()
                .orElse(-1);
    }

    private void addScenario(Template template, HostGroup group, int owner, int rival) {
        boolean branched = template.stepIndex() > 0;
        PlannedWorkflow workflow =
                draft.addWorkflow(Purpose.SCENARIO, group, owner, SCENARIO_WORKFLOW_STEPS, true, branched);
        int step = workflow.firstStep() + template.stepIndex();
        FaultTemplate faultTemplate = template.fault();
        Fault fault = faultTemplate == null
                ? null
                : switch (template.kind()) {
                    case RIVAL_RESTART -> addFault(faultTemplate, Fault.Role.HOST_SET, group, step, List.of(rival));
                    case SERVICE_RESTART -> addFault(faultTemplate, Fault.Role.SERVICES, group, step, List.of());
                    default -> addFault(faultTemplate, Fault.Role.EXECUTOR, group, step, List.of());
                };
        Fault successorFault = faultTemplate != null && template.kind() == PairScenario.Kind.SUCCESSOR_CRASH
                ? addFault(faultTemplate, Fault.Role.EXECUTOR, group, step, List.of())
                : null;
        scenarios.add(new PairScenario(
                scenarios.size(),
                template.formatName(),
                template.kind(),
                group.index(),
                workflow.index(),
                step,
                owner,
                rival,
                fault,
                successorFault));
    }

    private Fault addFault(FaultTemplate template, Fault.Role role, HostGroup group, int step, List<Integer> hosts) {
        return draft.addFault(id -> new Fault(
                id, template.kind(), template.anchor(), role, group.index(), step, hosts, template.partition(), 0));
    }
}
