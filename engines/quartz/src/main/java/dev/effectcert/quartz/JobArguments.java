package dev.effectcert.quartz;

import dev.effectcert.protocol.Json;
import java.util.Map;
import java.util.Objects;
import org.quartz.JobDataMap;
import org.quartz.JobExecutionContext;

/** Stores the only argument of a job as JSON in its data map. */
final class JobArguments {
    private static final String KEY = "json";

    private JobArguments() {}

    static JobDataMap encodeArgument(Object argument) {
        return new JobDataMap(Map.of(KEY, Json.encode(argument)));
    }

    static <T> T decodeArgument(JobExecutionContext context, Class<T> type) {
        return Json.decode(
                (byte[]) Objects.requireNonNull(
                        context.getJobDetail().getJobDataMap().get(KEY)),
                type);
    }
}
