//! Sinks: the other systems to which gateways send the changes of materialized views.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_protocol::backlog::{BacklogId, ForkedBacklog};
use freshet_protocol::{CatalogVersion, Name, TeamId, ViewId, ViewSet};
use serde::{Deserialize, Serialize};

use crate::{Column, Nettings, PostgresDatabase, Relation, SchemaRegistry, Type};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sinks {
    pub by_name: BTreeMap<String, Sink>,
    /// The id of the cluster that may run them. A restored cluster has another.
    pub cluster: u64,
    /// The version in which it took them on. A request that was staged before that is another cluster's.
    pub adopted: CatalogVersion,
}

impl crate::Catalog {
    /// As [`freshet_protocol::gateway::TeamRules::for_events`].
    pub fn needed_for_events(&self, team: &TeamId) -> ViewSet {
        self.numbers_behind(self.sinks.of_events_in(team))
    }

    /// As [`freshet_protocol::gateway::TeamRules::outlasting`].
    pub fn outlasting_views(&self, team: &TeamId) -> ViewSet {
        self.numbers_behind(self.sinks.of_events_in(team).filter(|view| self.is_shared_with_other_pool(*view, team)))
    }

    /// Whether both this team and another pool compute the view.
    pub fn is_shared_with_other_pool(&self, view: ViewId, team: &TeamId) -> bool {
        let replicas = self.replicas(view);
        replicas.iter().any(|it| it.team == *team) && replicas.iter().any(|it| it.team.pool() != team.pool())
    }

    fn numbers_behind(&self, views: impl Iterator<Item = ViewId>) -> ViewSet {
        let number = |relation| match relation {
            Relation::View(view) => view,
            Relation::Table(table) => ViewId(table.0),
        };
        self.relations_behind(views.map(Relation::View)).into_iter().map(number).collect()
    }

    /// Makes the sinks this cluster's, and halts them if they were another's. Tells whether it has halted any.
    pub fn adopt_sinks(&mut self, cluster: u64) -> bool {
        if std::mem::replace(&mut self.sinks.cluster, cluster) == cluster {
            return false;
        }
        self.sinks.adopted = self.version;
        self.sinks.by_name.values_mut().for_each(|sink| sink.run = Err(SinkHalt::Restored));
        !self.sinks.by_name.is_empty()
    }
}

impl Sinks {
    /// The columns of `SHOW SINKS`.
    pub fn shown_columns() -> Vec<Column> {
        let texts = ["name", "views", "destination", "state"].map(|name| (name, Type::Text));
        let numbers = ["sent_epoch", "backlog_bytes", "lag_ms"].map(|name| (name, Type::Int8));
        let columns = texts.into_iter().chain(numbers).chain([("problem", Type::Text)]);
        columns.map(|(name, ty)| Column { name: name.to_owned(), ty }).collect()
    }

    /// Halts the runs that a request has just begun, if it was staged in the cluster that this one was restored from.
    pub fn halt_foreign_runs(&mut self, before: &Sinks, request: CatalogVersion) {
        for sink in self.by_name.values_mut().filter(|_| request < self.adopted) {
            if sink.run.is_ok_and(|run| before.of_run(run).is_none()) {
                sink.run = Err(SinkHalt::Restored);
            }
        }
    }

    pub fn of_run(&self, run: SinkRun) -> Option<&Sink> {
        self.by_name.values().find(|sink| sink.run == Ok(run))
    }

    /// The sinks that begin without a snapshot in this version. Each must find its views running, since whatever rows
    /// they have when they are first computed count as old.
    pub fn beginning_without_snapshot(&self, version: CatalogVersion) -> impl Iterator<Item = &Sink> {
        let begins = move |run: SinkRun| (run.version, run.start) == (version, SinkStart::Now);
        self.by_name.values().filter(move |sink| sink.run.is_ok_and(begins))
    }

    /// Each view that a sink follows now, with the sink's run. Its backlog must stay with the workers that compute it.
    pub fn followed(&self) -> impl Iterator<Item = (&SinkRun, &SinkView)> {
        let running = self.by_name.values().filter_map(|sink| Some((sink.run.as_ref().ok()?, &sink.views)));
        running.flat_map(|(run, views)| views.iter().map(move |view| (run, view)))
    }

    /// The views that sinks of events follow, and whose backlogs this team keeps.
    pub fn of_events_in(&self, team: &TeamId) -> impl Iterator<Item = ViewId> {
        let of_events = self.by_name.values().filter(|sink| sink.run.is_ok() && !sink.settings.is_keyed());
        of_events.flat_map(move |sink| {
            let is_here = move |it: &&SinkView| TeamId::first(&sink.pool) == *team || it.forks.contains_key(team);
            sink.views.iter().filter(is_here).map(|followed| followed.view)
        })
    }

    /// Whether this is the first team of a running sink's pool.
    pub fn are_kept_by_first_team(&self, team: &TeamId) -> bool {
        self.by_name.values().any(|sink| sink.run.is_ok() && TeamId::first(&sink.pool) == *team)
    }

    /// The forks that keep backlogs, once for each.
    pub fn forks(&self) -> impl Iterator<Item = &TeamId> {
        self.followed().flat_map(|(_, view)| view.forks.keys())
    }

