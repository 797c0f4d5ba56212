//! What all destinations have in common.

use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use freshet_gateway::{Error, Kind};
use freshet_plan::{Sink, SinkDestination, SinkRun, Sinks};
use freshet_protocol::{PublicEpoch, Timestamp};
use freshet_sources::Context;
use freshet_sql::Condition;
use serde::{Deserialize, Serialize};

use crate::events::{Chunk, Position};
use crate::lease::Progress;
use crate::{kafka, parquet, postgres, webhook};

/// How long a statement waits for a destination to be checked.
pub const CHECK_TIME_MAX: Duration = Duration::from_secs(20);
/// How often a sink that has nothing to send looks whether its destination has been replaced.
pub const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(3);

/// An open connection to a destination. After an error it is dropped, and another goes on from the [`Target::progress`].
/// Opening one brings that progress up to what the destination has.
pub trait Destination: Send {
    /// Asked before each span until it says no. After each yes, all of the span is shown to [`Self::preview`].
    fn needs_preview(&mut self) -> impl Future<Output = Result<bool>> + Send {
        async { Ok(false) }
    }

    fn preview(&mut self, _chunk: &Chunk) -> Result<()> {
        Ok(())
    }

    /// It may commit on the way, and then advances the progress.
    fn write(&mut self, chunk: &Chunk) -> impl Future<Output = Result<()>> + Send;

    /// Makes all that was written durable, together with this position.
    fn commit(&mut self, position: Position) -> impl Future<Output = Result<()>> + Send;
}

/// One run of one sink.
pub struct Target<'a> {
    pub context: &'a Context,
    pub name: &'a str,
    pub sink: &'a Sink,
    pub run: SinkRun,
    pub progress: &'a Mutex<Progress>,
}

/// What a destination stores with each commit. The receipts of sinks from format 3 lack the optional fields.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt<T = ()> {
    pub cluster: String,
    pub run: u32,
    pub commits: u64,
    pub position: Position,
    /// The position's epoch. Only this number is never used again, if the store is put back from an older copy.
    pub epoch: Option<PublicEpoch>,
    /// As [`Progress::began`]. It orders the runs of different clusters.
    pub began: Option<Timestamp>,
    /// What the sink knows its table or topic by.
    pub destination: Option<T>,
}

impl<T> Receipt<T> {
    /// A name for its run that no run of any cluster shares.
    pub fn writer(&self) -> String {
        format!("{}-{}", self.cluster, self.run)
    }
}

