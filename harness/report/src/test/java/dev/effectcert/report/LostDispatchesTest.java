package dev.effectcert.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.event.ClaimEvent.BarrierReleased;
import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.DeliveryEvent.Attempt;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.report.text.LostDispatches;
import dev.effectcert.report.text.StepEvent;
import dev.effectcert.verdict.history.StepHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LostDispatchesTest {
    private static final Sender RIVAL = new Sender(3, 1);
    private static final int NO_RACE = -1;

    private final List<StepEvent> events = new ArrayList<>();

    @Test
    void shouldKeepFirstAndLastDispatchOfEachSeries() {
        addDispatches(10, NO_RACE, false);
        addEvent(new Attempt(0, RIVAL, "L", "D", "E", "P"));
        addDispatches(4, NO_RACE, false);

        List<StepEvent> collapsed = LostDispatches.collapseSeries(events, Set.of());

        assertThat(collapsed)
                .hasSize(19)
                .containsSequence(events.subList(0, 4))
                .containsSequence(events.subList(36, 45))
                .containsSequence(events.subList(53, 57));
        assertThat(collapsed.get(4).description()).startsWith("8 more dispatches lost the claim");
        assertThat(collapsed.get(4).formatActor()).isEqualTo("host 3");
        assertThat(collapsed.get(14).description()).startsWith("2 more dispatches lost the claim");
    }

    @Test
    void shouldKeepRacersWinnersAndDispatchesWithoutResult() {
        addDispatches(5, 0, false);
        addDispatches(5, NO_RACE, true);
        addDispatches(3, NO_RACE, false);
        addEvent(new Dispatched(0, events.size(), RIVAL.host(), NO_RACE));
        addDispatches(3, NO_RACE, false);

        assertThat(LostDispatches.collapseSeries(events, Set.of())).isEqualTo(events);
    }

    @Test
    void shouldKeepCitedDispatch() {
        addDispatches(7, NO_RACE, false);

        assertThat(LostDispatches.collapseSeries(events, Set.of(events.get(13).getId())))
                .isEqualTo(events);
    }

    private void addDispatches(int count, int race, boolean won) {
        for (int index = 0; index < count; index++) {
            int dispatch = events.size();
            addEvent(new Dispatched(0, dispatch, RIVAL.host(), race));
            addEvent(new ClaimEntered(0, dispatch, RIVAL, "L"));
            addEvent(new BarrierReleased(0, race, List.of(dispatch), false));
            addEvent(new ClaimReported(0, dispatch, RIVAL, won, false));
        }
    }

    private void addEvent(Event event) {
        int sequence = events.size();
        var entry = new StepHistory.Entry(new EvidenceRecord(new RecordId(0, sequence), sequence, event), sequence, 0);
        events.add(new StepEvent(entry, sequence, List.of(RIVAL.host()), StepEvent.Kind.NEUTRAL, "", ""));
    }
}
