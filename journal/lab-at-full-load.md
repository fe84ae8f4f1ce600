# Certifications on a lab of many machines

## Questions that one machine cannot answer

1. Where does the time of a certification go on agents of 8 cores, alone and when several runs share the lab?
2. Why does a load deliver almost nothing at first on a busy lab? On one machine it takes 2 s to reach its rate.
3. Do the changes to placement, admission and scheduling shorten a deadline day against 0.5.0, with right verdicts and power losses at the peak?
4. What breaks at 1,000 hosts?

Questions 1 to 3 use the smallest lab on which two certifications run at once and others wait: eight agents of 8 cores, three witnesses and two coordinators.

A fifth arose from the first runs: can cells work on the agents that have only the hosts of a load, without slowing it or adding noise? It uses a second lab of five agents.
Question 4 and the single certification use 24 agents, as the earlier figures did: 1,000 hosts need 20 of them.
