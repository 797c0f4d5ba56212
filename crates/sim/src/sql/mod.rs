//! A run with the real engine in place of the model: SQL views, on the real protocol, under the same faults.
//!
//! One client does everything in turn: it makes a view, sends a batch, or reads a view. So it always knows what the tables
//! hold, and computes each answer from that.

mod changes;
mod flood;
mod forked_sinks;
mod forks;
mod organizing;
mod resumer;
mod sinks;
mod stops;
mod subscriber;
mod teams;

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_plan::{Catalog, Relation, Stops, Type, Value};
use freshet_protocol::gateway::{Sealed, Sequence, TableRules, Verdict, Write};
use freshet_protocol::results::Source;
use freshet_protocol::status::TeamStatus;
use freshet_protocol::step::Fuel;
use freshet_protocol::work::Operation;
use freshet_protocol::{CatalogRef, Epoch, TableId, TeamId, ViewId};
use freshet_rows::{Changes, Codec, array_of, encode_slice};
use freshet_sharing::{Resumable, Unplannable};
use freshet_store::Block;
use freshet_uplink::{Unread, Upload};
use tokio::time::{sleep, timeout};

pub use self::changes::{Changed, change_views};
pub use self::flood::flood_a_fork;
pub use self::forked_sinks::change_forked_views;
pub use self::forks::{Forked, fork_and_merge};
pub use self::organizing::organize;
pub use self::sinks::send_views;
pub use self::stops::stop_and_resume;
pub use self::subscriber::MESSAGES_A_SECOND;
pub use self::teams::{Regrouped, split_and_merge};
use crate::world::{Dice, World};

const PATIENCE: Duration = Duration::from_secs(5);
const LAG_MS_MAX: u64 = 1000;
const PORTS: i64 = 12;

const TABLES: &str =
    "CREATE TABLE ports (id BIGINT PRIMARY KEY, zone BIGINT); CREATE TABLE moves (port BIGINT, tons BIGINT)";

/// All columns are `bigint`s.
type Rows = Vec<Vec<i64>>;

/// What the tables hold.
#[derive(Clone, Default)]
struct Tables {
    zones: BTreeMap<i64, i64>,
    moves: Vec<[i64; 2]>,
    /// Only the runs with teams have this table.
    calls: Vec<[i64; 2]>,
    /// Whether `by_zone` has been replaced by a view with `min` in place of `max`.
    shows_least: bool,
}

struct View {
    name: &'static str,
    query: &'static str,
    answer: fn(&Tables) -> Rows,
}

const VIEWS: [View; 4] = [
    View {
        name: "by_zone",
        query: "SELECT zone, count(*), max(tons) AS tons FROM moves JOIN ports ON id = port GROUP BY zone",
        answer: Tables::by_zone,
    },
    View {
        name: "astray",
        query: "SELECT port, tons FROM moves WHERE NOT EXISTS (SELECT 1 FROM ports WHERE id = port)",
        answer: |tables| {
            tables.moves.iter().filter(|[port, _]| !tables.zones.contains_key(port)).map(Vec::from).collect()
        },
    },
    View {
        name: "busiest",
        query: "SELECT count, zone FROM by_zone ORDER BY count DESC, zone DESC LIMIT 2",
        answer: |tables| {
            let mut rows: Rows = tables.by_zone().iter().map(|row| vec![row[1], row[0]]).collect();
            rows.sort();
            rows.split_off(rows.len().saturating_sub(2))
        },
    },
    View {
        name: "ranked",
        query: "SELECT id, rank() OVER (ORDER BY zone) FROM ports",
        answer: |tables| {
            let rank = |zone| tables.zones.values().filter(|other| *other < zone).count() as i64 + 1;
            tables.zones.iter().map(|(id, zone)| vec![*id, rank(zone)]).collect()
        },
    },
];

