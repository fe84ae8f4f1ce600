# Do the lab's regression tests fail without their fixes?

## Problem

Fault trials on real machines found about thirty faults. Each got a fix and a test, but few tests had been seen to fail.

## Method

- **R:** the fix was reverted or disabled in a throwaway copy. Independent fixes were reverted together.
- **O:** today's test ran against release 0.2.0. `BuildUploadTest` lost the assertions on a newer API. `LabRollbackTest` compared the outcome
  while it waited, and `LabApiTest` ran its new step first. The two cases of `ContractCheckTest` ran as commands, without `--no-sandbox`.

| Fault | Test | | Without the fix |
|---|---|---|---|
| A restore gives a second verdict | `LabRollbackTest` | O | `pass` became `runner_blocked` |
| A published run shows as running, after a restart or an upgrade | `LabUpgradeTest.shouldFinishPublishedRun…` | O | The state was `running` |
| `submit` uploads secrets | `BuildUploadTest.shouldUploadOnlyWhat…`, `shouldOmitUnlisted…`, `shouldRefuseCredentials…` | O | `.ssh/id_rsa`, `.netrc` and `app/.env` were sent |
| An archive uploads the token | `BuildUploadTest.shouldRefuseTheToken…` | O | No refusal |
| A link leaves the build | `BuildUploadTest.shouldRefuseALinkTo…` | R | No refusal. On 0.2.0 it fails for another reason, its link loop |
| Archives are world-readable | `ArchiveStoreTest.shouldRestrict…` | R | Both fail |
| Environment values are published | `RunOutputTest.shouldPublishNamesOf…` | R | Fails |
| A build reaches the machine's ports | `SandboxNetworkTest.shouldLetABuildReachOnly…`, `shouldReachTheServer…` | R | Both fail |
| A full disk loses logs silently | `LogCollectorTest` | R | All three fail |
| A restarted agent serves no logs | `AgentServerTest.shouldServeLogsOfUnreleased…` | R | Status 404 |
| `ca.key` is overwritten | `CredentialGeneratorTest.shouldRefuseIncomplete…` | R | Five cases fail; that of the signing key fails on 0.2.0 |
| No UTF-8 locale | `LauncherTest.shouldUseUtf8InAnyLocale` | R | `InvalidPathException` |
| The default thread limit exceeds the machine's | `SandboxTest.shouldStartProcessesIf…` | R | `prlimit` fails |
| A sandbox's failure is blamed on the engine | `IsolationTest.shouldBlameTheLab…` | R | `blocked`, not `runner_blocked` |
| A lost witness majority is called a silent agent | `PhaseDriverTest.shouldBlameTheWitness…` | R | Fails |
| Links are copied as files, and a virtualenv's archive is refused | `BuildUploadTest.shouldKeepTheLinksOf…`, `shouldStoreHardLinks…` | O | Files for links; a refusal |
| No images | `ImageBuildTest` | O | `image` is an unknown key |
| Programs are not recorded | `SupervisorTest.shouldRecordTheProgram…` (new) | R | Fails |
| `check` is unconfined, and its directory private | `ContractCheckTest.shouldFindAnUnlisted…`, `shouldLetAnotherUser…` | O | The unlisted file was read; `../..` was not searchable |
| A tunnel gives up after 10 s | `TunnelsTest.shouldWaitForAShortOutage…` | R | Fails |
| A doomed run goes on | `GatewayRequestTest.shouldReportFirstHarnessFailure` | R | Fails. It covers the report, and `PhaseDriverTest` the abort |
| Losing an agent of cells ends the run | `PhaseDriverTest.shouldSealWithoutCellAgent…` | R | The run is aborted |
| No leader on slow disks | `RegistryFaultTest.shouldElectLeaderWhen…` | R | No leader within 60 s |
| `engine.yml`, a tab, `~`, a mistyped profile | `EngineLocatorTest`, `YamlFilesTest.shouldNameTab`, `LauncherTest.shouldExpand…`, `ProfilesTest.shouldListBuiltIn…` | R | Each fails |
| A link loop | `BuildUploadTest.shouldKeepLinkLoops…` | O | `FileSystemLoopException` |
| A gzip body | `LabApiTest.checkCompressedRequest` (new) | O | Status 422, not 415 |
| A corrupt gzip trailer | `ArchiveExtractorTest.shouldRefuseACorruptGzipTrailer` | R | **Passed.** It fails with its new input |
| One run uses up the descriptors | `ConnectionBudgetTest` | R | Both fail |
| That limit is not checked | `LabFileDescriptorTest` | O | The agent started with 600 |
| `sigwait` gets no SIGTERM | `TerminationTest.shouldSignalAParentThatWaits…` | R | Timeout |
| A Latin-1 file name | `BuildUploadTest.shouldNameAFileWhose…` | R, O | Fails |

## What this found

- **The test of the gzip trailer could not fail.** Its archive fitted the 8 KiB read-ahead buffer, so the trailer was read with or without
  the fix. It now has 64 KiB of padding.
- Two faults had no test.
- After an agent of 0.2.0 got SIGTERM in `load` and in `reporting`, the upgraded lab named the missing logs, but gave "not assigned to
  this agent" as the cause. It now says that the agent no longer has them.

## Input as people save it

Two manifests and a profile were rewritten in 88 ways, such as CRLF, a byte order mark and other letter case. The parser refused 18, each with
a position or a cause, and misread none. Three results differed only in how the probe, which bypassed the launcher, printed accents in an ASCII locale.
