# An address for each host and member

## Problem

A cluster's members advertise their addresses: Sentinel names the primary by the source address of its replicas' connections and
by its own `getsockname`, and Kafka, MongoDB and Restate name their peers. With one network and a proxy port for each link, an
advertised address either leads around the proxy or nowhere. So each node needs one address that is the same for all who dial it,
every connection to it must reach the proxy, and the proxy must know both ends. That has to work without root, for 1,000 hosts, and between machines.

## Options

Each node gets a network namespace with only a loopback interface. All of 127.0.0.0/8 is local there, so no packet can leave, and the
question is only how the proxy receives a connection to another node's address. A socket stays in the namespace in which it was
created (`sandbox.md`), so the proxy accepts in the source's namespace and dials in the target's, from the source's address.

A prototype in Python made 1,000 namespaces on two cores of a busy machine with Linux 7.3. There were three runs as root, and one without.

| Option | 1,000 namespaces, root | Unprivileged | Kernel memory each | Round trip | Listeners each | A server at 0.0.0.0 |
|---|---|---|---|---|---|---|
| A listener for each member and port | 0.75–0.82 s | 0.93 s | 160–222 KiB | 11.4–12.5 µs | 9, for 3 members of 3 ports | `EADDRINUSE` |
| nftables `redirect` | 0.86–0.96 s | 0.95 s | 146–185 KiB | 14.5–15.4 µs | 1 | Works |
| nftables `tproxy` | 0.87–0.99 s | 1.03 s | 137–163 KiB | 12.5–13.3 µs | 1 | Works |

- **Listeners** need no kernel module. But a member that listens at 0.0.0.0, as most servers do by default, collides with the listeners for its peers' same port.
  A server that pushes would need a listener for each host, and undeclared ports could not work.
- **`redirect`** needs connection tracking, which cost a fifth on each round trip and has a table that can fill. The destination needs `SO_ORIGINAL_DST`.
- **`tproxy`**, which was chosen, keeps no state, and the accepted socket's local address is the one that was dialed. The rule is
  five netlink messages, so the product needs no `nft` program.

Rejected by reasoning:

| Option | Why not |
|---|---|
| A veth pair to a hub namespace | Hosts listen at 127.0.0.1, so the proxy needs sockets in their namespaces anyway. The neighbour table's limit is shared by all namespaces |
| BPF `sk_lookup` | Needs root |
| One address, 127.0.0.1, and other ports for each member | No fixed ports, and no source address for a server that calls back |

## Details

| Question | Choice | Why |
|---|---|---|
| A client's own address | The alias `lo:1` with the prefix /16 | Its route is more specific than that of 127.0.0.0/8, so it becomes the source. Sentinel announces it |
| Agreement between agents | `Topology` is a pure function of the manifest | A tunnel names only two addresses and a port |
| A service without `replicas` | The same port at 127.0.0.1 in every namespace, dialed from 127.0.0.1 | `pg_hba.conf` and Redis's protected mode accept only that client, and its advertised address works too |
| A claim link | A second address for each member | It costs no listener |
| A connection to a host | It passes through the links of both ends | The two have different event loops. The first dials an address that no node has, in the target's namespace, which hands over source and port |
| Who creates namespaces | One broker JVM for each sandbox, and one for all unconfined runs | Its one thread moves between them. A JVM for each namespace would cost tens of MiB |
| Capabilities without root | The broker has a user namespace below the sandbox's | `nsenter --keep-caps` needs util-linux 2.39, and Debian 12 has 2.38. An engine's process then owns that namespace as it would own one that it made, and can reach nothing outside its run |
| Spare sockets | Batches of 4 for a host and 32 for a member, fetched in the background | The sandbox's 128 for each of 1,000 namespaces would exceed the limit of descriptors |

## Wrong guesses

- **A subclass of Vert.x's `SocketAddress` could carry the namespace to the transport.** The HTTP client resolves each address into a new object, so
  every health check went to the wrong namespace. Only the IP address survives, so each host's client dials an alias that the transport translates.
- **`tproxy` would let any server listen at 0.0.0.0.** The prototype bound its server before any connection. An accepted socket holds the dialed port, so a
  restarted Redis replica failed with `EADDRINUSE`, from its own earlier connection to the primary. The proxy's sockets now set `SO_REUSEADDR`. A server that binds 0.0.0.0 must too, as
  those of Go, Java, Node and Rust do by default.
