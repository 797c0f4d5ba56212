//! One gateway's task for following one database: it waits for the slot, works out what must be copied, and runs a
//! [`Session`]. After any interruption it starts again from what Freshet's log has sealed.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use freshet_protocol::TableId;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::connection::{Connection, lsn};
use super::copy::Snapshot;
use super::inspect::{Inspection, inspect};
use super::session::{Copying, Session, position_of};
use super::slot::Slot;
use super::stream::Stream;
use super::{Database, RETRY_INTERVAL, Stop};
use crate::source::{Context, Source};

/// A copy is costly, so one that has failed is tried again only after this long.
const COPY_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// The pause after an interruption that is not an error. It prevents a tight loop against a cluster that refuses
/// batches.
const RESTART_PAUSE: Duration = Duration::from_millis(100);
/// How often a gateway checks whether the slot has become free, or a stopped table has been resumed.
const SLOT_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// If taking a snapshot lasts longer than this, it is reported as a problem.
const SNAPSHOT_WAIT_QUIET: Duration = Duration::from_secs(5);

pub(super) struct Follower {
    context: Context,
    database: Database,
    slot: Slot,
    /// The tables that must be copied again, because the stream had a change that can't be applied. This need not be
    /// stored: another gateway would find them at the same change.
    stale: BTreeSet<TableId>,
    /// Why each table's last copy failed, and when.
    failures: BTreeMap<TableId, (String, Instant)>,
}

impl Follower {
    pub fn new(context: Context, database: Database, slot: Slot) -> Follower {
        Follower { context, database, slot, stale: BTreeSet::new(), failures: BTreeMap::new() }
    }

    pub async fn run(mut self) {
        loop {
            self.wait_while_stopped().await;
            let Err(stop) = self.attempt().await;
            match stop {
                Stop::Restart => sleep(RESTART_PAUSE).await,
                Stop::Unusable(table, why) => {
                    tracing::info!(table = self.database.tables[&table].table.name, why, "copying the table again");
                    self.stale.insert(table);
                }
                Stop::CopyFailed(table, why) => _ = self.failures.insert(table, (why, Instant::now())),
                // The pause lets the status catch up with the refusal.
                Stop::TableStopped => sleep(RETRY_INTERVAL).await,
                Stop::Problem(why) => {
                    self.report(&Inspection::new(), Some(&why));
                    sleep(RETRY_INTERVAL).await;
                }
            }
        }
    }

    /// An attempt may read and store a whole table or a huge transaction before its batch is refused. So none is made
    /// while one of the tables is stopped. The slot keeps PostgreSQL's changes meanwhile.
    async fn wait_while_stopped(&self) {
        let tables: Vec<TableId> = self.database.tables.keys().copied().collect();
        if self.context.gateway.has_stopped_any(&tables) {
            self.report(&Inspection::new(), Some("one of them is stopped"));
        }
        while self.context.gateway.has_stopped_any(&tables) {
            sleep(SLOT_POLL_INTERVAL).await;
        }
    }

    fn report(&self, inspection: &Inspection, of_database: Option<&str>) {
        let Database { address, tables } = &self.database;
        let refusals = inspection.iter().filter_map(|(id, upstream)| Some((id, upstream.as_ref().err()?)));
        let failures = self.failures.iter().map(|(id, (why, _))| (id, why));
        let of_tables = refusals.chain(failures).map(|(id, why)| tables[id].problem(why));
        let of_database = of_database.map(|why| {
            let names: Vec<_> = tables.values().map(|followed| format!("\"{}\"", followed.table.name)).collect();
            let (names, place) = (names.join(", "), format!("{}:{}/{}", address.host, address.port, address.name));
            format!("the tables {names} can't follow PostgreSQL at {place}: {why}")
        });
        self.context.report(of_tables.chain(of_database).collect());
    }

