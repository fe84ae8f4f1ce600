# Reused pids: a wait for another process, and a kill of one

**Found by** CI. With a `pid_max` of 32,768, its pids wrap about once a minute.

| Symptom | Cause | Fix |
|---|---|---|
| `LabCoordinatorFaultTest` restarted a killed coordinator after 138 s, and missed a stage (J58) | `Process.onExit`, if first called after the child was reaped, waits for whichever process or thread now has its pid | `CommandProcess` calls it at the start |
| In `LabPageTest`, a witness never started and printed nothing | The watchdog of a JVM that had exited killed whichever process had the pid of one of its groups | It compares start times |

Both causes were reproduced in a pid namespace, through `ns_last_pid`: `onExit` waited for a thread's 4 s, and the watchdog killed the new process. That they caused these two failures is an inference,
and a weak one for the second, of which no trace remained.

**Test.** `WatchdogPidReuseTest`.
