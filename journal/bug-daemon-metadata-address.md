# Daemons had their class metadata at a fixed address (J54)

**Found by** reading the journal. `-XX:+PrintFlagsFinal` confirmed it; no attack was tried.

**Cause.** `-XX:ArchiveRelocationMode=0` [saves memory](run-memory.md) in a local run, but applied to every JVM.

**Fix.** The launcher turns relocation on for `witness`, `agent` and `coordinator`. The nodes that `run` and `lab up` start keep the fixed address.

**Test.** `LauncherTest.shouldRandomizeTheAddressOfADaemonsClassMetadata`. **Cost:** 24 MiB for each daemon.
