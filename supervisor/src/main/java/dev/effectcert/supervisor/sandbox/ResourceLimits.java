package dev.effectcert.supervisor.sandbox;

import dev.effectcert.transport.TrafficLimits;

/** The limits of one run on one agent, named as in {@link IsolationConfig}. */
record ResourceLimits(int memoryMib, int logMib, int dataMib, int threads, int openFiles, TrafficLimits traffic) {}