    async fn attempt(&mut self) -> Result<Infallible, Stop> {
        let mut control = Connection::open(&self.context, &self.database.address).await?;
        let mut stream = self.acquire(&mut control).await?;
        let (mut session, inspection) = stream.meanwhile(self.prepare(&mut control)).await??;
        let (database, slot) = (self.database.clone(), self.slot.clone());
        // Tables that were left out of this session get their next chance when it ends.
        let waiting = self.failures.iter().filter(|(table, _)| !session.has(**table));
        let retry = waiting.map(|(_, (_, at))| *at + COPY_RETRY_INTERVAL).min();
        let planned = inspection.clone();
        let watch = AbortOnDropHandle::new(tokio::spawn(async move {
            while retry.is_none_or(|retry| Instant::now() < retry) {
                sleep(RETRY_INTERVAL).await;
                if inspect(&mut control, &database, &slot).await.ok().as_ref() != Some(&planned) {
                    break;
                }
            }
        }));
        while !watch.is_finished() {
            let copied = session.advance(&mut stream).await?;
            if !copied.is_empty() {
                self.stale.retain(|table| !copied.contains(table));
                self.failures.retain(|table, _| !copied.contains(table));
                self.report(&inspection, None);
            }
        }
        Err(Stop::Restart)
    }

    /// Waits until this gateway has the slot. Meanwhile it inspects the tables, so that its own status shows their
    /// problems too.
    async fn acquire(&mut self, control: &mut Connection) -> Result<Stream, Stop> {
        let (Self { context, slot, .. }, address) = (&*self, &self.database.address);
        let (context, slot, address) = (context.clone(), slot.clone(), address.clone());
        loop {
            let inspection = inspect(control, &self.database, &slot).await?;
            match slot.state(control).await? {
                None => self.create_slot(control).await?,
                Some(state) => {
                    self.report(&inspection, None);
                    if !state.is_active
                        && let Some(stream) = Stream::start(Connection::open(&context, &address).await?, &slot).await?
                    {
                        return Ok(stream);
                    }
                    // The gateway that has the slot has retried these copies by now, and reports them if they still
                    // fail.
                    self.failures.retain(|_, (_, at)| at.elapsed() < 2 * COPY_RETRY_INTERVAL);
                    let next_inspection = Instant::now() + RETRY_INTERVAL;
                    loop {
                        sleep(SLOT_POLL_INTERVAL).await;
                        if Instant::now() > next_inspection
                            || !slot.state(control).await?.is_some_and(|it| it.is_active)
                        {
                            break;
                        }
                    }
                }
            }
        }
    }

    async fn create_slot(&self, control: &mut Connection) -> Result<(), Stop> {
        let outcome = match self.context.position(&self.slot.producer).await? {
            0 => self.slot.create(control).await,
            _ => Err(self.slot.lost("it does not exist any more")),
        };
        // The last table may have been dropped meanwhile, and then nobody else would drop the slot.
        if self.in_newest_catalog().await?.is_none() {
            self.slot.remove(control).await?;
            return Err(Stop::Restart);
        }
        match outcome {
            // A failure does not matter if another gateway has created the slot meanwhile.
            Err(why) if self.slot.state(control).await?.is_none() => Err(Stop::Problem(why)),
            _ => Ok(()),
        }
    }

    async fn in_newest_catalog(&self) -> crate::Result<Option<Database>> {
        let version = self.context.gateway.delivery.catalogs().certain().await?;
        Ok(Database::in_catalog(&version.catalog).remove(&self.database.address.slot))
    }

