# Where the time of a certification goes

**Question.** On a 32-core machine that runs nothing else, how far is a full-size run from its limit, and what fills the difference? Do the real engines certify with 200 network namespaces?
