package dev.effectcert.experiment.race;

import dev.effectcert.evidence.Recorder;
import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profile;
import dev.effectcert.plan.Race;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.proxy.LinkProxy;
import dev.effectcert.supervisor.task.Waits;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs one race of the engine's hosts at a time on each calling thread, in any {@link Race.Order}. Thread-safe. */
final class RaceRunner {
    private final Plan plan;
    private final LinkProxy proxy;
    private final Recorder recorder;
    private final RaceDriver driver;
    private final DispatchTable dispatches;
    private final Profile.Windows windows;
    private final SettleTime settleTime;
    private final AtomicInteger provenCount = new AtomicInteger();
    private volatile boolean claimsNameStep;

    RaceRunner(Plan plan, LinkProxy proxy, Recorder recorder, RaceDriver driver, DispatchTable dispatches) {
        this.plan = plan;
        this.proxy = proxy;
        this.recorder = recorder;
        this.driver = driver;
        this.dispatches = dispatches;
        windows = plan.getProfile().windows();
        settleTime = new SettleTime(plan.getStallThreshold());
    }

    /** Runs the race's workflow from start to completion. Returns the cause if the engine made no progress. */
    Optional<String> runIdleRace(Race race) throws InterruptedException {
        if (!driver.startWorkflow(race.workflow())) {
            return Optional.of("no host accepted the workflow");
        }
        FutureTask<Boolean> completion = new FutureTask<>(() -> driver.awaitCompletion(race.workflow()));
        try (Barrier barrier = createBarrier(race)) {
            Optional<String> failure = Optional.empty();
            switch (race.order()) {
                case LOCKSTEP -> failure = runLockstep(barrier);
                case TOGETHER -> releaseTogether(barrier, race.hosts());
                case AFTER_CLAIM, AFTER_COMPLETION -> runStaggered(barrier, completion);
                case LATECOMER -> {
                    releaseTogether(barrier, race.hosts().subList(0, 1));
                    completion.run();
                    releaseTogether(
                            barrier, race.hosts().subList(1, race.hosts().size()));
                }
            }
            barrier.awaitSenders();
            if (race.order() != Race.Order.LOCKSTEP) {
                barrier.awaitResults();
            }
            // This has no effect if the order has started the task already.
            completion.run();
            return Waits.awaitResult(completion) ? failure : Optional.of("the workflow did not complete");
        } finally {
            completion.cancel(true);
        }
    }

    int getProvenCount() {
        return provenCount.get();
    }

    void runLoadRace(Race race) throws InterruptedException {
        try (Barrier barrier = createBarrier(race)) {
            releaseTogether(barrier, race.hosts());
        }
    }

    private Optional<String> runLockstep(Barrier barrier) throws InterruptedException {
        List<Racer> parked = parkRacers(barrier, barrier.getRace().hosts());
        if (parked.size() < 2) {
            barrier.releaseRacers(parked);
            return barrier.hasTimedOut()
                    ? Optional.of("fewer than two executors reported a claim entry within barrierTimeout")
                    : Optional.empty();
        }
        Lockstep lockstep = new Lockstep(barrier, holdReplies(barrier, parked), recorder, windows, settleTime);
        int timedOutCount = lockstep.runRounds();
        if (lockstep.hasSeenStepExchange()) {
            claimsNameStep = true;
        }
        boolean resultsWaited = parked.stream().filter(Racer::hasAwaitedReply).count() >= 2;
        settleTime.recordRace(resultsWaited);
        if (resultsWaited && parked.stream().anyMatch(Racer::hasWon)) {
            provenCount.incrementAndGet();
        }
        return parked.size() - timedOutCount < 2
                ? Optional.of("fewer than two executors reported a claim result within barrierTimeout")
                : Optional.empty();
    }

    private void runStaggered(Barrier barrier, FutureTask<Boolean> completion) throws InterruptedException {
        List<Racer> parked = parkRacers(barrier, barrier.getRace().hosts());
        if (parked.size() < 2) {
            barrier.releaseRacers(parked);
            return;
        }
        List<HeldRacer> followers = holdReplies(barrier, parked.subList(1, parked.size()));
        new StaggeredRace(barrier, plan, claimsNameStep).releaseInOrder(parked.getFirst(), followers, () -> {
            Thread.startVirtualThread(completion);
            return completion;
        });
    }

    private void releaseTogether(Barrier barrier, List<Integer> hosts) throws InterruptedException {
        barrier.releaseRacers(parkRacers(barrier, hosts));
        barrier.awaitSenders();
    }

    private List<Racer> parkRacers(Barrier barrier, List<Integer> hosts) throws InterruptedException {
        return barrier.parkRacers(
                hosts,
                racer -> driver.sendDispatch(racer.getHost(), barrier.getRace().workflow(), racer.getDispatchId()));
    }

    private List<HeldRacer> holdReplies(Barrier barrier, List<Racer> racers) {
        Workflow workflow = driver.getWorkflow(barrier.getRace().workflow());
        return HeldRacer.holdReplies(
                racers,
                proxy::getLinks,
                List.of(workflow.workflowId(), workflow.steps().getFirst().stepToken()),
                barrier.getSignal());
    }

    private Barrier createBarrier(Race race) {
        return new Barrier(race, dispatches, recorder, windows.barrierTimeout());
    }
}
