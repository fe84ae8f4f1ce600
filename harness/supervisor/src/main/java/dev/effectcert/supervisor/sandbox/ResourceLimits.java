package dev.effectcert.supervisor.sandbox;

import dev.effectcert.transport.TrafficLimits;

/** The limits of one run on one agent, named as in {@link IsolationConfig}.
 *
 * @param kernelThreads the RLIMIT_NPROC of its processes
 */
record ResourceLimits(
        int memoryMib,
        int logMib,
        int dataMib,
        int threads,
        long kernelThreads,
        int openFiles,
        TrafficLimits traffic) {}