- **Two agents test the tunnels.** `quick` has one group of hosts, so its second agent runs only cells. The test now uses races of four, which make two groups.
- **The judge needed no change.** It took the exit of a manifest's only service for a time in which no claim can be granted, which is false for one member of three.

## Measured in the product

All figures are from two cores of a machine with a load average of 35 to 170. `NodeNamespaceBenchmark` made 1,000 namespaces in 1.40, 1.28 and 1.46 s,
and five sockets in each in 0.67, 0.45 and 0.49 s.

Each row is one run with 8 hosts, and each passed. "Sidecar" is an idle service with `replicas: 1`, which moves an existing manifest into namespaces.

| Engine | How | Harness time |
|---|---|---|
| The Python example, without namespaces | 500 effects, two agents | 40.6 s |
| The same with a sidecar | The same | 44.9 s |
| `peer-forwarding` with a sidecar | 500 effects, two agents | 47.9 s |
| BullMQ with a sidecar | 500 effects | 59.0 s |
| `init`'s PostgreSQL host with a sidecar | 500 effects, two agents, unprivileged | 64.0 s |
| The same | 500 effects, and five clock faults in cells | 87.0 s |
| `mesh`, whose members call the hosts back | 4,000 effects, 31 experiments | 110.5 s |
| `init --replicated`: three Redis and three Sentinels | `quick` | 91.8 s |
| The same | 500 effects, in the sandbox of an unprivileged lab | 66.8 s |

The first two rows are a single pair, so they do not establish a cost. In the last, 456 waits of `WAIT` were recorded as delays, and 18% of the
concurrent synthetic duplicates would have blocked rather than failed. The cause of those waits was not found. No run had more than 8 hosts, or a second machine.

## The default for every manifest

At first only a manifest with `replicas` or `ports` had namespaces, and all others kept the detection of bypasses: socket tables, sampled
Unix sockets, and pauses of the services. It missed short connections, and its pauses could outlast a lease. It is deleted, with the sandbox's own network and `SocketBroker`.
The shared-network links of `LinkProxy` stay, because the fallback needs them.

A socket file crosses network namespaces, so each node also has a mount namespace.

| Option | Result |
|---|---|
| Only a private `/tmp`, `/dev/shm` and `/run` | Leaves the build directory and the home directory, where a relative socket path lands |
| An overlay on each shared directory | Keeps programs that write beside their code working, but fails on a root file system that is itself an overlay, and with locked submounts. Rejected by reasoning |
| `unshare` and `mount` in each process's command | `mount` of util-linux 2.38 cannot make a tree read-only, and each start would pay for a dozen programs |
| **The broker makes the whole tree read-only with `mount_setattr`, and binds the node's own directories** | Chosen. The contract already forbade state outside the data directory |

- A private `/tmp` would hide a build in `/tmp`, and the jars beside it. So the subdirectories of `/tmp` that contain the build, the harness, the JDK, the home directory or an entry of `PATH` are bound back, read-only.
- Without root, the broker's user namespace was a child of the sandbox's, and so could not enter the sandbox's mounts to copy them. It is now the parent. The engine thereby lost its capabilities over the nodes' namespaces.
- The mount namespace is created at a node's first start, when its image is mounted and its directories are known.
- A node's spare sockets begin at 2 and double only when they have run out, since every cell now has namespaces and 32 for each member would cost 8,000 descriptors at 256 cells.
- **Wrong guess:** that the broker's jar can be found through its class's code source. With the AOT cache that was null, and the first run with the reference engine ended `runner_blocked`.

**The fallback** is decided once, by the command that starts a local run, and is part of the run description. An agent never falls back by itself: two agents
that disagreed would not understand each other's tunnels, and a passing failure, such as a lack of descriptors, would silently weaken a run.

**Cost.** On four cores that another run also used, `NodeNamespaceBenchmark` made 1,000 network namespaces in 0.97 to 1.17 s, and their mount namespaces in 2.7 to 3.6 s, in three runs.
As an unprivileged user on two cores, `quick` passed the reference engine in 78.7 s of harness time. No run with 200 or 1,000 hosts has been compared with the shared network.

**What the private files broke.** Three system tests and the audit's engine signalled through shared files, and one test posted to a host's gateway from outside. Two were found only by running:
`HungServiceTest` passed its broken engine, because the defect's trigger never arrived, and the training run of the Java adapters' class archives wrote nothing, which the build only prints as a notice.
