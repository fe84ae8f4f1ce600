# A step with thousands of records hung the judge (L10, J50)

**Found by** a review, in which 4,000 repeats of one step took 167 s. With a won claim for each, 2,000 repeats took over 120 s.

**Cause.** The number of tries was limited, but not their cost. The judge built an ownership for every execution, each by scanning the step's records, and the rules are quadratic in an owner's delays.
The checks of gates and execution ids were quadratic too.

**Fix.** A step's records are indexed. Only the first 200 executions are matched: if they have no order the step fails, and otherwise it is undetermined. The search has a budget for the
rules' cost, and 500 tries for each ownership, which keeps a whole run linear. Both are counts, so the verdict does not depend on the machine.

**Test.** `LargeStepTest` judges 11 kinds of loop with 30,000 iterations each, in 30 s together.

**Cost.** A violation among thousands of separate delays of its own host is undetermined instead of failed.
