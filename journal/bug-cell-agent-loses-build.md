# The loss of a cell agent's installed build is blamed on the engine

**Found by** an independent test of the lab under faults, in 2 of 2 runs.

**Symptom.** The installed build was deleted from a running agent that holds only cells. A correct engine got a signed `blocked`, and no rerun.

**Cause.** A process that exits for lack of its files looks like one that cannot start, on any agent. A running host can also miss a file that it loads late, and then misbehave in any way.

**Fix.** The agent checks that every file of the installed build exists after each failed start, and before each seal. A missing one is a failure of the harness, which also voids the findings that rest on absence.

| Option | Why not |
|---|---|
| Check only the directory | Half a deletion has the same effect |
| Check every second | A build with 50,000 files would cost a tenth of a core, and the check before the seal already covers every verdict |
| Check every file of a local build too | With the default `files: ["."]`, logs and editors' files come and go. Only the listed paths are checked there |
| Install the build again | The hosts have already run without it |

A file whose content changes is not detected.

**Tests.** `LabAccidentTest.shouldNotBlameTheEngineIfItsBuildVanishesBeforeAStart` and `shouldRerunIfAFileOfTheInstalledBuildIsDeleted`.
