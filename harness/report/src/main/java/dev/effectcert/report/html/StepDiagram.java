package dev.effectcert.report.html;

import dev.effectcert.evidence.event.ClaimEvent;
import dev.effectcert.evidence.event.FaultEvent;
import dev.effectcert.evidence.event.FaultEvent.FaultHealed;
import dev.effectcert.evidence.event.FaultEvent.FaultSkipped;
import dev.effectcert.evidence.event.FaultEvent.FaultStarted;
import dev.effectcert.evidence.event.RecordId;
import dev.effectcert.report.text.StepEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The layout of a swimlane diagram: a row for the harness and for each host, and columns in the order of the records.
 * The axis is ordinal, because a race takes microseconds and a takeover seconds.
 */
public final class StepDiagram {
    public static final int LABEL_WIDTH = 76;
    public static final int COLUMN_WIDTH = 88;
    public static final int ROW_HEIGHT = 32;
    private static final int HARNESS = -1;
    private static final long COLUMN_SPAN_NS = 20_000_000;

    /** {@code count} consecutive events with one label, of which {@code event} is the first. */
    public record Mark(StepEvent event, int x, int y, int count, boolean cited) {}

    /** The time for which a fault was active in one row. */
    public record Band(int x, int y, int width) {}

    /** Consecutive columns, which start at {@code x}. A diagram wraps like text, so that no mark is off the page. */
    public record Strip(int x, int width, List<Mark> columns, List<Mark> marks, List<Band> bands) {
        public boolean hasRow(int y) {
            return marks.stream().anyMatch(mark -> mark.y() == y)
                    || bands.stream().anyMatch(band -> band.y() == y);
        }
    }

    private final List<Integer> rows;
    private final List<Mark> marks = new ArrayList<>();
    // The first mark of each column, and the index in marks of each row's mark in the last column.
    private final List<Mark> columns = new ArrayList<>();
    private final Map<Integer, Integer> lastColumn = new HashMap<>();

    StepDiagram(List<StepEvent> events, Set<RecordId> citedRecords) {
        List<StepEvent> drawn = events.stream()
                .filter(event -> event.kind() != StepEvent.Kind.DETAIL || citedRecords.contains(event.getId()))
                .toList();
        rows = Stream.concat(Stream.of(HARNESS), drawn.stream().flatMap(event -> event.hosts().stream()))
                .distinct()
                .sorted()
                .toList();
        for (StepEvent event : drawn) {
            for (int host : event.hosts().isEmpty() ? List.of(HARNESS) : event.hosts()) {
                addMark(event, rows.indexOf(host), citedRecords.contains(event.getId()));
            }
        }
    }

    private int getWidth() {
        return LABEL_WIDTH + columns.size() * COLUMN_WIDTH + COLUMN_WIDTH / 4;
    }

    public int getHeight() {
        return (rows.size() + 1) * ROW_HEIGHT;
    }

    public int getRowY(int row) {
        return (row + 1) * ROW_HEIGHT + ROW_HEIGHT / 2;
    }

    public List<String> listRowLabels() {
        return rows.stream()
                .map(host -> switch (host) {
                    case HARNESS -> "harness";
                    case StepEvent.SERVICES -> "services";
                    default -> "host " + host;
                })
                .toList();
    }

    public List<Strip> listStrips(int columnsPerStrip) {
        List<Band> bands = listFaultBands();
        return columns.stream()
                .gather(Gatherers.windowFixed(columnsPerStrip))
                .map(window -> createStrip(window, bands))
                .toList();
    }

    private Strip createStrip(List<Mark> window, List<Band> bands) {
        int left = window.getFirst().x() - COLUMN_WIDTH / 2;
        int right = window.getLast().x() + COLUMN_WIDTH / 2;
        List<Band> clipped = bands.stream()
                .map(band -> {
                    int start = Math.max(left, band.x());
                    return new Band(start, band.y(), Math.min(right, band.x() + band.width()) - start);
                })
                .filter(band -> band.width() > 0)
                .toList();
        return new Strip(
                left,
                right - left,
                window,
                marks.stream()
                        .filter(mark -> mark.x() > left && mark.x() < right)
                        .toList(),
                clipped);
    }

    private List<Band> listFaultBands() {
        List<Band> bands = new ArrayList<>();
        for (Mark start : marks) {
            if (start.event().getEvent() instanceof FaultStarted started) {
                int endX = marks.stream()
                        .filter(mark -> mark.y() == start.y()
                                && mark.event().getEvent() instanceof FaultEvent end
                                && end.fault() == started.fault()
                                && (end instanceof FaultHealed || end instanceof FaultSkipped))
                        .mapToInt(Mark::x)
                        .findFirst()
                        .orElse(getWidth());
                bands.add(new Band(start.x(), start.y(), endX - start.x()));
            }
        }
        return bands;
    }

    private void addMark(StepEvent event, int row, boolean cited) {
        Integer index = lastColumn.get(row);
        if (index != null
                && !(event.getEvent() instanceof FaultEvent)
                && event.kind() != StepEvent.Kind.CLAIM
                && marks.get(index).event().label().equals(event.label())) {
            Mark mark = marks.get(index);
            marks.set(
                    index,
                    new Mark(mark.event(), mark.x(), mark.y(), mark.count() + event.count(), mark.cited() || cited));
            return;
        }
        boolean startsColumn = index != null
                || columns.isEmpty()
                || !canShareColumn(columns.getLast().event(), event);
        int column = startsColumn ? columns.size() : columns.size() - 1;
        Mark mark = new Mark(
                event, LABEL_WIDTH + column * COLUMN_WIDTH + COLUMN_WIDTH / 2, getRowY(row), event.count(), cited);
        if (startsColumn) {
            columns.add(mark);
            lastColumn.clear();
        }
        lastColumn.put(row, marks.size());
        marks.add(mark);
    }

    /** The hosts of a wide race share columns, so that its diagram fits the page. A column shows one time, so a later win or start gets its own. */
    private static boolean canShareColumn(StepEvent first, StepEvent next) {
        boolean isClose = next.offsetNs() - first.offsetNs() < COLUMN_SPAN_NS;
        return first.label().equals(next.label())
                ? isClose || (next.getEvent() instanceof ClaimEvent && next.kind() != StepEvent.Kind.CLAIM)
                : isClose && isExecutorEvent(first) && isExecutorEvent(next);
    }

    private static boolean isExecutorEvent(StepEvent event) {
        return !event.hosts().isEmpty() && event.kind() != StepEvent.Kind.FAULT;
    }
}
