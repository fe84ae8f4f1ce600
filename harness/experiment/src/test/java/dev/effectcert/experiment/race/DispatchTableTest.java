package dev.effectcert.experiment.race;

import static org.assertj.core.api.Assertions.assertThat;

import dev.effectcert.evidence.event.ClaimEvent.ClaimEntered;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.plan.Profiles;
import dev.effectcert.proxy.LinkFixture;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DispatchTableTest {
    private static final Sender SENDER = new Sender(3, 1);

    @AutoClose
    private final LinkFixture recorder = new LinkFixture(Profiles.load("quick"), true);

    private final DispatchTable table = new DispatchTable(recorder);
    private final Racer racer = table.addDispatch(7, SENDER.host(), 0, (_, _) -> {}, () -> {});

    @Test
    void shouldRefuseAnUnknownDispatchAndTheWrongHost() {
        FakeResponse unknown = new FakeResponse();
        FakeResponse wrongHost = new FakeResponse();

        assertThat(table.findOrRefuse("other", SENDER, unknown)).isEmpty();
        assertThat(table.findOrRefuse(racer.getDispatchId(), new Sender(4, 1), wrongHost))
                .isEmpty();
        assertThat(table.findOrRefuse(racer.getDispatchId(), new Sender(3, 2), new FakeResponse()))
                .contains(racer);
        assertThat(unknown.outcome).isCompletedWithValue("dispatchId 'other' was not sent to host 3");
        assertThat(wrongHost.outcome).isCompletedWithValue("dispatchId 'dispatch-7-0' was not sent to host 4");
    }

    @Test
    void shouldParkARepeatedEntryAndRecordItOnce() {
        FakeResponse first = enterClaim();
        FakeResponse retry = enterClaim();
        assertThat(first.outcome).isCompletedWithValue("closed");
        assertThat(retry.outcome).isNotDone();

        racer.releaseEntry();

        assertThat(retry.outcome).isCompletedWithValue("sent");
        assertThat(enterClaim().outcome).isCompletedWithValue("sent");
        assertThat(recorder.listEvents(ClaimEntered.class)).containsExactly(new ClaimEntered(7, 0, SENDER, "logical"));
    }

    @Test
    void shouldNotTreatADisconnectedOrReportedRacerAsParked() {
        enterClaim().closeConnection();
        assertThat(racer.isParked()).isFalse();
        enterClaim();
        assertThat(racer.isParked()).isTrue();
        racer.reportClaim(SENDER, true, new FakeResponse());
        assertThat(racer.isParked()).isFalse();
    }

    @Test
    void shouldRecordARepeatedResultOnlyIfItDiffers() {
        for (boolean won : List.of(false, false, true)) {
            FakeResponse response = new FakeResponse();
            racer.reportClaim(SENDER, won, response);
            assertThat(response.outcome).isCompletedWithValue("sent");
        }

        assertThat(recorder.listEvents(ClaimReported.class))
                .extracting(ClaimReported::won)
                .containsExactly(false, true);
    }

    private FakeResponse enterClaim() {
        FakeResponse response = new FakeResponse();
        racer.enterClaim(SENDER, "logical", response);
        return response;
    }
}
