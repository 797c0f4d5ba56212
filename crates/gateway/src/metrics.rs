//! The status, in Prometheus's text format.
//!
//! Every gateway reports the whole cluster, so nothing else needs scraping; `freshet_gateway_*` is its own. All but
//! the lag's histogram is read from the status at each scrape, and costs nothing between two.

use std::time::Duration;

use freshet_plan::Catalog;
use freshet_protocol::status::{ClusterState, TeamStatus, Timings, TwinStatus, Usage, WorkerState, WorkerStatus};
use prometheus::core::Collector;
use prometheus::{CounterVec, GaugeVec, Histogram, HistogramOpts, Opts, Registry, TextEncoder};

use crate::{Gateway, Status};

/// A stall is over long before the next scrape, so the lag is sampled this often: out of step with the epochs.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(97);
const LAG_BUCKETS_SECONDS: [f64; 11] = [0.1, 0.2, 0.3, 0.5, 0.75, 1.0, 1.5, 2.0, 5.0, 10.0, 30.0];

pub(crate) struct Lags(Histogram);

impl Default for Lags {
    fn default() -> Lags {
        let help = "Age of the newest results on this gateway, sampled about ten times a second.";
        let options = HistogramOpts::new("freshet_gateway_lag_seconds", help).buckets(LAG_BUCKETS_SECONDS.into());
        Lags(Histogram::with_opts(options).expect("the buckets ascend"))
    }
}

impl Gateway {
    pub(crate) async fn sample_lag(self) {
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            self.lags.0.observe(self.uplink.lag(&self.delivery.visible()).as_secs_f64());
        }
    }

    /// Without a catalog, views go unreported.
    pub(crate) fn metrics(&self, catalog: Option<&Catalog>) -> String {
        let (status, page) = (self.status(), Page::default());
        page.add(self.lags.0.clone());
        page.cluster(&status);
        page.workers(&status.cluster.workers);
        page.pools(&status.pools);
        page.teams(&status.cluster.teams);
        page.forks(&status.forks);
        page.processes(&status);
        page.sinks(&status.sinks);
        catalog.inspect(|catalog| page.views(&status, catalog));
        catalog.filter(|_| !status.cluster.coordinator.is_empty()).inspect(|it| page.diversions(&status, it));
        TextEncoder::new().encode_to_string(&page.0.gather()).expect("empty families are not gathered")
    }
}

#[derive(Default)]
struct Page(Registry);

impl Page {
    fn cluster(&self, status: &Status) {
        use ClusterState::*;
        let cluster = &status.cluster;
        let states = [Starting, Healthy, Rebalancing, Recovering, Overloaded, Unavailable, Degraded];
        let states = states.map(|state| ([word(state)], f64::from(state == cluster.state)));
        self.family("cluster_state", "1 for the state that the cluster is in.", ["state"], states);

        let epochs = [
            ("sealed", cluster.sealed_epoch.0),
            ("computed", cluster.computed_epoch.0),
            ("visible", status.visible_epoch.0),
            ("checkpoint", cluster.checkpoint_epoch.0),
        ];
        let epochs = epochs.map(|(stage, epoch)| ([stage], epoch as f64));
        self.family("epoch", "The newest epoch at each stage.", ["stage"], epochs);

        let Timings { admission_ms, log_ms, compute_ms, checkpoint_ms } = cluster.timings;
        let stages =
            [("admission", admission_ms), ("log", log_ms), ("compute", compute_ms), ("checkpoint", checkpoint_ms)];
        let stages = stages.map(|(stage, ms)| ([stage], seconds(ms.into())));
        self.family("stage_seconds", "The longest time that each stage took lately.", ["stage"], stages);

        // Zeros from a gateway that has heard nothing yet would look like a reset, and the true counts like a flood.
        if !cluster.coordinator.is_empty() {
            self.one("ingested_rows_total", "Rows sealed since the cluster was made.", cluster.ingested_rows as f64);
            self.one("late_rows_total", "Rows diverted for being behind a watermark.", cluster.late_rows as f64);
        }
        let lags = status.sources.iter().map(|source| ([&source.table], seconds(source.source_lag_ms)));
        self.family("source_lag_seconds", "Time since the table's source was last read to its end.", ["table"], lags);
        self.one("backlog_rows", "Rows acknowledged but not yet computed.", cluster.backlog_rows as f64);
        let needed = status.pools.iter().map(|pool| ([pool.name.as_str()], f64::from(pool.workers_needed)));
        self.family("workers_needed", "How many workers the pool's load needs, to be 60% busy.", ["pool"], needed);
        let interval = seconds(cluster.epoch_interval_ms.into());
        self.one("epoch_interval_seconds", "The time between two epochs that is aimed for now.", interval);
        self.one("problems", "Problems that the status names.", cluster.problems.len() as f64);
        let progress = cluster.build.as_ref().map_or(1.0, |build| build.progress.into());
        self.one("build_progress_ratio", "How far new views are built. 1 if none is being built.", progress);

        self.one("gateway_subscribers", "Open subscriptions.", status.subscribers as f64);
        self.one("gateway_watched_views", "Views that this gateway follows.", status.watched_views as f64);
        self.one("gateway_live_queries", "Different live queries that this gateway keeps.", status.live_queries as f64);
        self.one("gateway_ingest_buffer_bytes", "Batches that await a verdict.", status.ingest_buffer_bytes as f64);
    }

