package dev.effectcert.witness.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ByteRangeSetTest {
    @Property(tries = 200, seed = "1")
    void shouldAgreeWithABitSet(@ForAll Random random) {
        ByteRangeSet ranges = new ByteRangeSet();
        BitSet model = new BitSet();
        for (int operation = 0; operation < 40; operation++) {
            int start = random.nextInt(40);
            int end = start + 1 + random.nextInt(10);
            boolean adding = random.nextBoolean();
            model.set(start, end, adding);
            if (adding) {
                ranges.add(new ByteRange(start, end));
            } else {
                ranges.remove(new ByteRange(start, end));
            }

            assertThat(ranges.toList())
                    .isEqualTo(model.stream()
                            .filter(bit -> bit == 0 || !model.get(bit - 1))
                            .mapToObj(bit -> new ByteRange(bit, model.nextClearBit(bit)))
                            .toList());
        }
    }
}
