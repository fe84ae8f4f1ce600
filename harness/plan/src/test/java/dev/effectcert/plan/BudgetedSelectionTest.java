package dev.effectcert.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.plan.experiment.ActionKind;
import dev.effectcert.plan.experiment.Enumerator;
import dev.effectcert.plan.experiment.Experiment;
import dev.effectcert.plan.experiment.Injection;
import dev.effectcert.plan.experiment.PlannedExperiments;
import dev.effectcert.plan.experiment.Point;
import dev.effectcert.plan.experiment.Precondition;
import dev.effectcert.plan.experiment.Release;
import dev.effectcert.plan.experiment.Scenario;
import dev.effectcert.plan.experiment.ScenarioCatalog;
import dev.effectcert.plan.experiment.Trace;
import dev.effectcert.plan.experiment.TypicalTraces;
import dev.effectcert.plan.experiment.WorkflowShape;
import dev.effectcert.protocol.InvalidInputException;
import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Sha256;
import dev.effectcert.protocol.manifest.Manifest;
import dev.effectcert.protocol.manifest.Manifests;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BudgetedSelectionTest {
    private static final Manifest MANIFEST = Manifests.load(Path.of("../../engines/reference/engine.yaml"));
    private static final Profile PROFILE = Profiles.load(Profiles.PULL_REQUEST);
    private static final List<Scenario> SCENARIOS = ScenarioCatalog.listScenarios(MANIFEST, 1);
    private static final Experiment BASE = Enumerator.listBases(MANIFEST, 1).getFirst();
    private static final List<Experiment> SELECTED = listSelected(select(PROFILE, 1));
    private static final Experiment PAIR_AT_MESSAGE = BASE.withInjections(List.of(
            new Injection(
                    new Point(Point.Kind.REPLY, 0, "SELECT \"a\": ? # \u00e9", Point.Filter.HAS_ROWS, 2),
                    ActionKind.STOP_HOST,
                    Release.SUCCESSOR_AT_GATE),
            new Injection(Point.atStep(Point.Kind.EFFECT, 1), ActionKind.DROP_ACK, Release.AT_ONCE)));

    /** The judge selects again, so stored runs stop verifying if this digest changes after a release: raise the rules version then. */
    @Test
    void shouldSelectTheSameExperimentsInEveryProcess() {
        assertThat(Sha256.digestBytes(Json.encode(SELECTED)))
                .isEqualTo("sha256:c399ad50ef8c42b04abd2a1c4d5b92948999323ff7e6fb520c1e1cff017a6ceb");
    }

    @Test
    void shouldSelectOnlyPlannedExperimentsAndKeepWhetherAPassNeedsThem() {
        BudgetedSelection selection = select(PROFILE, 1);
        PlannedExperiments all = PlannedExperiments.enumerateTraces(MANIFEST, listTraces(selection), 1, 1);

        assertThat(SELECTED)
                .doesNotHaveDuplicates()
                .hasSizeLessThan(all.listAll().size() / 2);
        for (PlannedExperiments part : List.of(
                selection.getInitialExperiments(), selection.selectFollowUps(TypicalTraces.createTrace(BASE)))) {
            assertThat(all.required()).containsAll(part.required());
            assertThat(all.optional()).containsAll(part.optional());
        }
    }

    @Test
    void shouldKeepTheBestRankedExperimentsUnderEverySeedAndVaryTheRest() {
        Experiment saturation = BASE.withInjections(
                List.of(new Injection(Point.SUBMISSION, ActionKind.SATURATE_HOST, Release.PAST_TIMEOUTS)));

        assertThat(SELECTED).contains(saturation);
        assertThat(listSelected(select(PROFILE, 2))).contains(saturation).isNotEqualTo(SELECTED);
    }

    @Test
    void shouldSelectMoreUnderALargerBudgetAndEverythingUnderAnAmpleOne() {
        BudgetedSelection ample = select(loadProfile("budget: 10h"), 1);

        assertThat(listSelected(select(loadProfile("budget: 3m"), 1)))
                .isSubsetOf(SELECTED)
                .hasSizeLessThan(SELECTED.size());
        assertThat(ample.countOmittedBases()).isZero();
        assertThat(listSelected(ample))
                .hasSameSizeAs(PlannedExperiments.enumerateTraces(MANIFEST, listTraces(ample), 1, 1)
                        .listAll());
    }

    @Test
    void shouldSpendNoMoreOnATraceWithManyMessages() {
        Trace typical = TypicalTraces.createTrace(BASE);
        Stream<Point> messages = IntStream.range(0, 100)
                .mapToObj(index -> new Point(Point.Kind.REPLY, 1, "query " + index, Point.Filter.NAMES_WORKFLOW));
        Trace large = new Trace(
                BASE, Stream.concat(typical.points().stream(), messages).toList(), true, false);
        BudgetedSelection selection = select(PROFILE, 1);

        assertThat(selection.selectFollowUps(large).listAll())
                .isNotEmpty()
                .hasSizeLessThan(
                        2 * selection.selectFollowUps(typical).listAll().size());
    }

    @Test
    void shouldRefuseABudgetThatTheScenariosExceed() {
        Profile profile = loadProfile("budget: 30s");

        assertThat(BudgetedSelection.fitsBudget(profile, MANIFEST)).isFalse();
        assertThat(BudgetedSelection.fitsBudget(PROFILE, MANIFEST)).isTrue();
        assertThatThrownBy(() -> Plan.create(1, profile, MANIFEST))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("experiments.budget: is 30s, but with this manifest's timings");
    }

    @Test
    void shouldNotCertifyUnderAnyBudget() {
        assertThat(Plan.create(1, PROFILE, MANIFEST).isCertifying()).isFalse();
        assertThat(ProfileStrength.isCertifying(Profiles.parseYaml("test", "experiments: {budget: 24h}")))
                .isFalse();
    }

    @Test
    void shouldPayForAnEarlierFindingFirstWithoutRequiringItsMessage() {
        Profile profile = Profiles.parseYaml(
                "test",
                Json.MAPPER
                        .valueToTree(EarlierFindings.replaceExperiments(PROFILE, List.of(PAIR_AT_MESSAGE)))
                        .toString());
        BudgetedSelection selection = select(Plan.create(1, profile, MANIFEST).getProfile(), 1);

        assertThat(selection.getInitialExperiments().optional()).startsWith(PAIR_AT_MESSAGE);
        assertThat(listSelected(selection)).hasSizeLessThanOrEqualTo(SELECTED.size());
    }

    @Test
    void shouldAcceptEveryKindOfPlannedExperimentAsAnEarlierFinding() {
        Stream<Experiment> sample =
                IntStream.range(0, SELECTED.size() / 20).mapToObj(index -> SELECTED.get(20 * index));

        assertThat(Stream.concat(
                        sample,
                        ScenarioCatalog.listScenarios(MANIFEST, 12).stream().map(Scenario::experiment)))
                .allMatch(experiment -> EarlierFindings.isApplicable(experiment, MANIFEST));
    }

    @Test
    void shouldRefuseEarlierFindingsThatNoRunPlans() {
        Experiment hugeWorkflow = new Experiment(
                new WorkflowShape(1_000_000, false, 0, 1, 0), Precondition.NONE, PAIR_AT_MESSAGE.injections());

        assertRefused(
                EarlierFindings.replaceExperiments(PROFILE, List.of(hugeWorkflow)),
                "no run of this manifest has the experiment " + hugeWorkflow.computeId());
        assertRefused(
                EarlierFindings.replaceExperiments(PROFILE, Collections.nCopies(21, PAIR_AT_MESSAGE)),
                "must have at most 20 entries, but has 21");
        assertRefused(loadProfile("earlierFindings: ['{\"injections\": []}']"), "workflow");
        assertRefused(loadProfile("earlierFindings: [F1]"), "expected a YAML mapping");
    }

    private static void assertRefused(Profile profile, String expectedMessage) {
        assertThatThrownBy(() -> Plan.create(1, profile, MANIFEST))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("experiments.earlierFindings: " + expectedMessage);
    }

    private static Profile loadProfile(String experimentSettings) {
        return Profiles.parseYaml("test", "{extends: pull-request, experiments: {%s}}".formatted(experimentSettings));
    }

    private static BudgetedSelection select(Profile profile, long seed) {
        return BudgetedSelection.create(seed, profile, MANIFEST, SCENARIOS).orElseThrow();
    }

    private static List<Trace> listTraces(BudgetedSelection selection) {
        return selection.listBases().stream().map(TypicalTraces::createTrace).toList();
    }

    private static List<Experiment> listSelected(BudgetedSelection selection) {
        return Stream.concat(
                        Stream.of(selection.getInitialExperiments()),
                        listTraces(selection).stream().map(selection::selectFollowUps))
                .flatMap(experiments -> experiments.listAll().stream())
                .toList();
    }
}
