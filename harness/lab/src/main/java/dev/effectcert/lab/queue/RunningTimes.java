package dev.effectcert.lab.queue;

import dev.effectcert.coordinator.DocumentFormat;
import java.time.Duration;
import java.util.Map;

/** How much of its time limit each running run has used, by run id. One document in the registry holds all. */
public record RunningTimes(Map<String, Duration> timesByRun) {
    private static final String KEY = "lab-running-times";
    private static final DocumentFormat<RunningTimes> FORMAT = new DocumentFormat<>(RunningTimes.class, 1);

    public static RunningTimes loadTimes(RegistrySession session) {
        return session.readValue(KEY, FORMAT).orElseGet(() -> new RunningTimes(Map.of()));
    }

    public void storeTimes(RegistrySession session) {
        session.replaceValue(KEY, FORMAT.encodeValue(this));
    }
}
