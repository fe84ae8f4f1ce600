package dev.effectcert.witness.rpc;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.effectcert.evidence.StreamId;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names a stream across runs. The text form is safe as a file name. */
public record StreamKey(String runId, StreamId stream) {
    private static final String TASK_INFIX = "-t";
    private static final Pattern RUN_ID = Pattern.compile("[A-Za-z0-9-]{1,128}");
    private static final Pattern TEXT = Pattern.compile("([^.]+)\\.agent(\\d{1,9})-lane(\\d{1,9})-shard(\\d{1,9})");

    public StreamKey {
        checkRunId(runId);
    }

    /** Returns the id of the run that a task belongs to, or {@code runId} itself if it is not a task's. */
    public static String getRootRunId(String runId) {
        int index = runId.length();
        while (index > 0 && Character.isDigit(runId.charAt(index - 1))) {
            index--;
        }
        return index < runId.length() && runId.startsWith(TASK_INFIX, index - TASK_INFIX.length())
                ? runId.substring(0, index - TASK_INFIX.length())
                : runId;
    }

    /** Tests whether {@code deletedRunIds} has {@code runId}, or the run that it is a task of. */
    public static boolean isDeleted(String runId, Set<String> deletedRunIds) {
        return deletedRunIds.contains(runId) || deletedRunIds.contains(getRootRunId(runId));
    }

    public static void checkRunId(String runId) {
        if (!RUN_ID.matcher(runId).matches()) {
            throw new IllegalArgumentException(
                    "runId must be 1 to 128 letters, digits and hyphens, got '" + runId + "'");
        }
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static StreamKey parse(String text) {
        Matcher match = TEXT.matcher(text);
        if (!match.matches()) {
            throw new IllegalArgumentException("expected RUN.agentN-laneN-shardN, got '" + text + "'");
        }
        return new StreamKey(
                match.group(1),
                new StreamId(
                        Integer.parseInt(match.group(2)),
                        Integer.parseInt(match.group(3)),
                        Integer.parseInt(match.group(4))));
    }

    @JsonValue
    @Override
    public String toString() {
        return runId + "." + stream;
    }
}
