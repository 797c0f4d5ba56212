//! One gateway's task for following one database: it waits for the slot, works out what must be copied, and runs a
//! [`Session`]. After any interruption it starts again from what Freshet's log has sealed.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use freshet_gateway::{Gateway, Planner};
use freshet_plan::Catalog;
use freshet_protocol::TableId;
use freshet_protocol::status::ClusterState;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::connection::{Connection, lsn, sqlstate};
use super::copy::Snapshot;
use super::inspect::{Inspection, OUTDATED, Upstream, can_see, inspect};
use super::publication::publish;
use super::sealed::{Sealed, server_mark};
use super::session::{Copying, Session};
use super::slot::Slot;
use super::stream::Stream;
use super::{Database, Followed, RETRY_INTERVAL, Stop, server};
use crate::{Context, Source};

/// A copy is costly, so one that has failed is tried again only after this long, or after as long as it took.
const COPY_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// The pause after an interruption that is not an error. It prevents a tight loop against a cluster that refuses
/// batches.
const RESTART_PAUSE: Duration = Duration::from_millis(100);
/// How often a gateway checks whether the slot has become free, or a stopped table has been resumed.
const SLOT_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How often PostgreSQL is asked where its log ends. An idle stream delays that until its next heartbeat.
const PROBE_INTERVAL: Duration = Duration::from_millis(900);
/// If a wait for transactions in PostgreSQL lasts longer than this, it is reported as a problem.
const WAIT_QUIET: Duration = Duration::from_secs(5);
/// Attempts that get nowhere for this long are a problem, and may no longer keep all of PostgreSQL's log.
const STALL_MAX: Duration = Duration::from_secs(5);
/// A gateway gives up the slot once the store has failed it for this long.
const STORELESS_MAX: Duration = Duration::from_secs(5);

/// If the leader lacks the store too, no other gateway would do better, and a copy that is under way is worth keeping.
async fn until_only_we_lack_the_store(gateway: &Gateway) {
    loop {
        sleep(STORELESS_MAX).await;
        gateway.uplink.store().until_failing_for(STORELESS_MAX).await;
        if gateway.uplink.cluster().status().is_some_and(|status| status.state != ClusterState::Unavailable) {
            return;
        }
    }
}

pub(super) struct Follower {
    context: Context,
    database: Database,
    slot: Slot,
    /// The tables that need a blocking copy, because the stream had a change that can't be applied, or because their
    /// definition changed during a copy. This need not be stored: another gateway would find out in the same way.
    stale: BTreeSet<TableId>,
    /// The table that was found to share a transaction with a held one, until it is held too.
    entangled: Option<TableId>,
    /// The tables that were held when this gateway last had the slot.
    held: Vec<TableId>,
    failures: BTreeMap<TableId, Failure>,
    /// Why the last attempt failed. It is reported until an attempt gets further.
    problem: Option<String>,
    /// When the last attempt began to copy, and the number of the last batch then.
    copy_began: (Instant, u64),
    /// Since when attempts have ended without sealing a batch or reaching the log's end, although the server is up.
    stalled_since: Option<Instant>,
    /// When each table's copy was first [disturbed](Stop::CopyDisturbed), until one succeeds.
    disturbed_since: BTreeMap<TableId, Instant>,
}

/// A copy that has failed.
struct Failure {
    why: String,
    retry_at: Instant,
    /// The number of the last batch before the copy.
    sequence: u64,
}

impl Follower {
    pub fn new(context: Context, database: Database, slot: Slot) -> Follower {
        let (stale, entangled, held, failures) = Default::default();
        Follower {
            context,
            database,
            slot,
            stale,
            entangled,
            held,
            failures,
            problem: None,
            copy_began: (Instant::now(), 0),
            stalled_since: None,
            disturbed_since: BTreeMap::new(),
        }
    }

