package dev.effectcert.verdict;

import static dev.effectcert.verdict.History.A;
import static dev.effectcert.verdict.History.B;
import static dev.effectcert.verdict.History.RESTARTED_A;
import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.HostEvent.HostExited;
import dev.effectcert.evidence.event.HostEvent.HostReady;
import dev.effectcert.evidence.event.HostEvent.HostStarting;
import dev.effectcert.evidence.event.HostEvent.RequestsProfiled;
import dev.effectcert.plan.Fault;
import dev.effectcert.protocol.manifest.Guarantee;
import dev.effectcert.verdict.judge.Judge;
import dev.effectcert.verdict.task.JudgedTask;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The main task is judged with what the cells, which are other tasks, show of the engine. */
class CellTraitsTest {
    private final TaskScript run = new TaskScript(Guarantee.EFFECTIVELY_ONCE);
    private final StepScript step = run.addMain().scriptLoadStep();

    @Test
    void shouldProveASlowStoreByTheControlOfACell() {
        step.sendEffect(A, "first", 10).delayService(A, "renew", 0, 2500, 2500).sendEffect(B, "second", 2600);
        CellScript cell = addCell();
        assertThat(run.judgeRun().outcome()).isEqualTo(Outcome.BLOCKED);

        cell.addEvents(new RequestsProfiled(A, 0, List.of("renew"), List.of()));
        assertThat(judgeWithEarlierMain().outcome()).isEqualTo(Outcome.PASS);
    }

    @Test
    void shouldAllowAnOutboxTheDelayThatACellShows() {
        step.sendNeighbor(-1, A, 0)
                .injectFault(Fault.Kind.CRASH, A, 20, 3000)
                .addEvent(25, new HostExited(A, 137, true))
                .addEvent(2800, new HostStarting(RESTARTED_A))
                .sendEffect(B, "second", 2100)
                .completeWorkflow(2200)
                .sendEffect(RESTARTED_A, "first", 15_500);
        CellScript cell = addCell();
        assertThat(run.judgeRun().coverage().explainedRepeatCount()).isZero();

        cell.addEvents(new HostReady(RESTARTED_A)).advanceTime(2890).sendEffect(RESTARTED_A, "first");
        assertThat(judgeWithEarlierMain().coverage().explainedRepeatCount()).isOne();
    }

    private CellScript addCell() {
        return TaskScript.startSingle(run.addCell()).endExperiment();
    }

    /** The main task was judged before any cell. */
    private Verdict judgeWithEarlierMain() {
        JudgedTask earlier = run.judgeTask(0);
        Verdict verdict = Judge.combineTasks(
                        run,
                        task -> Optional.of(earlier).filter(_ -> task.getRun().hasMainDeployment()))
                .verdict();
        assertThat(verdict).isEqualTo(run.judgeRun());
        return verdict;
    }
}
