# A node whose machine resolves its own name to 127.0.1.1 was unreachable

**Found by** the independent tests of 0.4.0, as a lead.

**How it showed.** With Debian's default `/etc/hosts`, each daemon logged that it listened on its name, and no other machine could connect.

**Cause.** A server bound to whatever its name resolved to locally.

**Fix.** If that is a loopback address and another node's is not, it listens on every interface. Such a config already requires TLS. `localhost`, a loopback literal and a lab on one machine's loopback are unchanged.
Always listening on every interface was rejected: it would expose a lab that names one on purpose.

**Test.** `LabConfigTest.shouldListenOnEveryInterfaceOnlyIfOwnNameIsLoopbackAndAPeerIsRemote`.

**Cost.** Such a node looks up other nodes' names when it starts.

**The API.** An independent test showed that the API of a lab on one machine still listened on loopback, since no node is remote. It now listens on every interface if its name resolves to 127.0.1.1.
A name requires TLS, and every call a token. An alias of 127.0.0.1 may be private on purpose, and is unchanged. The test is `LabConfigTest.shouldServeTheApiOfALabOnOneMachineOnEveryInterfaceOnlyAtItsOwnName`.