    pub async fn run(mut self) {
        loop {
            self.wait_while_stopped().await;
            let gateway = self.context.gateway.clone();
            let stop = tokio::select! {
                Err(stop) = self.attempt() => Some(stop),
                () = until_only_we_lack_the_store(&gateway) => None,
            };
            let Some(stop) = stop else {
                tracing::warn!("this gateway can't use the store, and leaves PostgreSQL's slot to the others");
                while !gateway.uplink.store().takes_write_within(STORELESS_MAX).await {}
                sleep(RETRY_INTERVAL).await;
                continue;
            };
            let is_stalled = !matches!(stop, Stop::ClusterTrouble) && self.note_stall().await;
            match stop {
                Stop::Restart if is_stalled => {
                    self.pause_for("their definitions or their publication keep changing there".to_owned()).await;
                }
                Stop::Restart | Stop::ClusterTrouble => sleep(RESTART_PAUSE).await,
                Stop::CopyDisturbed(table) => {
                    if self.disturbed_since.entry(table).or_insert_with(Instant::now).elapsed() > STALL_MAX {
                        self.fail_copy(table, "it is locked or rewritten whenever its copy begins".to_owned());
                    }
                    sleep(RESTART_PAUSE).await;
                }
                Stop::Unusable(table, why) => {
                    tracing::info!(table = self.database.tables[&table].table.name, why, "copying the table again");
                    self.make_stale(table);
                }
                Stop::CopyFailed(table, why) => self.fail_copy(table, why),
                Stop::Entangled(table) => self.entangled = Some(table),
                // The pause lets the status catch up with the refusal.
                Stop::TableStopped => sleep(RETRY_INTERVAL).await,
                Stop::Stuck(why) => self.be_stuck(why).await,
                // The stream can never get past a change that was made while there was no publication, or that has a
                // character which the server can't convert.
                Stop::Problem(why) => match sqlstate(&why) {
                    Some("42704") if why.starts_with("publication") => {
                        self.be_stuck(self.slot.useless("its publication was dropped")).await;
                    }
                    Some("22P05") => self.be_stuck(self.slot.useless(&format!("{why}. Correct that value"))).await,
                    _ => self.pause_for(why).await,
                },
            }
        }
    }

    /// Notes that an attempt has ended. Returns whether they have got nowhere for long, and then limits the log.
    async fn note_stall(&mut self) -> bool {
        let Some(since) = self.stalled_since else {
            self.stalled_since = Some(Instant::now());
            return false;
        };
        // Once a server is back, its tables get the time to read what they have missed.
        if Connection::open_for_sql(&self.context, &self.database.address).await.is_err() {
            self.stalled_since = None;
        } else if since.elapsed() > STALL_MAX {
            self.limit_log().await;
            return true;
        }
        false
    }

    fn fail_copy(&mut self, table: TableId, why: String) {
        let (began, sequence) = self.copy_began;
        let retry_at = Instant::now() + began.elapsed().max(COPY_RETRY_INTERVAL);
        self.failures.insert(table, Failure { why, retry_at, sequence });
        self.report(&Inspection::new(), None);
    }

    async fn pause_for(&mut self, problem: String) {
        self.problem = Some(problem);
        self.report(&Inspection::new(), None);
        sleep(RETRY_INTERVAL).await;
    }

    async fn be_stuck(&mut self, problem: String) {
        self.pause_for(problem).await;
        self.limit_log().await;
    }

    async fn limit_log(&self) {
        let connection = Connection::open_for_sql(&self.context, &self.database.address);
        if let Err(why) = async { self.slot.limit_log(&mut connection.await?).await }.await {
            tracing::debug!(why, "can't limit the log that the slot keeps");
        }
    }

    fn make_stale(&mut self, table: TableId) {
        self.stale.insert(table);
        self.failures.remove(&table);
    }

    /// An attempt may read and store a whole table or a huge transaction before its batch is refused. So none is made
    /// while one of the tables is stopped. The slot keeps PostgreSQL's changes meanwhile, up to a limit.
    async fn wait_while_stopped(&self) {
        let tables: Vec<TableId> = self.database.tables.keys().copied().collect();
        if self.context.gateway.has_stopped_any(&tables) {
            self.report(&Inspection::new(), Some("one of them is stopped"));
        }
        let mut limited_at = Instant::now();
        while self.context.gateway.has_stopped_any(&tables) {
            sleep(SLOT_POLL_INTERVAL).await;
            if limited_at.elapsed() >= RETRY_INTERVAL {
                self.limit_log().await;
                limited_at = Instant::now();
            }
        }
    }

