# 1084: A gateway knows the epochs of a pool that lags far behind

**How it showed.** A gateway that started while a pool lagged by 2,300 epochs gave no snapshot of that pool's views, though an older gateway did (`new_gateway_misses_lagging_pool`). That is four minutes under load, and `max_lag` allows an hour.

**Cause.** A gateway shows an epoch only if it knows its time and catalog. The leader told a new gateway of the last 2,000 epochs, and a running one forgot all but the last 16,384.

**Fix.** The leader also tells of the older epochs that some pool's checkpoint lacks. A gateway forgets an epoch only when every pool is 16,384 past it.

**Tests.** `new_gateway_misses_lagging_pool` in `coordinator/src/log/ledger.rs`, and `epochs_are_kept_until_every_pool_has_computed_them` in `uplink/src/cluster.rs`.

**Cost.** While a pool lags by an hour, each gateway holds a few more megabytes, and is sent them when it connects.
