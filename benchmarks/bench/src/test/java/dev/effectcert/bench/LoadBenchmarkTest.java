package dev.effectcert.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.plan.Plan;
import dev.effectcert.plan.Profiles;
import dev.effectcert.protocol.Effect;
import dev.effectcert.protocol.manifest.Manifests;
import io.vertx.core.Context;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class LoadBenchmarkTest {
    private static final LoadSpec OPEN_LOOP =
            new LoadSpec(1, 1, 1, 1, 1000, Duration.ZERO, Duration.ofMillis(200), ReplicaFault.NONE);

    private final Workload workload = new Workload(
            7,
            Plan.create(
                    7, Profiles.load(Profiles.QUICK), Manifests.load(Path.of("../../engines/reference/engine.yaml"))));
    private final List<Effect> storedEffects = new CopyOnWriteArrayList<>();
    private Supplier<CompletableFuture<?>> firstAck = () -> CompletableFuture.completedFuture(null);

    @Test
    void shouldVerifyEveryAcknowledgedEffect() throws Exception {
        assertThat(measureStore(_ -> {}).verifiedEffects())
                .isEqualTo(storedEffects.size())
                .isBetween(150, 250);
    }

    @Test
    void shouldChargeAStallToEveryRequestThatWasDue() throws Exception {
        firstAck = () -> new CompletableFuture<>().completeOnTimeout(null, 500, TimeUnit.MILLISECONDS);

        LoadResult result = measureStore(_ -> {});

        assertThat(result.verifiedEffects()).isBetween(150, 250);
        assertThat(result.p50Ms()).isGreaterThan(300);
        assertThat(result.maxAckGapMs()).isGreaterThanOrEqualTo(500);
        assertThat(result.effectsPerSecond()).isZero();
    }

    @Test
    void shouldRejectLostEffect() {
        assertThatThrownBy(() -> measureStore(effects -> effects.remove(3)))
                .hasMessageContaining("effect 3 was acknowledged but is not stored");
    }

    @Test
    void shouldRejectDuplicateEffect() {
        assertThatThrownBy(() -> measureStore(effects -> effects.add(effects.get(3))))
                .hasMessageContaining("effect 3 was sent once");
    }

    @Test
    void shouldRejectEffectThatWasNotSent() {
        assertThatThrownBy(() -> measureStore(effects -> effects.add(workload.createEffect(9999))))
                .hasMessageContaining("effect 9999 is stored but was never acknowledged");
    }

    @Test
    void shouldRejectAlteredEffect() {
        Effect sent = workload.createEffect(3);
        Effect altered =
                new Effect(sent.stepToken(), sent.logicalId(), sent.deliveryId(), sent.executionId(), "altered");
        assertThatThrownBy(() -> measureStore(effects -> effects.set(3, altered)))
                .hasMessageContaining("stored effect 3 differs");
    }

    @Test
    void shouldRejectFailedRequest() {
        firstAck = () -> CompletableFuture.failedFuture(new IOException("refused"));
        assertThatThrownBy(() -> measureStore(_ -> {}))
                .isInstanceOf(BenchmarkException.class)
                .hasMessageContaining("refused");
    }

    private LoadResult measureStore(Consumer<List<Effect>> corruption) throws Exception {
        EffectStore store = new EffectStore() {
            @Override
            public EffectStore.Client openClient(Context context, int lane) {
                return effect -> {
                    storedEffects.add(effect);
                    return storedEffects.size() == 1 ? firstAck.get() : CompletableFuture.completedFuture(null);
                };
            }

            @Override
            public void readEffects(EffectChecker checker) {
                corruption.accept(storedEffects);
                for (int recordId = 0; recordId < storedEffects.size(); recordId++) {
                    checker.acceptRecord(recordId, storedEffects.get(recordId));
                }
            }
        };
        return LoadBenchmark.measureStore(store, workload, OPEN_LOOP, List::of);
    }
}
