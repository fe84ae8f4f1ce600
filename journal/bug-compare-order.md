# `compare` did not list requirements worst first (L13)

**Found by** reading. Experiments were sorted by their new result, but requirements kept the verdict's order (CL7).

**Fix.** They are sorted by their new status. **Test:** `RunComparisonTest`.
