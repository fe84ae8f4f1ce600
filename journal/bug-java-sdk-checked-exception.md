# The Java SDK closed the connection on a checked exception

**Found by** the independent tests of 0.4.0, as a lead.

**How it showed.** A host that threw an undeclared `IOException`, as Kotlin does, gave no response instead of 500.

**Cause.** `HostServer` caught only `RuntimeException`.

**Fix.** It catches `Exception`.

**Test.** `HostServerTest.shouldAnswerUndeclaredCheckedExceptionWith500`.

**Cost.** None. An `Error` still closes the connection.
