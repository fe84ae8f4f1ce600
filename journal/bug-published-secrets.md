# Reports, certificates and bundles held secrets (D47)

**Found by** reading the changelog, and then shown by a developer with a failing engine whose manifest held four marked secrets.

**How it showed.** `report.html` quoted a database URL from `environment` 142 times, in log lines. An API key from `environment`, which the host put in its store's
URL path, was in 707 evidence records. A password option and a URL's password in `command` were in the certificate and in `run.json`. The first two break IS7.

**Cause.** Only the manifest's `environment` and the output of a failed start were redacted.

**Fix.** `SecretPatterns` recognizes credentials by name and syntax, and `ManifestSecrets` collects a manifest's values. They now serve commands, start failures, log lines and shapes.
The same run then had no marked secret outside `logs/`.

- Shapes are redacted in the proxy, not in the recorder, because `replay` matches live messages against recorded shapes.
- Shapes lose only credentials. Removing every value would merge the requests to two queues that the environment names, and lose experiments.
- Commands are redacted by position. Replacing each occurrence of the password `postgres` would show what it is.
- A bare `token` in a log line stays, since step tokens and fencing tokens explain findings.

An independent test of the fix found a password from a host's error response in the verdict. `HostClient` now redacts a body before it cuts it (`HostClientTest.shouldRedactABodyBeforeItIsCut`).

A review found three more. An invalid request to the gateway was recorded unredacted (`GatewayRequestTest.shouldRedactAnInvalidRequestBeforeItsBodyIsCut`). A failed start was redacted with only that
process's own command, although its output includes that of `readinessCommand` (`SupervisorTest.shouldNotQuoteAPasswordOfAnotherCommand`). And `-p VALUE` was kept; it is now a credential unless it is a port, a path or a variable,
so the word after `cargo run -p` is redacted too.

**Still open.** A positional password looks like any argument (`knownIssuePasswordWithoutAnOptionNameIsPublished`). Results of 0.1.0 and 0.2.0 keep their environment values:
the signature covers them, BK1 promises unchanged downloads, and only their team and `admin` can fetch them.

**Tests.** `ManifestSecretsTest`, `ShapeRedactorTest`, and in `RunOutputTest`, `shouldQuoteLogLinesWithoutSecrets` and `shouldPublishNamesOfEnvironmentVariablesWithoutValues`.
**Cost:** one more regular expression for each shape if the manifest has a credential. A word that equals a password becomes `?` in shapes, which changes those experiments' ids.
