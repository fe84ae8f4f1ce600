# Where the time of a certification goes

**Question.** On a 32-core machine that runs nothing else, how far is a full-size run from its limit, and what fills the difference? Do the real engines certify with 200 network namespaces?

**Question for several machines.** With tasks, does DBOS certify on eight 8-core agents within 600 s, and what does one agent at a quarter of its speed cost? One machine cannot show the tunnels' cost or the placement.

**Question for many runs.** With about twenty different builds at once on those agents, half of them broken, does each get its true verdict, and how busy do the agents stay? One machine fits two or three such runs.
