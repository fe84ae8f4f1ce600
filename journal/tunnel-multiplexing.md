# Multiplexed tunnels

## Problem

Issue 35, item 3, and B26. Each connection of an engine to another agent was a TCP connection with a mutual TLS handshake. 28,232 ephemeral ports, each in
`TIME_WAIT` for 60 s, allow 470 a second between two agents. A handshake also cost [an event loop](tunnel-handshakes.md) milliseconds, and each message was a TLS record and a system call of its own.

## What a message must cost

One proxy reads a message from one local socket and writes it to another. That took 10.7 to 11.6 µs of CPU (`LinkProxyBenchmark`). Through a tunnel, the two
agents together must make the same read and the same write. All else can be shared by the messages of one turn of an event loop: the trunk's read and write, the TLS record, and the handover between
the proxy's thread and that of Vert.x. Encrypting and copying 73 bytes is far below 1 µs. So the floor under load is the cost of a local link, about 11 µs.

## Options

| Option | Result |
|---|---|
| A pool of idle tunnels | Not built. It saves ports and handshakes, but no cost of a message, and needs a protocol for reuse after a reset |
| HTTP/2 streams, from Netty or Vert.x | Not built. `RST_STREAM` is not flow-controlled, so it overtakes data that waits for the window, and a fatal error before a reset would be lost. Exact resets would need a frame of our own inside the stream. Vert.x would also hand over each message of each stream between threads |
| Frames of our own on the existing authenticated socket | Chosen: 7 types of frame, and a credit of 256 KiB for each tunnel |

- **The sender has no queue.** A write always goes out, and the pipe stops reading when the credit is used up. So a reset cannot overtake data.
- **A trunk is never paused.** The old frames that announced a pause are gone, and with them the gap that a delay during a pause had no record.
- **One trunk for each event loop,** so a trunk and all its connections have one owner, and need no lock.

## Measured

`TunnelBenchmark`: both agents in one JVM on 4 cores of a machine with a load average of about 45, mutual TLS, 200 hosts with one 64-byte request in flight each.
Old and new ran alternately, and each figure is the third repetition in its JVM.

| | Messages a second | CPU for a message | CPU for a connection | An idle round trip |
|---|---|---|---|---|
| Old | 46,465; 80,993; 67,059 | 34.6; 20.7; 24.8 µs | 2.94; 1.85; 2.32 ms | 150; 104; 148 µs |
| New | 134,392; 148,455; 129,896 | 11.5; 10.5; 11.1 µs | 0.47; 0.32; 0.45 ms | 150; 118; 150 µs |

A message now costs what it does on a local link. A round trip without load gains nothing, and was 14% slower in one pair.

## Costs, and what was not measured

- A lost packet delays every tunnel of its trunk, and not only one. The trunk's pings record that.
- Bulk data of many tunnels can queue ahead of a small message, by up to their credits.
- One tunnel carries at most 256 KiB in a round trip, or 5 MB/s at 50 ms.
- All trunks of an agent still share one Vert.x event loop in each direction, for TLS.
- A target that is unknown on the other agent now resets the tunnel, as a stopped service always did. Before, it was refused.
- No run had two machines, packet loss or delay.

## Packets at a moderate rate

**Wrong guess.** The 11 µs above hold only at saturation, where many messages share a write. On [eight agents](lab-speed.md), the services' agent used a whole core during the idle races, and the
network's own daemons another. At a few thousand messages a second nearly each one has its own packet, TLS record and two handovers between sleeping threads.

`TunnelBenchmark#measureDistantAgent` sends 5,000 requests a second from 50 hosts, open loop, with mutual TLS, through a relay that adds 4 ms. It ran on 4 cores, with the event loops of an 8-core agent.
Each figure is a JVM's third repetition, and the first and third rows ran twice, alternately. CPU is that of both agents, and excludes what a virtual network spends on a packet.

| Trunks | Writes to a trunk | Packets for a round trip | CPU for a round trip | Mean latency |
|---|---|---|---|---|
| 4, as before | At once | 1.75; 1.56 | 165; 177 µs | 6.1; 6.9 ms |
| 2 | At once | 1.52 | 154 µs | 5.8 ms |
| 2, chosen | At most one in 1 ms | 0.68; 0.66 | 106; 125 µs | 7.3; 7.9 ms |
| 1 | At most one in 1 ms | 0.32 | 103 µs | 8.8 ms |

So spacing the writes saves 60% of the packets and a third of the CPU, and costs 1.1 ms. One trunk halves the packets again, but one event loop would bound a fast engine on 8 cores.
The wait applies only from a round trip of 2 ms, because on a fast network it would multiply the time for which a transaction holds its locks. A load that the pacing holds at its minimum is bound by latency, and may lose a little. No run on several machines has measured either effect.
