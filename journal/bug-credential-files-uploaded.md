# `submit` uploaded common credential files (D48, J55)

**Found by** reading the manual, and then shown by a developer with `submit --dry-run`.

**How it showed.** The default `files` uploads nothing unlisted, and hidden files are omitted. But a listed directory's `kubeconfig`, Docker login, key store, PGP key,
`terraform.tfstate.backup` or AWS key went to the lab.

**Cause.** The search that backs up the [allowlist](uploads.md) knew only PEM keys and a few names.

**Fix.** It also knows those formats, and tokens with a fixed prefix. Any `password=` was rejected as a sign, because a test store's password belongs in a build.

No such list is complete. A stored build has no download route, and only its own runs can read it.

The lab page used to send a listed file before the lab could refuse its content. The preview now returns the lab's pattern and the files that it applies to, and the page checks those, and every file for the
team's token, before it uploads anything (`LabPageTest`).

**Test.** Cases of `BuildUploadTest.shouldRefuseCredentialsInAListedDirectoryUnlessNamed`. **Cost:** a build that needs such a file must list that very file.
