# A start failure published environment values (L13)

**Found by** reading. A driver that cannot connect commonly prints its URL with the password. The last lines of the output became the cause of
`engine-not-started`, and so part of the bundle, the verdict and the report (IS7).

**Fix.** Before the lines are selected and cut, each value of the process's `environment`, and the gateway token, becomes `${NAME}`. A value of up to four characters
stays inside a longer word or number, so that `DEBUG=1` does not damage every number. At first any value stayed there, and a test of the fix published one with `-pPASSWORD`. A value that the engine encodes before it prints it is not recognized. The log file is unchanged.

**Test.** `RunDirectoryTest.shouldQuoteNoEnvironmentValueInAStartFailure`. `AgentServerTest` asserted that the value was in the message; it now expects the
name there, and still finds the value in the log.
