# 1545: Strangers delay new TLS connections

Case: `security.strangers_delay_tls_connections`, which [1425](1425-stalled-handshakes-lose-their-time.md) has since fixed.

**How it showed.** Beside 7,000 silent sockets, a new connection to a gateway of 256 MiB waited 18 s with TLS, and 2 s without.

**Cause.** Since [1223](1223-a-crowd-evicted-its-own-handshakes.md), a connection can't be evicted during the 10 s that its handshake may take.

**Not fixed, and no fix was tried.** Granting that time only after a client's hello would stop silent sockets, but not one that replays a hello. Evicting first from the address with the most waiting connections would stop both,
but a crowd behind one proxy must then still get in.
