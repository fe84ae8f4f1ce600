package dev.effectcert.plan;

import dev.effectcert.plan.PlannedWorkflow.Purpose;
import dev.effectcert.plan.ScenarioCatalog.FaultTemplate;
import dev.effectcert.plan.ScenarioCatalog.Template;
import dev.effectcert.protocol.manifest.Manifest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/** Assigns the scenarios of {@link ScenarioCatalog} and their spares to hosts. */
final class ScenarioScheduler {
    private static final int SCENARIO_WORKFLOW_STEPS = 4;
    private static final int FULL_SPARE_ROUNDS = 2;
    /** A branch or a successor may run in any group, and an agent can hold it only in its own. */
    private static final int PLACEMENT_SPARE_ROUNDS_PER_OTHER_GROUP = 4;
    /** Small profiles have no further regular rounds in which such a scenario could be staged. */
    private static final int MIN_SPARE_ROUNDS_WITH_SEVERAL_GROUPS = 16;

    /** The service restart is here because it provides the others' crash of the services. */
    private static final Set<Scenario.Kind> PLACEMENT_KINDS = EnumSet.of(
            Scenario.Kind.STALE_OWNER,
            Scenario.Kind.PARALLEL_BRANCHES,
            Scenario.Kind.SUCCESSOR_CRASH,
            Scenario.Kind.BRANCH_CRASH,
            Scenario.Kind.SERVICE_RESTART);

    private static final Set<Scenario.Kind> ALL_KINDS = EnumSet.allOf(Scenario.Kind.class);

    private final Manifest manifest;
    private final List<HostGroup> groups;
    private final ScheduleDraft draft;
    private final Random random;
    private final List<Scenario> scenarios = new ArrayList<>();

    ScenarioScheduler(Manifest manifest, List<HostGroup> groups, ScheduleDraft draft, Random random) {
        this.manifest = manifest;
        this.groups = groups;
        this.draft = draft;
        this.random = random;
    }

    List<Scenario> addScenarios(int roundCount) {
        addPairScenarios(roundCount);
        groups.forEach(group -> addJointCrashScenarios(group, ALL_KINDS));
        return List.copyOf(scenarios);
    }

    List<List<Scenario>> addSpareRounds() {
        List<List<Scenario>> spareRounds = new ArrayList<>();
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
        List<Template> templates = ScenarioCatalog.listTemplates(manifest);
        // Fixed pairs of hosts let a group run as many scenarios at once as it has pairs.
        List<List<Integer>> hostOrders = groups.stream()
                .map(group -> group.drawHosts(random, group.hostCount()))
                .toList();
        // Each round takes the longest scenarios first, and gives each to the pair with the least work so far.
        long[][] workByPair =
                hostOrders.stream().map(hosts -> new long[hosts.size() / 2]).toArray(long[][]::new);
        long[] estimatesMs = templates.stream()
                .mapToLong(template -> template.estimateDuration(manifest).toMillis())
                .toArray();
        List<Integer> longestFirst = IntStream.range(0, templates.size())
                .boxed()
                .sorted(Comparator.comparingLong(index -> -estimatesMs[index]))
                .toList();
        for (int round = 0; round < roundCount; round++) {
            int[] pairs = new int[templates.size()];
            for (int index : longestFirst) {
                long[] workMs = workByPair[(index + round) % groups.size()];
                pairs[index] = findLeastIndex(workMs);
                workMs[pairs[index]] += estimatesMs[index];
            }
            for (int index = 0; index < templates.size(); index++) {
                HostGroup group = groups.get((index + round) % groups.size());
                List<Integer> hosts = hostOrders.get(group.index());
                int ownerPosition = 2 * pairs[index] + random.nextInt(2);
                addScenario(templates.get(index), group, hosts.get(ownerPosition), hosts.get(ownerPosition ^ 1));
            }
        }
    }

    private static int findLeastIndex(long[] values) {
        return IntStream.range(0, values.length)
                .boxed()
                .min(Comparator.comparingLong(index -> values[index]))
                .orElseThrow();
    }

    private void addJointCrashScenarios(HostGroup group, Set<Scenario.Kind> kinds) {
        // The last hosts crash. A displaced owner may be slow to continue, so the latest ones come first.
        List<Integer> hosts = group.drawHosts(random, group.hostCount()).stream()
                .sorted(Comparator.comparingInt(this::findLastDisplacement).reversed())
                .toList();
        List<Template> templates = ScenarioCatalog.listJointCrashTemplates(manifest);
        int ownerCount = Math.min(templates.size(), hosts.size() / 2);
        for (int index = 0; index < templates.size(); index++) {
            int ownerPosition = hosts.size() - 1 - index % ownerCount;
            addScenario(templates.get(index), group, hosts.get(ownerPosition), hosts.get(ownerPosition - ownerCount));
        }
        // Group 0 shares its agent with the services.
        if (group.index() == 0 && !manifest.services().isEmpty()) {
            addScenario(ScenarioCatalog.SERVICE_RESTART, group, hosts.get(0), hosts.get(1));
            if (kinds.contains(Scenario.Kind.RESUBMISSION_AFTER_RESTART)) {
                addScenario(ScenarioCatalog.RESUBMISSION_AFTER_RESTART, group, hosts.get(1), hosts.get(0));
            }
        }
    }

    /** A spare is in the group of the first scenario with its name, whose agent knows whether that one was staged. */
    private List<Scenario> addSpareRound(Set<Scenario.Kind> kinds) {
        int firstId = scenarios.size();
        List<Template> templates = ScenarioCatalog.listTemplates(manifest);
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
                .mapToInt(Scenario::id)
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
                    case RIVAL_RESTART ->
                        draft.addFault(faultTemplate, Fault.Role.HOST_SET, group, step, List.of(rival), 0);
                    case SERVICE_RESTART ->
                        draft.addFault(faultTemplate, Fault.Role.SERVICES, group, step, List.of(), 0);
                    default -> draft.addFault(faultTemplate, Fault.Role.EXECUTOR, group, step, List.of(), 0);
                };
        Fault successorFault = faultTemplate != null && template.kind() == Scenario.Kind.SUCCESSOR_CRASH
                ? draft.addFault(faultTemplate, Fault.Role.EXECUTOR, group, step, List.of(), 0)
                : null;
        scenarios.add(new Scenario(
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
}
