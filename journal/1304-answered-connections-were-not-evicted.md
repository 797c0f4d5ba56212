# 1304: Connections that had been answered were not evicted

**How it showed.** In one of three runs beside other load, `idle_connections_fill_memory` waited in vain for 70 evictions.

**Cause.** A gateway evicted idle connections only when another one arrived, and does not count those that it is answering. Once answered, those were idle beyond the limit until the next arrival, or for 75 s.

**Fix.** The listener also makes room after each second in which nobody arrives.

**Test.** `answered_connections_are_evicted_though_none_arrives`, in `gateway/src/listener.rs`. The test that failed is unchanged.

**Cost.** One timer for each listener.
