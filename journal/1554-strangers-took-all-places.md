# 1554: Strangers took all places below the limit on idle connections

Case: `security.strangers_take_all_places`.

**How it showed.** A gateway had `--max-connections 1000`. Beside 5,000 sockets that had each sent one byte, a new TLS connection from another address waited over 30 s.

**Cause.** Idle connections were evicted, and [addresses took turns](1425-stalled-handshakes-lose-their-time.md), only at the limit that `--memory` sets for them. If the places for all connections ran out first, new ones waited in the kernel's backlog.

**Fix.** While less than a 64th of the places are free, the limit on idle connections is a 64th of the places too.

**Test.** `strangers_take_all_places`, in `gateway/src/listener.rs`.

**Cost.** A gateway that is nearly at its limit closes the connections that have been idle for a second, also those of honest clients between two requests.
