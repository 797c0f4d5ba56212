# 1223: A crowd evicted its own TLS handshakes

**How it showed.** After [1101](1101-idle-connections.md), 12,000 subscribers connected at once over TLS to a gateway of 256 MiB on a busy machine. With retries, 285 had got in after 70 s.

**Cause.** A connection in its handshake counted as idle, and was closed after 1 s to let the next one in. In a crowd every handshake takes longer than that, so the work for each was lost.

**Fix.** With TLS, a new connection can't be evicted during the 10 s that its handshake may take. The others wait in the backlog. All 12,000 now get in at the first attempt, within 25 s, and the gateway takes 215 MiB.

**Test.** `crowd_evicts_handshakes`, in `gateway/src/listener.rs`.

**Cost.** While silent strangers fill the places of a gateway with TLS, it lets in a tenth as many new connections: about 200 a second with 256 MiB.
