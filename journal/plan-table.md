# The plan as a table

**Problem.** Nine enumerators each chose their own subset of actions, preconditions and workflows. STAGE-6, 7, 9 and 10 all lay between two of them, and each enumerator's tests passed.

| Option | Why |
|---|---|
| The full product of 59 actions, 7 preconditions and 13 workflows | Most cells repeat another, and members, clocks and upgrades cost a deployment each |
| One enumerator with a table of exceptions | It would rewrite the whole plan in a round without features, and the sequences do not fit a table |
| **A test that derives the table from the plan, and compares it with the manual** | Chosen. The manual must give a reason for each gap, and the test's switches are exhaustive, so a new action needs a column |

The table has 15 states and 12 kinds of fault. Its first version showed two gaps that no bug report had: no failover met a timer, a signal, a tick or a child, and no refusal met the step after a retry, a timer or a signal.
Both are now planned. They have no broken variant of their own.

A cell says "yes" if one action of that kind meets that state, so the table does not show a gap between two actions of a kind.