    /// Lets these forks drop their copies of backlogs, and tells whether any still had one.
    pub fn release_forks(&mut self, spent: &[(BacklogId, TeamId)]) -> bool {
        let before = self.forks().count();
        for view in self.by_name.values_mut().flat_map(|sink| &mut sink.views) {
            view.forks.retain(|fork, copy| copy.has_view || !spent.contains(&(view.backlog, fork.clone())));
        }
        self.forks().count() < before
    }

    /// Leaves only the views whose backlogs a team keeps.
    pub(crate) fn keep_those_of(&mut self, team: &TeamId) {
        self.by_name.retain(|_, sink| {
            sink.views.retain(|view| TeamId::first(&sink.pool) == *team || view.forks.contains_key(team));
            !sink.views.is_empty()
        });
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sink {
    pub views: Vec<SinkView>,
    /// The pool whose first team keeps the backlogs. That team computes all of the views.
    pub pool: Name,
    /// As they were written. `settings` follows from them.
    pub options: BTreeMap<String, String>,
    pub settings: SinkSettings,
    /// A paused sink sends nothing, and its backlogs grow.
    pub is_paused: bool,
    /// A halted sink has no backlogs.
    pub run: Result<SinkRun, SinkHalt>,
    pub nettings: Nettings,
}

/// One of the materialized views that a sink sends.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SinkView {
    /// The sink follows this name, as a subscriber does.
    pub name: String,
    /// That name without its schema.
    pub own_name: String,
    /// The view that the name means now. All that it ever means have the same columns and key.
    pub view: ViewId,
    pub columns: Vec<Column>,
    pub key: Option<Vec<usize>>,
    /// Each run has a new one.
    pub backlog: BacklogId,
    /// The forks that keep a copy of that.
    pub forks: BTreeMap<TeamId, ForkedBacklog>,
}

impl SinkView {
    /// The name as PostgreSQL keeps it, which is at most 63 bytes of it.
    pub fn table_name(&self) -> &str {
        crate::cut_name(&self.own_name)
    }
}

/// An unbroken sequence of changes. A sink begins one when it is created, and when it is resumed without its backlogs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SinkRun {
    /// No other run of any of the cluster's sinks has it, and later runs have greater ones.
    pub number: u32,
    /// It begins with the first epoch of this version.
    pub version: CatalogVersion,
    pub start: SinkStart,
}

/// What a run does about the rows that its views have when it begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SinkStart {
    /// It sends only later changes.
    Now,
    Snapshot,
    /// It sends a snapshot, and deletes all other rows from the destination.
    Rewrite,
}

/// Why a sink can't go on from where it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SinkHalt {
    Restored,
    MaxBacklog,
    BacklogLost,
}

impl SinkHalt {
    pub fn reason(self) -> &'static str {
        match self {
            Self::Restored => "the cluster was restored from a backup",
            Self::MaxBacklog => "its oldest unsent change was older than max_backlog",
            Self::BacklogLost => "its pool has begun again without its state",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SinkSettings {
    pub destination: SinkDestination,
    /// Whether a row is sent only when its key enters the view.
    pub only_inserts: bool,
    pub max_backlog: Duration,
    /// The least time between two commits, while the sink keeps up.
    pub commit_interval: Duration,
}

impl SinkSettings {
    /// Whether the destination is sent only the net change of several epochs.
    pub fn merges_epochs(&self) -> bool {
        matches!(self.destination, SinkDestination::Postgres(_)) && self.is_keyed()
    }

    /// Whether the destination holds one row for each key, as opposed to a list of events.
    pub fn is_keyed(&self) -> bool {
        match &self.destination {
            SinkDestination::Postgres(_) => !self.only_inserts,
            SinkDestination::Kafka(kafka) => kafka.envelope == SinkEnvelope::Upsert,
            SinkDestination::Webhook(_) | SinkDestination::Parquet(_) => false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SinkDestination {
    Webhook(WebhookSink),
    Postgres(PostgresSink),
    Kafka(KafkaSink),
    Parquet(ParquetSink),
}

impl SinkDestination {
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Webhook(_) => "webhook",
            Self::Postgres(_) => "postgres",
            Self::Kafka(_) => "kafka",
            Self::Parquet(_) => "parquet",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WebhookSink {
    pub url: String,
    /// The name of the gateways' secret with which requests are signed.
    pub signing_secret: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PostgresSink {
    pub database: PostgresDatabase,
    /// Each view goes to the table of its name in this schema.
    pub schema: String,
}

/// The fields are as in [`crate::KafkaSource`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KafkaSink {
    pub topic: String,
    pub settings: BTreeMap<String, String>,
    pub secrets: BTreeMap<String, String>,
    pub registry: Option<SchemaRegistry>,
    pub envelope: SinkEnvelope,
}

impl KafkaSink {
    /// A sink's position is in the topic whose name is this, followed by its own topic's.
    pub const RECEIPTS_PREFIX: &str = "freshet_sinks.";
    /// Kafka allows 249 characters.
    pub const TOPIC_LENGTH_MAX: usize = 249 - Self::RECEIPTS_PREFIX.len();
}

/// What the value of a Kafka record is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SinkEnvelope {
    /// The key's new row, or null.
    Upsert,
    /// The rows before and after the change.
    Debezium,
    /// A row that has come or gone.
    None,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ParquetSink {
    /// Without one, `prefix` is a directory that all gateways share.
    pub bucket: Option<String>,
    pub prefix: String,
}
