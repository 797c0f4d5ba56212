# 1425: Stalled handshakes lose their time, and addresses take turns

Cases: `security.strangers_delay_tls_connections`, `security.replayed_hellos_delay_tls_connections`. This fixes [1545](1545-strangers-delay-tls-connections.md).

**How it showed.** A new TLS connection waited 10 s beside 3,000 sockets that were silent or had sent only a hello, and 20 s beside 6,000.

**Cause.** Each handshake kept its place for 10 s, so that a crowd gets in ([1223](1223-a-crowd-evicted-its-own-handshakes.md)). All others waited in the kernel's backlog, in the order of their arrival.

**Fix.** A crowd's handshakes succeed, and a stranger's do not. If fewer than one in 64 succeeds within a second while others wait, they are all evicted like any idle connection.
Waiting sockets are now accepted into a queue for each address, and the queues are served in rotation. An address with under a 64th of the idle connections may overdraw their limit by a quarter. A socket that was silent for a second in its queue is closed.

Clients who share one address with a stranger, as behind a proxy, still queue behind those of his sockets that have sent something. These leave at 2,048 a second with 256 MiB, or more slowly if he completes some handshakes. Nothing tells them apart before their handshakes.

**Tests.** `strangers_delay_tls_connections` and `one_source_does_not_hold_up_another`, in `gateway/src/listener.rs`.

**Cost.** Idle connections can take a quarter more memory. Waiting sockets count towards `--max-connections`, and when only a 64th of that is left, the last of the longest queue is closed.