    fn workers(&self, workers: &[WorkerStatus]) {
        use WorkerState::*;
        let count = |state| workers.iter().filter(|worker| worker.state == state).count() as f64;
        let counts = [Joining, Active, Slow, Draining, Down].map(|state| ([word(state)], count(state)));
        self.family("workers", "Workers in each state.", ["state"], counts);

        let each = |name, help, value: fn(&WorkerStatus) -> f64| {
            self.family(name, help, ["worker"], workers.iter().map(|worker| ([&*worker.name], value(worker))));
        };
        each("worker_vnodes", "Vnodes that the worker owns.", |worker| worker.vnodes.into());
        each("worker_busy_ratio", "The share of its time that it lately computed.", |worker| worker.busy.into());
        each("worker_state_bytes", "The size of its state, wherever that is.", |worker| worker.state_bytes as f64);
        each("worker_resident_bytes", "The part of its state that is in memory.", |it| it.resident_bytes as f64);
        each("worker_copy_bytes", "The memory of its copies of others' state.", |worker| worker.copy_bytes as f64);
        each("worker_disk_bytes", "What it keeps on its local disk.", |worker| worker.disk_bytes as f64);
        each("worker_stored_bytes", "What its last checkpoint takes in the store.", |it| it.stored_bytes as f64);
    }

    fn teams(&self, teams: &[TeamStatus]) {
        let each = |name, help, value: fn(&TeamStatus) -> f64| {
            let values = teams.iter().map(|team| ([team.name.pool(), team.name.as_str()], value(team)));
            self.family(name, help, ["pool", "team"], values);
        };
        each("team_healthy", "1 if the team is healthy.", |team| (team.state == ClusterState::Healthy).into());
        each("team_lag_seconds", "Age of the team's newest results on this gateway.", |team| seconds(team.lag_ms));
        each("team_workers", "The team's members.", |team| team.workers.into());
        each("team_views", "The views that the team computes.", |team| team.views.into());
        each("team_load", "How many workers' worth of time the team spends computing.", |team| team.load.into());
        each("team_replicas", "2 if the team runs as twins, and otherwise 1.", |team| team.twins.len().max(1) as f64);

        let each = |name, help, value: fn(&TwinStatus) -> f64| {
            let twins = teams.iter().flat_map(|team| team.twins.iter().map(move |twin| (&team.name, twin)));
            let values = twins.map(|(team, twin)| ([team.pool(), team.as_str(), &twin.name], value(twin)));
            self.family(name, help, ["pool", "team", "twin"], values);
        };
        each("twin_healthy", "1 if the twin is healthy.", |twin| (twin.state == ClusterState::Healthy).into());
        each("twin_lag_seconds", "How long the oldest row has waited for the twin.", |twin| seconds(twin.lag_ms));
        each("twin_workers", "The twin's members.", |twin| twin.workers.into());
    }

    fn forks(&self, forks: &[crate::sql::forks::ForkStatus]) {
        let lags = forks.iter().flat_map(|fork| {
            fork.views.iter().map(|view| ([view.as_str(), fork.team.as_str(), fork.cause.name()], seconds(fork.lag_ms)))
        });
        let help = "Age of the newest results of a costly view, which falls behind alone.";
        self.family("forked_view_lag_seconds", help, ["view", "team", "cause"], lags);
    }

    fn pools(&self, pools: &[TeamStatus]) {
        let each = |name, help, value: fn(&TeamStatus) -> f64| {
            self.family(name, help, ["pool"], pools.iter().map(|pool| ([pool.name.as_str()], value(pool))));
        };
        each("pool_healthy", "1 if the pool is healthy.", |pool| (pool.state == ClusterState::Healthy).into());
        each("pool_lag_seconds", "Age of the pool's newest results on this gateway.", |pool| seconds(pool.lag_ms));
        each("pool_backlog_rows", "Rows acknowledged but not yet computed by the pool.", |pool| {
            pool.backlog_rows as f64
        });
    }

