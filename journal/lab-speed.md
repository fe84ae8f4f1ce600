# A certification on eight agents

**Question.** With the services on a machine of their own, does DBOS certify on eight 8-core agents within 600 s, and within 1.3 times that with one of the hosts' agents
at a quarter of its speed? One machine cannot show the cost of the tunnels, of a round trip of 3 ms, or of the placement. The [earlier run](where-the-time-goes.md#eight-agents) took 928 s.