    fn report(&self, inspection: &Inspection, of_database: Option<&str>) {
        let Database { address, tables, .. } = &self.database;
        let refusals = inspection.iter().filter_map(|(id, upstream)| match upstream {
            Ok(upstream) => Some((id, upstream.misfit.as_deref()?)),
            Err(refusal) => Some((id, refusal.why.as_str())),
        });
        let failures = self.failures.iter().map(|(id, failure)| (id, failure.why.as_str()));
        let held = self.held.iter().filter(|id| !self.failures.contains_key(id));
        let held =
            held.map(|id| (id, "it waits for a new copy, together with a table that has a value which does not fit"));
        let of_tables = Vec::from_iter(refusals.chain(failures).chain(held));
        let of_database = of_database.or(self.problem.as_deref()).map(|why| {
            let names: Vec<_> = tables.values().map(|followed| format!("\"{}\"", followed.table.name)).collect();
            let (names, place) = (names.join(", "), format!("{}:{}/{}", address.host, address.port, address.name));
            format!("the tables {names} can't follow PostgreSQL at {place}: {why}")
        });
        let held_up =
            tables.values().filter(|it| of_database.is_some() || of_tables.iter().any(|(id, _)| **id == it.id));
        let held_up = held_up.map(|followed| (followed.id, followed.table.alterations.version)).collect();
        let problems = of_tables.into_iter().map(|(id, why)| tables[id].problem(why)).chain(of_database);
        self.context.report_with_tables(problems.collect(), held_up);
    }

    async fn attempt(&mut self) -> Result<Infallible, Stop> {
        let mut control = Connection::open(&self.context, &self.database.address).await?;
        check_server(&mut control).await?;
        let mut stream = self.acquire(&mut control).await?;
        let (mut session, inspection) = stream.meanwhile(self.prepare(&mut control)).await??;
        // The last gateway may have died right after a copy.
        stream.meanwhile(self.open_for_reading(session.copied())).await??;
        // Tables that were left out of this session get their next chance when it ends.
        let waiting = self.failures.iter().filter(|(table, _)| !session.has(**table));
        let retries = waiting.map(|(_, failure)| failure.retry_at);
        // No table is copied without those that are held.
        let retry_at = if self.held.is_empty() { retries.min() } else { retries.max() };
        let mut next_probe = Instant::now();
        while session.copying.is_some() || retry_at.is_none_or(|retry_at| Instant::now() < retry_at) {
            let is_due = session.advance(&mut stream).await?;
            // A transaction that changes a definition may change rows that the stream does not have, so the definitions
            // are checked before each batch. Those at the position of a blocking copy have been read from its snapshot.
            let moment = Instant::now();
            if !session.is_blocked() && (is_due || moment >= next_probe) {
                if moment >= next_probe {
                    stream.meanwhile(check_server(&mut control)).await??;
                    session.aim_at(stream.meanwhile(self.slot.end(&mut control)).await??, moment);
                    next_probe = moment + PROBE_INTERVAL;
                }
                stream.meanwhile(self.await_visible(&mut control, &session.transaction_ids, &inspection)).await??;
                let now = stream.meanwhile(inspect(&mut control, &self.database, &self.slot)).await??;
                if now != inspection {
                    let copied = session.copying.iter().flat_map(|copying| copying.fingerprints.keys());
                    copied.filter(|id| now[id] != inspection[id]).for_each(|id| self.make_stale(*id));
                    break;
                }
                self.problem = None;
                self.report(&inspection, None);
            }
            if is_due {
                let copied = stream.meanwhile(session.seal()).await??;
                (self.held, self.stalled_since) = (session.held(), None);
                self.disturbed_since.retain(|table, _| !copied.contains(table));
                self.stale.retain(|table| !copied.contains(table));
                self.failures.retain(|table, _| !session.has(*table) || session.copying.is_some());
                self.report(&inspection, None);
                if !copied.is_empty() {
                    stream.meanwhile(self.open_for_reading(session.copied())).await??;
                    next_probe = moment;
                }
            }
            if session.tell_progress() {
                self.stalled_since = None;
            }
        }
        Err(Stop::Restart)
    }

