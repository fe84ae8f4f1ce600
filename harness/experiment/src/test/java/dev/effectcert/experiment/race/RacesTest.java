package dev.effectcert.experiment.race;

import static dev.effectcert.experiment.race.RegisterService.createRegisters;
import static dev.effectcert.experiment.race.RegisterService.sendRequest;
import static dev.effectcert.experiment.race.ThreadEngine.COMPARE_AND_SET;
import static dev.effectcert.experiment.race.ThreadEngine.READ_THEN_WRITE;
import static dev.effectcert.experiment.race.ThreadEngine.addUnevenPreamble;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.evidence.event.ClaimEvent;
import dev.effectcert.evidence.event.ClaimEvent.BarrierReleased;
import dev.effectcert.evidence.event.ClaimEvent.ClaimReported;
import dev.effectcert.evidence.event.ClaimEvent.Dispatched;
import dev.effectcert.evidence.event.ClaimEvent.LockstepRound;
import dev.effectcert.evidence.event.ClaimEvent.RacerState;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.WorkflowEvent;
import dev.effectcert.experiment.race.ThreadEngine.Claim;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Profiles;
import dev.effectcert.plan.Race;
import dev.effectcert.plan.Race.Order;
import dev.effectcert.proxy.LinkFixture;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class RacesTest {
    private static final int WIDTH = 4;
    private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(10);

    @AutoClose
    private ThreadEngine engine;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldMakeEveryReadThenWriteRacerWinDespiteUnevenPreambles(boolean claimLink) throws Exception {
        startEngine(40, claimLink, createRegisters(), addUnevenPreamble(READ_THEN_WRITE));

        assertLockstepRaces(WIDTH, WIDTH);
    }

    @Test
    void shouldGiveACorrectClaimOneWinnerInEveryOrder() throws Exception {
        startEngine(10, true, createRegisters(), addUnevenPreamble(COMPARE_AND_SET));

        assertLockstepRaces(1, WIDTH);
        assertWinnerCounts(_ -> true, 1);
        assertThat(engine.races.getProvenCount()).isEqualTo(10);
        assertThat(engine.links.plan.getRaces()).extracting(Race::order).contains(Order.values());
    }

    @Test
    void shouldHoldStaggeredFollowersAtTheirReadDespiteUnevenPreambles() throws Exception {
        startEngine(10, true, createRegisters(), addUnevenPreamble(READ_THEN_WRITE));

        assertLockstepRaces(WIDTH, WIDTH);
        assertWinnerCounts(race -> race.heldReply() == 1, WIDTH);
    }

    @Test
    void shouldLetStaggeredFollowersActOnStaleReads() throws Exception {
        startEngine(10, true, createRegisters(), READ_THEN_WRITE);

        assertLockstepRaces(WIDTH, WIDTH);
        assertWinnerCounts(race -> race.heldReply() == 1, WIDTH);
        assertWinnerCounts(race -> race.order() == Order.AFTER_CLAIM && race.heldReply() == 0, 1);
        for (Race race : engine.links.plan.getRaces()) {
            if (race.order() == Order.LATECOMER) {
                assertThat(listEventsAfterCompletion(race))
                        .filteredOn(Dispatched.class::isInstance)
                        .hasSize(WIDTH - 1);
            } else if (race.order() == Order.AFTER_COMPLETION && race.heldReply() < 2) {
                assertThat(listEventsAfterCompletion(race))
                        .filteredOn(ClaimReported.class::isInstance)
                        .hasSize(WIDTH - 1);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"LOCK %s", "LOCK table", "TRYLOCK table"})
    void shouldLetAnEngineThatTakesALockProceed(String lockRequest) throws Exception {
        startEngine(2, true, createLockingStore(), (host, key, store) -> {
            while (!sendRequest(store, lockRequest.formatted(key))) {
                Thread.onSpinWait();
            }
            boolean won = READ_THEN_WRITE.claimStep(host, key, store);
            sendRequest(store, "UNLOCK");
            return won;
        });

        assertLockstepRaces(1, WIDTH);
    }

    @Test
    void shouldCountLongPollersThatReceiveNothing() throws Exception {
        Predicate<String> registers = createRegisters();
        Predicate<String> queue = request -> {
            boolean empty = registers.test(request);
            LockSupport.parkNanos(empty ? Duration.ofMillis(800).toNanos() : 0);
            return empty;
        };
        startEngine(1, true, queue, (host, key, store) -> COMPARE_AND_SET.claimStep(host, "queue-" + key, store));

        assertLockstepRaces(1, WIDTH);
        assertThat(engine.links.listEvents(LockstepRound.class).getFirst().racers())
                .containsValues(RacerState.REPLY_HELD, RacerState.AWAITING_SERVICE);
    }

    @Test
    void shouldNotLetHeartbeatsStandInForAFakeProbe() throws Exception {
        startEngine(2, false, createRegisters(), (host, _, _) -> {
            Thread.sleep(200);
            return host == 0;
        });
        startHeartbeats();

        assertLockstepRaces(1, 0);
        assertThat(engine.links.listEvents(LockstepRound.class)).isNotEmpty();
    }

    @Test
    void shouldNotLetHeartbeatsStandInForTheReadOfASlowRacer() throws Exception {
        startEngine(5, false, createRegisters(), (host, key, store) -> {
            Thread.sleep(host * 30L);
            return READ_THEN_WRITE.claimStep(host, key, store);
        });
        startHeartbeats();

        assertLockstepRaces(WIDTH, WIDTH);
    }

    @Test
    void shouldNotCountARacerThatDoesNotWaitForItsReply() throws Exception {
        startEngine(5, true, createRegisters(), (host, key, store) -> {
            new DataOutputStream(store.getOutputStream()).writeUTF(RegisterService.WRITE + key);
            Thread.sleep(3);
            return host == 0;
        });

        assertLockstepRaces(1, 0);
    }

    /** No hold can outlast every delay, because the winner's lease would expire. */
    @Test
    void limitRacerThatIgnoresItsReplyAndReportsLateIsCounted() throws Exception {
        startEngine(1, true, createRegisters(), (host, key, store) -> {
            new DataOutputStream(store.getOutputStream()).writeUTF(RegisterService.WRITE + key);
            Thread.sleep(BARRIER_TIMEOUT.dividedBy(2));
            return host == 0;
        });
        assertThat(runRaces()).isEmpty();

        assertThatThrownBy(() -> assertThat(engine.races.getProvenCount())
                        .as("proven races")
                        .isZero())
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("proven races");
    }

    /** The winner of the conditional write deletes it on completion, so only a follower that read before that wins again. */
    @Test
    void shouldExposeAStaleReadThatIsTheThirdRequestOfAClaim() throws Exception {
        Predicate<String> registers = createRegisters();
        Predicate<String> isCompleted =
                request -> engine.links.listEvents(WorkflowEvent.WorkflowCompleted.class).stream()
                        .anyMatch(completion -> request.endsWith("workflow-" + completion.workflow()));
        Predicate<String> store = request -> request.startsWith(RegisterService.READ)
                ? isCompleted.test(request)
                : registers.test(request) && !isCompleted.test(request);
        startEngine(10, true, store, (host, key, socket) -> {
            sendRequest(socket, RegisterService.READ + key);
            sendRequest(socket, RegisterService.READ + key);
            return !sendRequest(socket, RegisterService.READ + key) && COMPARE_AND_SET.claimStep(host, key, socket);
        });

        assertLockstepRaces(1, WIDTH);
        assertWinnerCounts(race -> race.order() == Order.AFTER_COMPLETION && race.heldReply() == 2, 2);
    }

    /** Each pool check has the size of the request that the racer ahead sends in the same round. */
    @Test
    void shouldNotCountARaceInWhichNoRequestNamesTheStep() throws Exception {
        startEngine(2, true, createRegisters(), (host, key, store) -> {
            for (int index = 0; index < host; index++) {
                sendRequest(store, "?".repeat((RegisterService.READ + encodeKey(key)).length()));
                sendRequest(store, "?".repeat((RegisterService.WRITE + encodeKey(key)).length()));
            }
            return READ_THEN_WRITE.claimStep(host, encodeKey(key), store);
        });
        assertThat(runRaces()).isEmpty();

        assertThat(engine.races.getProvenCount()).isZero();
        assertThat(engine.links.listEvents(ClaimReported.class)).isNotEmpty().noneMatch(ClaimReported::awaitedReply);
    }

    @Test
    void shouldRemoveARacerThatTimesOutFromTheProof() throws Exception {
        engine = new ThreadEngine(
                createProfile(1, Duration.ofSeconds(1)), true, createRegisters(), (host, key, store) -> {
                    Thread.sleep(host == 0 ? 2000 : 0);
                    return COMPARE_AND_SET.claimStep(host, key, store);
                });

        assertLockstepRaces(1, WIDTH - 1);
        assertThat(engine.links
                        .listEvents(LockstepRound.class)
                        .getFirst()
                        .racers()
                        .values())
                .containsOnlyOnce(RacerState.TIMED_OUT);
    }

    @Test
    void shouldAbandonRacesWhoseBarriersNeverFill() throws Exception {
        engine = new ThreadEngine(createProfile(40, Duration.ofMillis(100)), true, createRegisters(), COMPARE_AND_SET);
        engine.unresponsiveHosts.addAll(List.of(1, 2, 3));

        assertThat(runRaces()).get().asString().contains("fewer than two executors reported a claim entry");
        assertThat(engine.links.listEvents(BarrierReleased.class)).hasSize(3).allMatch(BarrierReleased::timedOut);
    }

    private void startEngine(int lockstepCount, boolean claimLink, Predicate<String> store, Claim claim)
            throws IOException {
        engine = new ThreadEngine(createProfile(lockstepCount, BARRIER_TIMEOUT), claimLink, store, claim);
    }

    private static String encodeKey(String key) {
        return "%032x".formatted(key.hashCode());
    }

    private static Profile createProfile(int lockstepCount, Duration barrierTimeout) {
        return createProfile(
                lockstepCount, barrierTimeout, Profiles.load("quick").windows().serviceTimeout());
    }

    /** Adds races of every other order for each 10 lockstep races. */
    private static Profile createProfile(int lockstepCount, Duration barrierTimeout, Duration serviceTimeout) {
        Profile quick = Profiles.load("quick");
        Profile.Windows windows = quick.windows();
        int scale = lockstepCount / 10;
        return new Profile(
                "test",
                WIDTH,
                quick.workflows(),
                quick.steps(),
                quick.guarantees(),
                quick.load(),
                new Profile.Races(new TreeMap<>(Map.of(WIDTH, 1)), lockstepCount, 6 * scale, scale, scale, 0, 1, 1),
                quick.faults(),
                new Profile.Windows(
                        windows.quietFloor(),
                        windows.drainDeadline(),
                        windows.redeliverySlack(),
                        barrierTimeout,
                        serviceTimeout,
                        windows.canaryLapse(),
                        windows.progressTimeout()),
                quick.timingBounds());
    }

    private static Predicate<String> createLockingStore() {
        Semaphore lock = new Semaphore(1);
        Predicate<String> registers = createRegisters();
        return request -> {
            switch (request.split(" ", 2)[0]) {
                case "LOCK" -> lock.acquireUninterruptibly();
                case "UNLOCK" -> lock.release();
                default -> {
                    return request.startsWith("TRYLOCK") ? lock.tryAcquire() : registers.test(request);
                }
            }
            return true;
        };
    }

    /** Each thread ends when the proxy closes its socket. */
    private void startHeartbeats() throws IOException {
        for (int host = 0; host < WIDTH; host++) {
            Socket socket = LinkFixture.connectLink(engine.links.proxy.getLinks(host), LinkFixture.SERVICE_PORT);
            Thread.startVirtualThread(new FutureTask<Void>(() -> {
                while (true) {
                    sendRequest(socket, "HEARTBEAT");
                    Thread.sleep(1);
                }
            }));
        }
    }

    private Optional<String> runRaces() throws InterruptedException {
        return engine.races.runIdleRaces(engine.links.plan.getGroups().getFirst());
    }

    private void assertLockstepRaces(int expectedWinnerCount, int expectedAwaitedCount) throws InterruptedException {
        assertThat(runRaces()).isEmpty();
        engine.awaitExecutors();
        assertWinnerCounts(race -> race.order() == Order.LOCKSTEP, expectedWinnerCount);
        assertThat(engine.listResults(race -> race.order() == Order.LOCKSTEP))
                .allSatisfy(results -> assertThat(results)
                        .filteredOn(ClaimReported::awaitedReply)
                        .hasSize(expectedAwaitedCount));
    }

    private void assertWinnerCounts(Predicate<Race> filter, int expectedCount) {
        assertThat(engine.listResults(filter))
                .allSatisfy(results -> assertThat(results)
                        .hasSize(WIDTH)
                        .filteredOn(ClaimReported::won)
                        .hasSize(expectedCount));
    }

    private List<Event> listEventsAfterCompletion(Race race) {
        return engine.links.events.stream()
                .dropWhile(event -> !event.equals(new WorkflowEvent.WorkflowCompleted(race.workflow(), List.of())))
                .filter(event -> event instanceof ClaimEvent claim && claim.step() == race.step())
                .toList();
    }
}
