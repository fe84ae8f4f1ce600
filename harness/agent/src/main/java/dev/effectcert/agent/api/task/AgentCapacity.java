package dev.effectcert.agent.api.task;

/**
 * What an agent offers at this moment. An agent that is about to leave offers no slot, so that its tasks seal first.
 *
 * @param slotCount how many cells can work at once
 * @param maxTaskCount how many cells fit, those in their quiet window included
 * @param maxHostCount how many hosts all its main tasks may have
 * @param slotCountBesideLoad how many cells can work at once beside a load, or 0 if the processors have no room for both
 * @param spareHostCount how many further hosts fit its memory now. That many may start in place of hosts that are in their quiet window
 */
public record AgentCapacity(
        int slotCount,
        int maxTaskCount,
        int maxHostCount,
        int maxMainTaskCount,
        int slotCountBesideLoad,
        int spareHostCount) {
    // Cells mostly wait for leases to expire.
    private static final int DEFAULT_CELLS_PER_CORE = 8;
    private static final int DEFAULT_MAX_CELLS = 256;

    public AgentCapacity(
            int slotCount, int maxTaskCount, int maxHostCount, int maxMainTaskCount, int slotCountBesideLoad) {
        this(slotCount, maxTaskCount, maxHostCount, maxMainTaskCount, slotCountBesideLoad, 0);
    }

    public AgentCapacity(int slotCount, int maxTaskCount, int maxHostCount, int maxMainTaskCount) {
        this(slotCount, maxTaskCount, maxHostCount, maxMainTaskCount, 0);
    }

    /** Creates the capacity of an agent that takes one main task, of any size. */
    public AgentCapacity(int slotCount, int maxTaskCount) {
        this(slotCount, maxTaskCount, Integer.MAX_VALUE, 1);
    }

    public static int chooseMaxCellCount(int coreCount) {
        return Math.min(DEFAULT_CELLS_PER_CORE * coreCount, DEFAULT_MAX_CELLS);
    }

    public AgentCapacity withoutSpareHosts() {
        return new AgentCapacity(slotCount, maxTaskCount, maxHostCount, maxMainTaskCount, slotCountBesideLoad);
    }

    public AgentCapacity withMaxHostCount(int count) {
        return new AgentCapacity(slotCount, maxTaskCount, count, maxMainTaskCount, slotCountBesideLoad, spareHostCount);
    }
}
