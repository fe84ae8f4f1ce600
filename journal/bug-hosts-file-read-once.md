# A replaced machine with another IP address never rejoined

**Found by** an independent test of the operator's tools.

**How it showed.** A witness was replaced under its old name, with a new address in `/etc/hosts`. Its peers and the coordinator kept calling the old address.

**Cause.** Vert.x reads that file once by default, and its HTTP client keeps a name's address for as long as it calls that name.

**Fix.** It reads the file again at a lookup, at most once a second, and a name is looked up again after each failed call. The first change alone did not fix the lab, nor did naming the request's server without resolving it.

**Test.** `HostsFileTest`.
