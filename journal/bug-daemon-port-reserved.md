# A run could take the port of a daemon that was restarting

**Found by** a review of the code, after a lab did not become healthy on a shared machine.

**Cause.** A run reserves any free port from 10000 outside the ephemeral range. It also took those that the machine sets aside in `ip_local_reserved_ports`.

**Fix.** `PortReservation` skips them. The ports of `lab up` and of the manual are below 10000, and were never affected. Nothing else shows that a port belongs to a process that is not running.

**Test.** `PortReservationTest.shouldSkipThePortsThatTheMachineReserves`.