impl Tables {
    fn by_zone(&self) -> Rows {
        let mut groups = BTreeMap::<i64, (i64, i64)>::new();
        for (zone, tons) in self.moves.iter().filter_map(|[port, tons]| Some((*self.zones.get(port)?, *tons))) {
            let (count, extreme) = groups.entry(zone).or_insert((0, tons));
            *count += 1;
            *extreme = if self.shows_least { tons.min(*extreme) } else { tons.max(*extreme) };
        }
        groups.into_iter().map(|(zone, (count, extreme))| vec![zone, count, extreme]).collect()
    }
}

struct Client<'a> {
    world: &'a World,
    dice: Dice,
    catalog: Catalog,
    /// The first epoch under that catalog.
    catalog_since: Epoch,
    tables: Tables,
    /// What the tables held from each epoch on in which that changed.
    timeline: Vec<(Epoch, Tables)>,
    batches: u64,
    acknowledged: Epoch,
    /// Whether a view may be stopped when it is read.
    expects_stops: bool,
    /// A batch of an append-only table has fewer rows than this.
    batch_rows: usize,
    /// Whether it sends batches while it waits for a change of the catalog. Otherwise it only pauses.
    writes_meanwhile: bool,
}

/// Returns how many answers it has checked, once the storm is over and it has seen every view right.
pub async fn use_cluster(world: &World, dice: Dice) -> usize {
    let mut client = Client::new(world, dice);
    if world.scenario.workers % 2 == 1 {
        // The views then run in a kernel.
        client.catalog.strategy = freshet_plan::kernel::Strategy::AlwaysKernel;
    }
    client.define(TABLES).await;
    let (mut made, mut checked) = (0, 0);
    while world.is_stormy() || made < VIEWS.len() {
        client.write().await;
        if made < VIEWS.len() && (client.dice.chance(0.1) || !world.is_stormy()) {
            client.define(&format!("CREATE MATERIALIZED VIEW {} AS {}", VIEWS[made].name, VIEWS[made].query)).await;
            made += 1;
        }
        // A check waits for a recovery, and batches should also come while there is one.
        if made > 0 && client.dice.chance(0.2) {
            let view = &VIEWS[client.dice.within(0..made)];
            checked += usize::from(client.check(view).await);
        }
    }
    client.check_all().await;
    checked + VIEWS.len()
}

fn table_rules(catalog: &Catalog) -> Vec<TableRules> {
    let rules = |(id, table): (&TableId, &freshet_plan::Table)| TableRules {
        holds_errors: false,
        has_expiry: false,
        history: None,
        id: *id,
        retention: table.key.as_ref().map(|_| Duration::ZERO).or(table.retention),
        altered: table.alterations.version,
        resumed: Default::default(),
        watermark_delay: None,
        watermark_idle: None,
    };
    catalog.tables.iter().map(rules).collect()
}

