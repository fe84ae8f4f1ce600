package dev.effectcert.evidence.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.effectcert.evidence.EvidenceRecord;
import dev.effectcert.evidence.RecordFilter;
import dev.effectcert.evidence.event.CellEvent;
import dev.effectcert.evidence.event.DeliveryEvent;
import dev.effectcert.evidence.event.Event;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.evidence.event.RunEvent;
import dev.effectcert.evidence.event.Sender;
import dev.effectcert.evidence.event.WorkflowEvent;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
    private static final int[] CODE_UNIT_RANGE_STARTS = {0, 0x80, 0x3040, 0xD800, 0xDC00, 0xFF80};

    @Property(tries = 1000, seed = "1")
    void shouldRoundTripEveryEventTypeExactly(@ForAll long seed, @ForAll int agent, @ForAll long sequence)
            throws Exception {
        Random random = new Random(seed);
        for (Class<?> category : Event.class.getPermittedSubclasses()) {
            for (Class<?> type : category.getPermittedSubclasses()) {
                var record = new EvidenceRecord(new RecordId(agent, sequence), seed, (Event) createValue(type, random));

                assertThat(decodeRecords(RecordCodec.encodeRecord(record), RecordFilter.ALL))
                        .containsExactly(record);
            }
        }
    }

    @Property(tries = 300, seed = "2")
    void shouldSkipExactlyTheRecordsThatFilterRejects(@ForAll long seed) throws Exception {
        Random random = new Random(seed);
        List<Class<? extends Event>> otherTypes = Stream.<Class<? extends Event>>of(
                        RunEvent.class, WorkflowEvent.class, DeliveryEvent.CanaryPlanted.class, CellEvent.InCell.class)
                .filter(_ -> random.nextBoolean())
                .toList();
        RecordFilter filter = RecordFilter.selectRecords(
                        BitSet.valueOf(random.longs(2).toArray()), otherTypes)
                .withWorkflows(BitSet.valueOf(random.longs(2).toArray()));
        for (Class<?> category : Event.class.getPermittedSubclasses()) {
            for (Class<?> type : category.getPermittedSubclasses()) {
                var record = new EvidenceRecord(new RecordId(0, 0), 0, (Event) createValue(type, random));

                assertThat(decodeRecords(RecordCodec.encodeRecord(record), filter))
                        .isEqualTo(filter.matchesRecord(record) ? List.of(record) : List.of());
            }
        }
    }

    @Test
    void shouldNotDecodePastLimit() {
        var attempt = new DeliveryEvent.Attempt(64, new Sender(1, 1), "l", "d", "e", "");
        for (Event event : List.of(attempt, new WorkflowEvent.WorkflowSubmitted(1, 2))) {
            byte[] bytes = RecordCodec.encodeRecord(new EvidenceRecord(new RecordId(1, 1000), 1000, event));
            for (int limit = 1; limit < bytes.length; limit++) {
                RecordDecoder decoder = new RecordDecoder(bytes, 0, limit, RecordFilter.ALL);
                assertThatThrownBy(() -> decoder.decodeRecords(_ -> {})).isInstanceOf(CorruptStreamException.class);
            }
        }
    }

    @Test
    void shouldKeepTheEncodingOfFormatVersionOne() {
        var attempt = new DeliveryEvent.Attempt(64, new Sender(-1, 1), "l", "\uD800", "e", "");

        assertThat(encodeHex(attempt)).isEqualTo("01020406" + "80010102" + "026c" + "03d800" + "0265" + "00");
        assertThat(encodeHex(new RunEvent.Sealed())).isEqualTo("02020406" + "0c5365616c6564" + "047b7d");
    }

    @Test
    void shouldKeepTheEncodingOfCellRecords() {
        assertThat(encodeHex(new CellEvent.InCell(5, new RunEvent.Sealed())))
                .isEqualTo("12020406" + "0a" + "0c5365616c6564" + "047b7d");
    }

    private static List<EvidenceRecord> decodeRecords(byte[] bytes, RecordFilter filter) throws CorruptStreamException {
        List<EvidenceRecord> records = new ArrayList<>();
        new RecordDecoder(bytes, 0, bytes.length, filter).decodeRecords(records::add);
        return records;
    }

    private static String encodeHex(Event event) {
        return HexFormat.of().formatHex(RecordCodec.encodeRecord(new EvidenceRecord(new RecordId(1, 2), 3, event)));
    }

    private static Object createValue(Type type, Random random) throws ReflectiveOperationException {
        if (type instanceof ParameterizedType generic) {
            Type[] arguments = generic.getActualTypeArguments();
            return arguments.length == 1
                    ? List.of(createValue(arguments[0], random))
                    : Map.of(createValue(arguments[0], random), createValue(arguments[1], random));
        }
        Class<?> rawType = (Class<?>) type;
        if (rawType.isSealed() && !rawType.isEnum()) {
            // An envelope holds no other envelope.
            List<Class<?>> subtypes = Stream.of(rawType.getPermittedSubclasses())
                    .filter(subtype -> subtype != CellEvent.InCell.class)
                    .toList();
            return createValue(subtypes.get(random.nextInt(subtypes.size())), random);
        }
        if (rawType.isRecord()) {
            List<Object> arguments = new ArrayList<>();
            for (var component : rawType.getRecordComponents()) {
                arguments.add(createValue(component.getGenericType(), random));
            }
            return rawType.getConstructor(Stream.of(rawType.getRecordComponents())
                            .map(RecordComponent::getType)
                            .toArray(Class<?>[]::new))
                    .newInstance(arguments.toArray());
        }
        return switch (rawType.getSimpleName()) {
            case "int", "Integer" -> random.nextBoolean() ? random.nextInt() : random.nextInt(128);
            case "long", "Long" -> random.nextLong();
            case "boolean", "Boolean" -> random.nextBoolean();
            case "String" -> createString(random);
            default -> rawType.getEnumConstants()[random.nextInt(rawType.getEnumConstants().length)];
        };
    }

    /** Includes control characters and unpaired surrogates. */
    private static String createString(Random random) {
        StringBuilder text = new StringBuilder();
        random.ints(random.nextInt(5), 0, CODE_UNIT_RANGE_STARTS.length)
                .forEach(index -> text.append((char) (CODE_UNIT_RANGE_STARTS[index] + random.nextInt(0x80))));
        return text.toString();
    }
}
