# CLIENT-3: no 500 for a status that JSON cannot encode

**Found by** an independent test of the teams' tools.

**Symptom.** A `BigInt` in a status ended the Node.js host. A `set` in Python, or a `NoClassDefFoundError` in Java, closed the connection without a response.

**Cause.** The encoding was outside the handler's `try`, and Java caught only `Exception`.

**Fix.** Each is inside it.

**Test.** One in each SDK's tests.
