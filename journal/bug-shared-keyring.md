# Builds shared the agent's kernel keyring (D44)

**Found by** reading an earlier manual, and then shown by a developer on a lab with two teams.

**How it showed.** One team's service stored a key in its session keyring, and another team's build read it. It also read a key of the session that had started the agent.

**Cause.** No namespace covers the session keyring, and a process possesses the inherited one whatever its user id. systemd gives each service such a keyring.

**Fix.** Before its first sandbox, the agent installs a seccomp filter on itself, by which `add_key`, `request_key` and `keyctl` fail with `ENOSYS`. Both reads then failed.

Rejected by reasoning: `setpriv --seccomp-filter` is missing from Debian 12. `keyctl session` is one more package. A filter or a new keyring for only the launching thread would spread to
whichever JVM threads that thread happens to create.

Other system calls are not filtered, so the sandbox is as strong as the kernel. No attack on the kernel was tried. The filter was run only on x86-64.

**Test.** `SandboxTest.shouldOfferNoKernelKeyring`. **Cost:** the agent has `no_new_privs`, and a build cannot use keyrings.