    /// Reads the sealed position, now that this gateway has the slot, and starts the copies that are needed.
    async fn prepare(&mut self, control: &mut Connection) -> Result<(Session, Inspection), Stop> {
        let (context, slot, tables) = (&self.context, &self.slot, &self.database.tables);
        // The sequence is read first. If the marks or the tables change after that, so does it, and our batch is refused.
        let sequence = context.position(&slot.producer).await?;
        let marks = tables.keys().map(|id| async { Ok((*id, context.position(&slot.copy_mark(*id)).await?)) });
        let marks: crate::Result<Vec<_>> = futures::future::try_join_all(marks).await;
        let marks: BTreeMap<_, _> = marks?.into_iter().collect();
        if self.in_newest_catalog().await?.as_ref() != Some(&self.database) {
            return Err(Stop::Restart);
        }
        let has_gap = self.has_gap(control, position_of(sequence)).await?;

        let inspection = inspect(control, &self.database, slot).await?;
        self.refuse_to_leave_behind(&inspection, &marks)?;
        slot.publish(control, &inspection.values().flatten().map(|upstream| upstream.oid).collect()).await?;
        let inspection = inspect(control, &self.database, slot).await?;
        self.refuse_to_leave_behind(&inspection, &marks)?;
        self.report(&inspection, None);

        let (mut followed, mut copied) = (Vec::new(), Vec::new());
        for (id, upstream) in &inspection {
            let Ok(upstream) = upstream else { continue };
            if self.is_resting(*id) {
                continue;
            }
            followed.push((upstream.oid, tables[id].clone()));
            if has_gap || self.stale.contains(id) || marks[id] != upstream.fingerprint {
                copied.push((tables[id].clone(), *upstream));
            } else {
                self.failures.remove(id);
            }
        }
        let mut copying = None;
        if !copied.is_empty() {
            let snapshot = self.snapshot(&inspection).await?;
            copying = Some(Copying {
                position: snapshot.position,
                fingerprints: copied.iter().map(|(followed, upstream)| (followed.id, upstream.fingerprint)).collect(),
                replaces_rows: copied.iter().any(|(followed, _)| marks[&followed.id] != 0),
                later: Default::default(),
                task: AbortOnDropHandle::new(tokio::spawn(snapshot.copy(context.clone(), copied))),
            });
        }
        self.report(&inspection, None);
        Ok((Session::new(context.clone(), slot.clone(), sequence, followed, copying), inspection))
    }

    /// Whether the table's last copy failed too recently to try another.
    fn is_resting(&self, table: TableId) -> bool {
        self.failures.get(&table).is_some_and(|(_, at)| at.elapsed() < COPY_RETRY_INTERVAL)
    }

    /// Fails if a table that was already copied can't be followed. All such tables must stay at one position, so none
    /// may advance without it.
    fn refuse_to_leave_behind(&self, inspection: &Inspection, marks: &BTreeMap<TableId, u64>) -> Result<(), String> {
        for (id, upstream) in inspection.iter().filter(|(id, _)| marks[id] != 0) {
            let name = &self.database.tables[id].table.name;
            match upstream {
                Err(why) => return Err(format!("they wait for \"{name}\": {why}")),
                Ok(_) if self.is_resting(*id) => return Err(format!("they wait for \"{name}\"")),
                Ok(_) => {}
            }
        }
        Ok(())
    }

    /// Whether the slot begins after the sealed position, as it does if it was dropped and created again.
    async fn has_gap(&self, control: &mut Connection, sealed: u64) -> Result<bool, Stop> {
        let [end] = control.rows("SELECT pg_current_wal_insert_lsn()").await?.pop().ok_or(Stop::Restart)?;
        if lsn(&end)? < sealed {
            return Err("its log ends before the position that was read, so it is not the same server"
                .to_owned()
                .into());
        }
        let has_gap = sealed > 0 && self.slot.state(control).await?.ok_or(Stop::Restart)?.confirmed > sealed;
        if has_gap {
            tracing::warn!(slot = self.slot.name, "the slot has skipped changes, so all tables are copied again");
        }
        Ok(has_gap)
    }

    async fn snapshot(&self, inspection: &Inspection) -> Result<Snapshot, String> {
        let mut snapshot = std::pin::pin!(Snapshot::take(&self.context, &self.database.address, &self.slot));
        if let Ok(taken) = timeout(SNAPSHOT_WAIT_QUIET, &mut snapshot).await {
            return taken;
        }
        self.report(inspection, Some("a copy waits for the transactions that are writing there to end"));
        snapshot.await
    }
}
