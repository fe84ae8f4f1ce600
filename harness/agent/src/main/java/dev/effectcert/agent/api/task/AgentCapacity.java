package dev.effectcert.agent.api.task;

/**
 * What an agent offers. An agent that is about to leave offers no slot, so that its tasks seal first.
 *
 * @param slotCount how many cells can work at once
 * @param maxTaskCount how many deployments fit, those in their quiet window included
 */
public record AgentCapacity(int slotCount, int maxTaskCount) {}