    /// Has the catalog say that these tables are copied, unless they have been altered since.
    async fn open_for_reading(&self, mut copied: Vec<Arc<Followed>>) -> freshet_gateway::Result<()> {
        let gateway = &self.context.gateway;
        let newest = gateway.delivery.catalogs().newest().await?;
        copied.retain(|followed| newest.catalog.copies.is_due(followed.id));
        if copied.is_empty() {
            return Ok(());
        }
        let change = move |catalog: &mut Catalog| {
            let before = catalog.copies.clone();
            for followed in copied.iter().filter(|it| catalog.tables.get(&it.id) == Some(&it.table)) {
                for since in catalog.copies.columns.get_mut(&followed.id).into_iter().flatten() {
                    since.get_or_insert(catalog.version);
                }
            }
            Ok(catalog.copies != before)
        };
        gateway.change_catalog(Planner::Own, change).await.map(drop)
    }

    /// Waits until other sessions see these transactions.
    async fn await_visible(
        &self,
        control: &mut Connection,
        ids: &[u32],
        inspection: &Inspection,
    ) -> Result<(), String> {
        let (began, mut pause) = (Instant::now(), Duration::from_millis(1));
        while !can_see(control, ids).await? {
            if began.elapsed() > WAIT_QUIET {
                self.report(inspection, Some("a commit there has not ended, and may wait for a synchronous standby"));
            }
            sleep(pause).await;
            pause = SLOT_POLL_INTERVAL.min(2 * pause);
        }
        Ok(())
    }

    /// Waits until this gateway has the slot. Meanwhile it inspects the tables, so that its own status shows their
    /// problems too.
    async fn acquire(&mut self, control: &mut Connection) -> Result<Stream, Stop> {
        let (Self { context, slot, .. }, address) = (&*self, &self.database.address);
        let (context, slot, address) = (context.clone(), slot.clone(), address.clone());
        let given = self.database.publication.clone();
        loop {
            let inspection = inspect(control, &self.database, &slot).await?;
            match slot.state(control).await? {
                None => self.create_slot(control).await?,
                Some(state) => {
                    self.report(&inspection, None);
                    if !state.is_active
                        && let Some(stream) =
                            Stream::start(Connection::open(&context, &address).await?, &slot, given.as_deref()).await?
                    {
                        return Ok(stream);
                    }
                    if !self.failures.is_empty() || !self.held.is_empty() {
                        self.drop_mended_failures(&Sealed::read(&context, &slot, &self.database).await?);
                    }
                    let next_inspection = Instant::now() + RETRY_INTERVAL;
                    loop {
                        sleep(SLOT_POLL_INTERVAL).await;
                        if !slot.state(control).await?.is_some_and(|it| it.is_active) {
                            break;
                        }
                        if Instant::now() > next_inspection {
                            // Another gateway gets on with the slot.
                            (self.problem, self.stalled_since) = (None, None);
                            break;
                        }
                    }
                }
            }
        }
    }

