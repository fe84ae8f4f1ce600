# A log directory named `missing-logs.txt` kept its run published for ever

**Found by** an independent test of the lab.

**How it showed.** The run never finished and kept its agent, whatever was cancelled or restarted.

**Cause.** The coordinator writes `missing-logs.txt` and `disk-probe` among logs whose names the engine chooses. It took the failed write for a fault of its disk, and retried.

**Fix.** A directory with one of those names is renamed first.

**Test.** `LogCollectorTest.shouldKeepLogDirectoriesThatHaveTheNamesOfItsOwnFiles`.

**Cost.** Such a directory gets a random suffix.