impl Target<'_> {
    fn cluster(&self) -> String {
        self.context.gateway.uplink.store().cluster_id().to_string()
    }

    /// As [`Receipt::writer`].
    pub fn writer(&self) -> String {
        self.receipt(Position::default(), ()).writer()
    }

    pub fn known(&self) -> Progress {
        *self.progress.lock().unwrap()
    }

    /// The receipt for the next commit.
    pub fn receipt<T>(&self, position: Position, destination: T) -> Receipt<T> {
        let (commits, destination) = (self.known().commits + 1, Some(destination));
        let (epoch, began) = (Some(self.context.gateway.uplink.public(position.epoch)), Some(self.known().began));
        Receipt { cluster: self.cluster(), run: self.run.number, commits, position, epoch, began, destination }
    }

    pub fn advance(&self, position: Position, commits: u64) {
        self.progress.lock().unwrap().advance(position, commits);
    }

    /// Whether it is from this cluster, and not from an epoch that the store has lost by going back to an older copy.
    fn is_of_this_log<T>(&self, receipt: &Receipt<T>) -> bool {
        let epoch = self.context.gateway.uplink.public(receipt.position.epoch);
        receipt.cluster == self.cluster() && receipt.epoch.is_none_or(|sent| sent == epoch)
    }

    /// The name of the other one of these sinks that has left the receipt.
    pub fn other_sink_of<'s, T>(&self, receipt: &Receipt<T>, sinks: &'s Sinks) -> Option<&'s str> {
        let (name, _) = sinks.by_name.iter().find(|(_, sink)| sink.run.is_ok_and(|run| run.number == receipt.run))?;
        (self.is_of_this_log(receipt) && name != self.name).then_some(name)
    }

    pub fn is_own<T>(&self, receipt: &Receipt<T>) -> bool {
        receipt.cluster == self.cluster() && receipt.run == self.run.number
    }

    /// Fails if another run has taken the destination over. A run that has never committed may do that itself.
    pub fn check_not_superseded<T>(&self, found: Option<&Receipt<T>>) -> Result<()> {
        let Some(other) = found.filter(|receipt| !self.is_own(receipt)) else { return Ok(()) };
        let is_successor = match self.is_of_this_log(other) {
            true => other.run > self.run.number,
            false => other.began > Some(self.known().began),
        };
        let may_take_over = self.known().commits == 0 && !is_successor;
        ensure!(may_take_over, "another sink, of the cluster {}, has taken the destination over", other.cluster);
        Ok(())
    }

    /// Goes on from the newest receipt in the destination.
    pub fn resume_from<T>(&self, found: Option<&Receipt<T>>) -> Result<()> {
        self.check_not_superseded(found)?;
        let own = found.filter(|receipt| self.is_own(receipt));
        ensure!(
            own.is_none_or(|receipt| self.is_of_this_log(receipt)),
            "the destination has changes that the cluster has lost, by going back to an older copy of its store. \
             Drop the sink and create it again"
        );
        let (position, commits) = own.map(|receipt| (receipt.position, receipt.commits)).unwrap_or_default();
        let is_whole = commits >= self.known().commits;
        ensure!(is_whole, "the destination lacks changes that were sent to it. Drop the sink and create it again");
        self.advance(position, commits);
        Ok(())
    }
}

/// An error that a statement reports with its own SQLSTATE. A sink that waits for it shows only the message.
pub fn refusal(condition: Condition, message: String, hint: &'static str) -> anyhow::Error {
    Error::from(freshet_sql::Error::new(condition, message)).hint(hint).into()
}

/// An error that a statement reports as a column that does not fit.
pub fn mismatch(message: String) -> anyhow::Error {
    refusal(Condition::DATATYPE_MISMATCH, message, "Change the view's columns, or the destination's.")
}

/// Fails if a view has a column of a name that the destination adds.
pub fn check_names_are_free(sink: &Sink, added: &[&str]) -> Result<()> {
    match sink.views.iter().flat_map(|view| &view.columns).find(|column| added.contains(&&*column.name)) {
        Some(column) => Err(mismatch(format!("the sink adds a column \"{}\" of its own", column.name))),
        None => Ok(()),
    }
}

/// As [`freshet_gateway::sinks::Check`].
pub async fn check(context: Context, name: String, sinks: Sinks) -> Result<(), Error> {
    let sink = &sinks.by_name[&name];
    let (run, progress) = (sink.run.expect("a halted sink is not checked"), &Mutex::default());
    let target = &Target { context: &context, name: &name, sink, run, progress };
    let check = async {
        match &sink.settings.destination {
            SinkDestination::Webhook(to) => webhook::Webhook::open(target, to).await?.check().await,
            SinkDestination::Postgres(to) => postgres::check(target, to, &sinks).await,
            SinkDestination::Kafka(to) => kafka::check(target, to, &sinks).await,
            SinkDestination::Parquet(to) => parquet::check(target, to).await,
        }
    };
    let outcome =
        tokio::time::timeout(CHECK_TIME_MAX, check).await.unwrap_or_else(|_| Err(anyhow!("it does not answer")));
    outcome.map_err(|error| {
        error.downcast().unwrap_or_else(|error| {
            let message = format!("sink \"{name}\" can't use its destination: {error:#}");
            let error = Error::new(Kind::Invalid, "sqlclient_unable_to_establish_sqlconnection", message);
            Error { sqlstate: "08001", ..error }
                .hint("Nothing was changed. Check the sink's options and the destination.")
        })
    })
}
