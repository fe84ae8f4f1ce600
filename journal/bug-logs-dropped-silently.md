# Past 10,000 log files, a whole host's logs vanished (N17)

**Found by** an independent test of the lab. `status` gave no warning (LF7).

**Cause.** The listing stopped at the limit in directory order, and said nothing. A file above 1 GiB and an unreadable one were also dropped or cut
silently, and one unreadable directory ended the listing for all later processes.

**Fix.** `LogScanner` divides the limit evenly among the processes, scans each by itself, and names every omission. The coordinator puts those in the run's
warnings and in `missing-logs.txt`, without downloading again.

**Tests.** `RunDirectoryTest.shouldKeepTheLogsOfEveryProcessAndReportThoseAboveTheLimit`, `LogCollectorTest.shouldReportWhatAnAgentOmitsWithoutDownloadingAgain`.

**Cost.** The agent walks the logs twice. The reply to `list-logs` has a new field; a lab's daemons are upgraded together.
