package dev.effectcert.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryMonitorTest {
    @Test
    void shouldReportAFullHeapButNotGarbageOrWorkThatFits() throws Exception {
        Process process = TestProcesses.startJvm(GrowingHeap.class);

        assertThat(process.inputReader().lines()).endsWith("garbage false", "over half false", "full true");
    }

    @ParameterizedTest
    @CsvSource({"1024, true", "1099511627776, false"})
    void shouldReportAMachineThatCannotHoldTheGrowthOfTheHeap(long availableBytes, boolean expected) {

        assertThat(MemoryMonitor.isMachineMemoryLow(availableBytes)).isEqualTo(expected);
    }

    static final class GrowingHeap {
        private GrowingHeap() {}

        static void main() throws InterruptedException {
            byte[][] blocks = new byte[5000][];
            List<byte[][]> extraBlocks = new ArrayList<>();
            CountDownLatch reported = new CountDownLatch(1);
            try (MemoryMonitor _ = new MemoryMonitor(() -> Long.MAX_VALUE, reported::countDown)) {

                for (int index = 0; index < 10 * blocks.length; index++) {
                    blocks[0] = new byte[16 << 10];
                }
                System.out.println("garbage " + reported.await(200, TimeUnit.MILLISECONDS));
                Arrays.setAll(blocks, _ -> new byte[16 << 10]);
                System.gc();
                System.out.println("over half " + reported.await(200, TimeUnit.MILLISECONDS));
                Runtime runtime = Runtime.getRuntime();
                while (runtime.totalMemory() - runtime.freeMemory() < 0.91 * runtime.maxMemory()) {
                    extraBlocks.add(new byte[64][16 << 10]);
                    System.gc();
                }
                System.out.println("full " + reported.await(1, TimeUnit.MINUTES));
            } finally {
                Reference.reachabilityFence(blocks);
                Reference.reachabilityFence(extraBlocks);
            }
        }
    }
}
