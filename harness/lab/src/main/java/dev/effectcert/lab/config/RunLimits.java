package dev.effectcert.lab.config;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The limits on the runs of one team. A null value leaves that of {@link LabLimits} in force. */
public record RunLimits(
        @Nullable Duration runDuration, @Nullable Double runCoreHours) {}