    async fn create_slot(&self, control: &mut Connection) -> Result<(), Stop> {
        let (context, slot) = (&self.context, &self.slot);
        let mut sealed = Sealed::read(context, slot, &self.database).await?;
        if sealed.position > 0 && slot.state(control).await?.is_none() {
            sealed.forget(context, slot, "the slot is gone").await?;
        }
        let outcome = match sealed.sequence {
            0 => slot.create(control, self.database.publication.as_deref()).await,
            _ => Err(slot.lost("it does not exist any more")),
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

    async fn in_newest_catalog(&self) -> freshet_gateway::Result<Option<Database>> {
        let version = self.context.gateway.delivery.catalogs().certain().await?;
        Ok(Database::in_catalog(&version.catalog).remove(&self.database.address.slot))
    }

    /// Forgets the failed copies that another gateway has made since. No batch is sealed while a table that has rows
    /// needs a copy, unless it is held.
    fn drop_mended_failures(&mut self, sealed: &Sealed) {
        self.held.retain(|id| sealed.is_held(*id));
        let is_mended = |id: &TableId, failure: &mut Failure| {
            sealed.has_rows(*id) && !sealed.is_held(*id) && sealed.sequence > failure.sequence
        };
        for (id, _) in self.failures.extract_if(.., is_mended) {
            self.stale.remove(&id);
        }
    }

    /// Reads the sealed position, now that this gateway has the slot, and starts the copies that are needed.
    async fn prepare(&mut self, control: &mut Connection) -> Result<(Session, Inspection), Stop> {
        let (context, slot) = (self.context.clone(), self.slot.clone());
        let mut sealed = Sealed::read(&context, &slot, &self.database).await?;
        if self.in_newest_catalog().await?.as_ref() != Some(&self.database) {
            return Err(Stop::Restart);
        }
        self.drop_mended_failures(&sealed);
        let (server, end) = identify(control).await?;
        let confirmed = slot.state(control).await?.ok_or(Stop::Restart)?.confirmed;
        if let Some(why) = discontinuity(&sealed, server, confirmed..=end) {
            sealed.forget(&context, &slot, why).await?;
        }

        let inspection = inspect(control, &self.database, &slot).await?;
        self.hold(&inspection, &mut sealed).await?;
        self.refuse_to_leave_behind(&inspection, &sealed)?;
        if self.database.publication.is_none() {
            publish(control, &slot.name, &inspection.values().flatten().map(|upstream| upstream.oid).collect()).await?;
        }
        let mut inspection = inspect(control, &self.database, &slot).await?;
        self.failures.retain(|id, _| inspection[id].is_ok());
        self.stale.retain(|id| sealed.copies[id] != 0 || !self.failures.contains_key(id));
        self.report(&inspection, None);

        let mut copying = None;
        if !self.choose_copies(&inspection, &sealed)?.is_empty() {
            self.problem = None;
            let mut snapshot = self.snapshot(&inspection).await?;
            inspection = inspect(&mut snapshot.connection, &self.database, &slot).await?;
            let copied = self.choose_copies(&inspection, &sealed)?;
            let blocks = |(followed, upstream): &(Arc<Followed>, Upstream)| {
                let is_aside = sealed.is_held(followed.id) && sealed.is_copy_of(followed.id, upstream);
                self.stale.contains(&followed.id) || sealed.has_rows(followed.id) && !is_aside
            };
            self.copy_began = (Instant::now(), sealed.sequence);
            copying = Some(Copying {
                position: snapshot.position,
                fingerprints: copied.iter().map(|(followed, upstream)| (followed.id, upstream.fingerprint)).collect(),
                is_blocking: copied.iter().any(blocks),
                later: Default::default(),
                task: AbortOnDropHandle::new(tokio::spawn(snapshot.copy(context.clone(), copied))),
            });
        }
        self.report(&inspection, None);
        let is_copied = |id| copying.as_ref().is_some_and(|copying| copying.fingerprints.contains_key(&id));
        let mut followed = self.followable(&inspection);
        followed.retain(|(table, _)| sealed.copies[&table.id] != 0 || is_copied(table.id));
        Ok((Session::new((context, slot), (server, confirmed), sealed, followed, copying), inspection))
    }

    /// Holds the tables that can't go on for a value, and those that share a transaction with them.
    ///
    /// A table whose definition has changed is never held. That transaction may have changed its rows without the stream
    /// saying so, and other tables' rows too.
    async fn hold(&mut self, inspection: &Inspection, sealed: &mut Sealed) -> Result<(), Stop> {
        let mut tables = Vec::from_iter(self.entangled);
        if self.resting_with_rows(sealed).is_some() {
            tables.extend(&self.stale);
        }
        tables.retain(|id| inspection[id].as_ref().is_ok_and(|upstream| sealed.is_copy_of(*id, upstream)));
        sealed.hold(&self.context, &self.slot, &tables).await?;
        self.stale.retain(|id| !tables.contains(id));
        self.entangled = None;
        self.held = inspection.keys().copied().filter(|id| sealed.is_held(*id)).collect();
        Ok(())
    }

    fn followable(&self, inspection: &Inspection) -> Vec<(Arc<Followed>, Upstream)> {
        inspection
            .iter()
            .filter_map(|(id, upstream)| Some((self.database.tables[id].clone(), upstream.clone().ok()?)))
            .collect()
    }

    /// The tables to copy now. A new table whose copy has failed is tried only by itself, when no other needs a copy,
    /// since its next failure would end the others' too.
    fn choose_copies(&self, inspection: &Inspection, sealed: &Sealed) -> Result<Vec<(Arc<Followed>, Upstream)>, Stop> {
        self.refuse_to_leave_behind(inspection, sealed)?;
        let mut tables = self.followable(inspection);
        if tables.iter().any(|(_, upstream)| !upstream.is_published) {
            return Err(Stop::Restart);
        }
        if self.resting_with_rows(sealed).is_some() {
            return Ok(Vec::new());
        }
        tables.retain(|(table, upstream)| {
            self.stale.contains(&table.id) || sealed.copies[&table.id] != upstream.fingerprint
        });
        let (retries, others): (Vec<_>, Vec<_>) = tables
            .into_iter()
            .partition(|(table, _)| sealed.copies[&table.id] == 0 && self.failures.contains_key(&table.id));
        let retry = retries.into_iter().min_by_key(|(table, _)| self.failures[&table.id].retry_at);
        Ok(if others.is_empty() {
            retry.filter(|(table, _)| !self.is_resting(table.id)).into_iter().collect()
        } else {
            others
        })
    }

    /// Whether the table's last copy failed too recently to try another.
    fn is_resting(&self, table: TableId) -> bool {
        self.failures.get(&table).is_some_and(|failure| Instant::now() < failure.retry_at)
    }

    /// A table that has rows, and can't be copied again just now.
    fn resting_with_rows(&self, sealed: &Sealed) -> Option<TableId> {
        self.failures.keys().copied().find(|id| sealed.has_rows(*id) && self.is_resting(*id))
    }

    /// Fails if a table that was already copied can neither be followed nor held. None may advance without it.
    fn refuse_to_leave_behind(&self, inspection: &Inspection, sealed: &Sealed) -> Result<(), Stop> {
        let waiting_for = |id: TableId| format!("they wait for \"{}\"", self.database.tables[&id].table.name);
        for (&id, upstream) in inspection.iter().filter(|(id, _)| sealed.has_rows(**id)) {
            let upstream =
                upstream.as_ref().map_err(|refusal| Stop::Stuck(format!("{}: {}", waiting_for(id), refusal.why)))?;
            let needs_copy = !sealed.is_copy_of(id, upstream) || self.stale.contains(&id);
            if let Some(resting) = self.resting_with_rows(sealed).filter(|_| needs_copy) {
                return Err(Stop::Stuck(waiting_for(resting)));
            }
        }
        Ok(())
    }

    async fn snapshot(&self, inspection: &Inspection) -> Result<Snapshot, String> {
        let mut snapshot = std::pin::pin!(Snapshot::take(&self.context, &self.database.address, &self.slot));
        if let Ok(taken) = timeout(WAIT_QUIET, &mut snapshot).await {
            return taken;
        }
        self.report(inspection, Some("a copy waits for the transactions that are writing there to end"));
        snapshot.await
    }
}

async fn check_server(control: &mut Connection) -> Result<(), Stop> {
    server::obstacle(control).await?.map_or(Ok(()), |why| Err(Stop::Problem(why)))
}

/// A hash of the server's system identifier and timeline, which is never 0, and the end of its log.
async fn identify(control: &mut Connection) -> Result<(u64, u64), Stop> {
    let [system, timeline] = control.rows("IDENTIFY_SYSTEM").await?.pop().ok_or(Stop::Restart)?;
    let [end] = control.rows("SELECT pg_current_wal_insert_lsn()").await?.pop().ok_or(Stop::Restart)?;
    Ok((server_mark(&system, timeline), lsn(&end)?))
}

/// Why the stream can't go on from what is sealed, if it can't. `available` is the part of the log that the slot has.
fn discontinuity(sealed: &Sealed, server: u64, available: RangeInclusive<u64>) -> Option<&'static str> {
    if sealed.position == 0 {
        let has_copies = sealed.copies.values().any(|mark| ![0, OUTDATED].contains(mark));
        has_copies.then_some("this cluster was restored from a backup")
    } else if sealed.server != server {
        Some("PostgreSQL is another server, or on another timeline")
    } else if sealed.position > *available.end() {
        Some("PostgreSQL's log ends before the position that was read")
    } else {
        (sealed.position < *available.start()).then_some("the slot has skipped changes")
    }
}