impl Client<'_> {
    fn new(world: &World, dice: Dice) -> Client<'_> {
        let (catalog, catalog_since, tables, timeline, acknowledged) = Default::default();
        Client {
            world,
            dice,
            catalog,
            catalog_since,
            tables,
            timeline,
            batches: 0,
            acknowledged,
            expects_stops: false,
            batch_rows: 20,
            writes_meanwhile: true,
        }
    }

    async fn pause(&mut self) {
        sleep(self.dice.millis(10..=200)).await;
    }

    /// Applies the statements, or stages them if they replace a view.
    async fn define(&mut self, sql: &str) {
        tracing::info!(sql, "DEFINE");
        let statements = freshet_sql::parse(sql).expect("it parses");
        self.change_catalog(|catalog| _ = freshet_sql::define_or_stage(catalog, &statements).expect("it binds")).await;
    }

    /// Returns once the log has the change and all of its build, and gives the first epoch under the new catalog.
    async fn change_catalog(&mut self, change: impl FnOnce(&mut Catalog)) -> Epoch {
        self.change_catalog_beside(change, &Stops::default(), &[]).await
    }

    /// As [`Client::change_catalog`], while views are stopped.
    async fn change_catalog_beside(
        &mut self,
        change: impl FnOnce(&mut Catalog),
        stops: &Stops,
        kept: &[Resumable],
    ) -> Epoch {
        let old = self.catalog.clone();
        let mut new = Catalog { version: self.catalog.version.next(), ..self.catalog.clone() };
        change(&mut new);
        new.note_redefinitions(&self.catalog);
        new.epochs.insert(self.catalog.version, self.catalog_since);
        assert!(!freshet_sharing::lacks_kept(&self.catalog, &new, kept), "nothing is kept of a stopped view");
        let stopped = |team: &TeamId| {
            let is_here = |view: &ViewId| old.replicas(*view).iter().any(|replica| replica.team == *team);
            stops.views.keys().copied().filter(is_here).collect()
        };
        // It is planned afresh for each attempt, since a loan may have ended. Any one of the attempts may succeed.
        let new = loop {
            let (uplink, status) = (self.world.uplink(&mut self.dice), self.world.status().unwrap_or_default());
            let newest = uplink.cluster().newest().unwrap_or_default();
            if newest.has_built(new.version)
                && let Some(made) = self.read_catalog(newest.catalog).await
            {
                self.acknowledged = self.acknowledged.max(newest.epoch);
                self.catalog_since = newest.catalog.since;
                break made;
            }
            let loans = self.read_kept(status.kept.iter().filter(|kept| kept.lent_until.is_some())).await;
            let (mut new, kept) = (new.clone(), [kept, &loans.unwrap_or_default()].concat());
            match freshet_sharing::update_teams(&old, &mut new, |_| false, stopped, &kept) {
                _ if newest.catalog.version == new.version => {}
                Ok((build, teams)) => {
                    let (block, tables) = (Block::pack(&new.encode()), table_rules(&new));
                    timeout(PATIENCE, uplink.alter(old.version, block, tables, build, teams, None)).await.ok();
                }
                Err(Unplannable::LacksLoans(lenders)) => lenders.into_iter().for_each(|team| uplink.ask_for_loan(team)),
                Err(reason) => panic!("it can't be planned: {reason:?}"),
            }
            self.pause().await;
            // `swap_in` takes the tables as they are afterwards for those at the swap's epoch. Runs with stops don't use it.
            if new.pools.teams.made > 0 && (old.pending.is_empty() || self.expects_stops) {
                self.write().await;
            }
        };
        tracing::info!(version = %new.version, since = %self.catalog_since, replicas = ?new.pools.replicas, "CATALOG");
        self.catalog = new;
        self.catalog_since
    }

    async fn read_catalog(&mut self, catalog: CatalogRef) -> Option<Catalog> {
        let uplink = self.world.uplink(&mut self.dice);
        let bytes = timeout(PATIENCE, uplink.store().read_one(catalog.extent?)).await.ok()?.ok()?;
        Some(Catalog::decode(&bytes).expect("a client wrote it"))
    }

    async fn write(&mut self) {
        if !self.writes_meanwhile {
            return self.pause().await;
        }
        // In tiny steps, a pool without backpressure may be slower than the client, and then a split or a merge never ends.
        // Only there does the client keep its pace, and only after the faults. Until then the backlog grows unchecked.
        let may_pause = self.world.scenario.step_fuel != Fuel::UNLIMITED && self.catalog.find("calls").is_some();
        let is_outrun = |team: &TeamStatus| !team.backpressure && !team.name.is_fork() && team.lag_ms > LAG_MS_MAX;
        if may_pause
            && !self.world.is_stormy()
            && self.world.status().is_some_and(|status| status.teams.iter().any(is_outrun))
        {
            sleep(Duration::from_secs(2)).await;
        }
        let (name, operation) = self.dice.pick(&[
            (if self.catalog.find("calls").is_some() { "calls" } else { "moves" }, Operation::Insert),
            ("moves", Operation::Insert),
            ("ports", Operation::Insert),
            ("ports", Operation::Delete),
        ]);
        let (most, values) = if name != "ports" { (self.batch_rows, 1000) } else { (4, 5) };
        let rows = (0..self.dice.within(1..most)).map(|_| [self.dice.within(0..PORTS), self.dice.within(0..values)]);
        let rows: Vec<[i64; 2]> = rows.collect();
        for &[port, value] in &rows {
            match (name, operation) {
                ("moves", _) => self.tables.moves.push([port, value]),
                ("calls", _) => self.tables.calls.push([port, value]),
                (_, Operation::Delete) => _ = self.tables.zones.remove(&port),
                _ => _ = self.tables.zones.insert(port, value),
            }
        }
        let Some(Relation::Table(table)) = self.catalog.find(name) else { panic!("there is no table {name}") };
        let altered = self.catalog.tables[&table].alterations.version;
        let slice = |rows: &[[i64; 2]]| {
            let column =
                |at: usize| array_of(Type::Int8, &rows.iter().map(|row| Value::Int(row[at])).collect::<Vec<_>>());
            (Block::pack(&encode_slice(&[column(0), column(1)])), rows.len() as u32)
        };
        self.batches += 1;
        self.acknowledged = loop {
            let uplink = self.world.uplink(&mut self.dice);
            let write = Write {
                table,
                altered,
                operation,
                slices: rows.chunks(3).map(slice).collect(),
                event_times: Default::default(),
            };
            let sequence = Sequence { producer: "client".into(), first: self.batches, last: self.batches };
            let upload = Upload::of(Some(sequence), write);
            let verdict = async { uplink.ingest(upload, uplink.admit("client".into(), 0).await?).await };
            match timeout(PATIENCE, verdict).await {
                Ok(Ok(Verdict::Applied(epoch) | Verdict::Duplicate(epoch))) => break epoch,
                _ => self.pause().await,
            }
        };
        self.timeline.push((self.acknowledged, self.tables.clone()));
    }

    async fn check_all(&mut self) {
        for view in &VIEWS {
            while !self.check(view).await {
                self.pause().await;
            }
        }
    }

    /// Whether the view could be read. It must be right if it could.
    async fn check(&mut self, view: &View) -> bool {
        self.show(view).await.is_some()
    }

    /// As [`Self::check`], and gives the epoch that was read.
    async fn show(&mut self, view: &View) -> Option<Epoch> {
        let Some(Relation::View(id)) = self.catalog.find(view.name) else { panic!("there is no view {}", view.name) };
        let pools = self.catalog.serving_replicas(id).into_iter().map(|replica| replica.team);
        let uplink = self.world.uplink(&mut self.dice).among(pools);
        let codec = Codec::rows(&vec![Type::Int8; self.catalog.views[&id].columns.len()]);
        let read = async {
            let is_skipped = |at: &Sealed| self.catalog.replicas(id).iter().any(|it| at.skipped_by.contains(&it.team));
            let will_do = |it: &Sealed| it.epoch >= self.acknowledged && !is_skipped(it);
            let newest = uplink.until(|cluster| cluster.newest().filter(will_do)).await;
            let (mut contents, mut all) = (uplink.contents(Source::View(id), newest.epoch), Changes::default());
            while let Some(pages) = contents.next().await? {
                all.extend(pages.iter().flat_map(|page| Changes::read(page)));
            }
            Ok((newest.epoch, all.consolidate()))
        };
        match timeout(PATIENCE, read).await {
            Ok(Ok((epoch, rows))) => {
                let encode = |row: Vec<i64>| codec.encode_values(&row.into_iter().map(Value::Int).collect::<Vec<_>>());
                let expected: Vec<_> = (view.answer)(&self.tables).into_iter().map(encode).collect();
                let expected = Changes::net(expected.iter().map(|row| (&row[..], 1)));
                assert!(rows == expected, "wrong contents of {} after batch {}", view.name, self.batches);
                Some(epoch)
            }
            Err(_) | Ok(Err(Unread::TooOld)) => None,
            Ok(Err(Unread::Failed(_))) if self.expects_stops => None,
            Ok(Err(unread)) => panic!("{} can't be read: {unread:?}", view.name),
        }
    }
}