    fn sinks(&self, sinks: &[crate::sinks::SinkStatus]) {
        let states = sinks.iter().map(|sink| ([&*sink.name, sink.state], 1.0));
        self.family("sink_state", "1 for the state that the sink is in.", ["sink", "state"], states);
        let bytes = sinks.iter().map(|sink| ([&sink.name], sink.backlog_bytes as f64));
        self.family("sink_backlog_bytes", "The size of the changes that the sink has yet to send.", ["sink"], bytes);
        let lags = sinks.iter().map(|sink| ([&sink.name], seconds(sink.lag_ms)));
        self.family("sink_lag_seconds", "The age of the oldest change that the sink has yet to send.", ["sink"], lags);
    }

    fn processes(&self, status: &Status) {
        let cluster = &status.cluster;
        let workers = cluster.workers.iter().map(|worker| (["worker", &*worker.name], worker.usage));
        let mut nodes: Vec<_> = workers.chain([(["gateway", &*status.gateway], status.gateway_usage)]).collect();
        if !cluster.coordinator.is_empty() {
            nodes.push((["coordinator", &cluster.coordinator], cluster.coordinator_usage));
        }
        let each = |name, help, value: fn(&Usage) -> f64| {
            self.family(name, help, ["role", "node"], nodes.iter().map(|(labels, usage)| (*labels, value(usage))));
        };
        each("node_cpu_seconds_total", "Processor time.", |usage| seconds(usage.cpu_ms));
        each("node_memory_bytes", "Resident memory.", |usage| usage.memory_bytes as f64);
        each("node_store_reads_total", "Reads from the store.", |usage| usage.store_reads as f64);
        each("node_store_writes_total", "Writes to the store.", |usage| usage.store_writes as f64);
        each("node_store_written_bytes_total", "Bytes written to the store.", |usage| usage.store_bytes_written as f64);
    }

    fn diversions(&self, status: &Status, catalog: &Catalog) {
        let (mut late, mut rejected) = (Vec::new(), Vec::new());
        // Each series begins at 0, or a rule would miss its first increase.
        for (id, table) in &catalog.tables {
            let diversion = status.cluster.diversions.iter().find(|diversion| diversion.table == *id);
            let count = diversion.map_or(0.0, |diversion| diversion.count as f64);
            late.extend(table.watermark.map(|_| ([&*table.name], count)));
            rejected.extend(crate::late::rejecting_table(catalog, *id).map(|name| ([name], count)));
        }
        self.family("late_batches_total", "Batches with rows that were behind the watermark.", ["table"], late);
        self.family(
            "rejected_records_total",
            "Records of a source that went to its table of errors.",
            ["table"],
            rejected,
        );
    }

    fn views(&self, status: &Status, catalog: &Catalog) {
        let standing = catalog.views.values().filter(|view| view.materialized.is_some());
        self.one("materialized_views", "Standing queries.", standing.count() as f64);
        self.one("stopped_views", "Views and tables that the cluster has stopped.", status.stops.len() as f64);
        let failing = &status.cluster.failing_views;
        self.one("failing_views", "Views whose query fails on the present data.", failing.len() as f64);
        let errors = failing.iter().map(|view| ([&view.name, &view.error.code], 1.0));
        self.family("view_error", "One for each view that is in error.", ["view", "code"], errors);
        let [costs, misses] = [&status.cluster.view_costs, &status.cluster.view_misses].map(|views| {
            views.iter().filter_map(|(id, value)| Some(([&catalog.views.get(id)?.name], f64::from(*value))))
        });
        self.family(
            "view_cost_cores",
            "What the costliest views use on all workers, averaged over 10 s.",
            ["view"],
            costs,
        );
        self.family("view_misses_per_second", "Blocks read from disk for the views that read most.", ["view"], misses);
    }

    fn one(&self, name: &str, help: &str, value: f64) {
        self.family::<&str, 0>(name, help, [], [([], value)]);
    }

    /// As is the custom, a name that ends in `_total` is a counter's.
    fn family<L: AsRef<str> + std::fmt::Debug, const N: usize>(
        &self,
        name: &str,
        help: &str,
        labels: [&str; N],
        samples: impl IntoIterator<Item = ([L; N], f64)>,
    ) {
        let (options, samples) = (Opts::new(name, help).namespace("freshet"), samples.into_iter());
        if name.ends_with("_total") {
            let counters = CounterVec::new(options, &labels).expect("the names are valid");
            samples.for_each(|(labels, value)| counters.with_label_values(&labels).inc_by(value));
            self.add(counters);
        } else {
            let gauges = GaugeVec::new(options, &labels).expect("the names are valid");
            samples.for_each(|(labels, value)| gauges.with_label_values(&labels).set(value));
            self.add(gauges);
        }
    }

    fn add(&self, family: impl Collector + 'static) {
        self.0.register(Box::new(family)).expect("each family has a name of its own");
    }
}

/// A state, as the status spells it.
fn word(state: impl std::fmt::Debug) -> String {
    format!("{state:?}").to_lowercase()
}

fn seconds(ms: u64) -> f64 {
    ms as f64 / 1000.0
}
