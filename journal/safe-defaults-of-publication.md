# Commands and signers: two unsafe defaults

**A password as a plain argument was published.** Each earlier fix added a pattern, and no pattern recognizes `host hunter2`. Now only a command's program is published, and the patterns serve only quoted output.
The cost: a start error no longer shows the arguments, and a reader of a certificate does not see flags that select an engine's mode. The build digest still covers the manifest.
Redacting every argument in quoted output too was rejected, since file and class names are arguments, and a stack trace without them explains nothing.

**`verify` exited 0 for any signer.** It printed a warning, which a script does not read. It now exits 1 without `--public-key` or `--allow-unauthenticated`. Exit 64 before any check was the
alternative, but the fingerprint and the state of the files are what a user needs next.
