//! Trucks that move over geofences, with many maps open.
//!
//! It starts a cluster, and adds to its work phase by phase: storing the positions, the join with the fences, the maps, and
//! maps that are dragged. Each phase prints its CPU time and freshness. Every row that a map gets is checked, and so are the
//! join and every map's rows at the end. `scripts/bench-maps` builds and runs it.

mod postgis;
mod world;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use freshet_client::{Batch, Client, Format, Message, Producer, Row, Subscription};
use freshet_launch::{Cluster, Layout, Role};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use hdrhistogram::Histogram;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use world::{BATCHES_A_SECOND, World, is_shown};

const TABLES: &str = "
    CREATE TABLE fences (id INT PRIMARY KEY, area geometry(Polygon, 4326));
    CREATE TABLE trucks (id INT PRIMARY KEY, batch INT NOT NULL, place geometry(Point, 4326))";
const VIEWS: &str = "
    CREATE MATERIALIZED VIEW inside AS
    SELECT t.id AS truck, f.id AS fence FROM trucks t JOIN fences f ON ST_Covers(f.area, t.place);
    CREATE MATERIALIZED VIEW totals AS SELECT count(*) AS pairs, sum(truck::int8 * fence)::int8 AS products FROM inside";
const BATCHES_IN_FLIGHT_MAX: usize = 32;

#[derive(Parser)]
struct Flags {
    #[arg(long, default_value = "target/release/freshet")]
    binary: PathBuf,
    #[command(flatten)]
    world: World,
    #[arg(long, default_value_t = 5_000)]
    maps: u64,
    /// How often a map wants news, at most
    #[arg(long, default_value = "250ms", value_parser = humantime::parse_duration)]
    every: Duration,
    /// New viewports a second, in the last phase
    #[arg(long, default_value_t = 20)]
    drags: u32,
    /// Each has one thread
    #[arg(long, default_value_t = 4)]
    workers: usize,
    /// Keep the workers on these cores, such as 0-3
    #[arg(long)]
    worker_cores: Option<String>,
    #[arg(long)]
    gateway_cores: Option<String>,
    #[arg(long, default_value = "15s", value_parser = humantime::parse_duration)]
    phase: Duration,
    /// The connection string of a PostGIS to compare with
    #[arg(long)]
    postgis: Option<String>,
}

/// What all tasks share.
struct Run {
    client: Client,
    world: World,
    every: Duration,
    /// When the first batch after the load was due.
    start: Instant,
    /// The milliseconds from when a position was due until a map had it, in this phase.
    freshness: Mutex<Histogram<u64>>,
    /// The greatest lag of the join in this phase, in milliseconds.
    join_lag: AtomicU64,
    /// The newest batch that a map has shown.
    newest: AtomicU64,
    /// The last batch and its epoch, once the trucks have stopped.
    end: watch::Sender<Option<(u64, u64)>>,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let (flags, directory) = (Flags::parse(), tempfile::tempdir()?);
    if let Some(address) = &flags.postgis {
        postgis::measure(address, flags.world).await?;
    }
    let layout =
        Layout { workers: flags.workers, threads: 1, gateways: 1, ..Layout::new(&flags.binary, directory.path()) };
    let mut cluster = Cluster::start(layout).await?;
    for (role, cores) in [(Role::Worker, &flags.worker_cores), (Role::Gateway, &flags.gateway_cores)] {
        for (name, cores) in cluster.running(role).iter().zip(cores.iter().cycle()) {
            let id = cluster.process_id(name)?.to_string();
            ensure!(std::process::Command::new("taskset").args(["-apc", cores, &id]).output()?.status.success());
        }
    }
    let (client, world) = (cluster.client(), flags.world);
    load(&client, world).await?;
    let (freshness, end) = (Histogram::new(2)?.into(), watch::Sender::new(None));
    let [join_lag, newest] = Default::default();
    let run =
        Arc::new(Run { client, world, every: flags.every, start: Instant::now(), freshness, join_lag, newest, end });
    let (stop, stopped) = watch::channel(false);
    let producer = tokio::spawn(run.clone().produce(stopped));

    let pause = async || sleep(flags.phase).await;
    // One map shows the freshness from the start.
    let mut maps = vec![tokio::spawn(run.clone().show(0))];
    run.measure("storing", pause()).await?;
    run.client.sql(VIEWS).await?;
    tokio::spawn(run.clone().watch_join());
    run.measure("and the join", pause()).await?;
    for map in 1..flags.maps {
        maps.push(tokio::spawn(run.clone().show(map)));
        sleep(Duration::from_millis(1)).await;
    }
    run.measure("and the maps", pause()).await?;
    println!("  first rows of a new viewport: {}", describe(&run.measure("and dragging", run.drag(&flags)).await??));

    stop.send_replace(true);
    let (batch, epoch) = producer.await??;
    run.end.send_replace(Some((batch, epoch)));
    let totals = run.client.select("TABLE totals", epoch).await?.rows.concat();
    ensure!(totals == world.totals(batch), "the join is wrong, so the run has no score");
    let places = Vec::from_iter((0..world.trucks).map(|truck| world.place(truck, World::last_report(truck, batch))));
    for (map, held) in (0..).zip(try_join_all(maps).await?) {
        let viewport = world.viewport(map);
        let trucks = (0..world.trucks).filter(|truck| is_shown(viewport, places[*truck as usize]));
        let expected = BTreeMap::from_iter(trucks.map(|truck| (truck, World::last_report(truck, batch))));
        ensure!(held? == expected, "map {map} is wrong, so the run has no score");
    }
    println!("the join's {} pairs and all {} maps are right", totals[0], flags.maps);
    Ok(())
}

async fn load(client: &Client, world: World) -> Result<()> {
    client.sql(&format!("{TABLES} WITH (version_column = 'batch')")).await?;
    let mut producer = Producer::new(client.clone(), "load");
    for first in (0..world.fences).step_by(1000) {
        producer.send(&Batch::new("fences", Format::Csv, world.fences(first..world.fences.min(first + 1000)))).await?;
    }
    for batch in 0..BATCHES_A_SECOND {
        producer.send(&Batch::new("trucks", Format::Csv, world.positions(batch))).await?;
    }
    Ok(())
}

fn describe(times: &Histogram<u64>) -> String {
    let [median, p99, worst] = [0.5, 0.99, 1.0].map(|share| times.value_at_quantile(share));
    format!("p50 {median} ms, p99 {p99} ms, at worst {worst} ms")
}

impl Run {
    fn due(&self, batch: u64) -> Instant {
        self.start + Duration::from_millis(batch.saturating_sub(BATCHES_A_SECOND) * 1000 / BATCHES_A_SECOND)
    }

    /// Sends each batch when it is due, without waiting for the one before. Returns the last, and its epoch.
    async fn produce(self: Arc<Self>, stopped: watch::Receiver<bool>) -> Result<(u64, u64)> {
        let send = |batch: u64| {
            let run = self.clone();
            async move {
                sleep_until(run.due(batch)).await;
                // The version column puts the batches in order, so each has a producer of its own.
                let mut producer = Producer::new(run.client.clone(), format!("batch {batch}"));
                let positions = Batch::new("trucks", Format::Csv, run.world.positions(batch));
                anyhow::Ok((batch, producer.send(&positions).await?.epoch))
            }
        };
        let batches = stream::iter((BATCHES_A_SECOND..).take_while(|_| !*stopped.borrow()));
        let acks: Vec<(u64, u64)> = batches.map(send).buffered(BATCHES_IN_FLIGHT_MAX).try_collect().await?;
        Ok(acks.into_iter().fold((0, 0), |last, (batch, epoch)| (batch, epoch.max(last.1))))
    }

    fn subscribe(&self, map: u64) -> Subscription {
        let [[west, south], [east, north]] = self.world.viewport(map);
        let viewport = format!("ST_MakeEnvelope({west}, {south}, {east}, {north}, 4326)");
        let query = format!("SELECT id, batch, ST_X(place), ST_Y(place) FROM trucks WHERE place && {viewport}");
        Subscription::new(self.client.clone(), &[""; 0]).query("map", &query).every(Some(self.every))
    }

    /// Follows a map until the trucks have stopped. Returns the last batch of each truck on it.
    async fn show(self: Arc<Self>, map: u64) -> Result<BTreeMap<u64, u64>> {
        let (mut subscription, mut held, viewport) = (self.subscribe(map), BTreeMap::new(), self.world.viewport(map));
        let number = |row: &Row, column: usize| row[column].as_u64().context("it is no number");
        loop {
            let (epoch, rows, is_news) = match subscription.next().await? {
                Message::Snapshot { epoch, mut views, .. } => {
                    held.clear();
                    (epoch, views.remove("map").context("a snapshot has the map")?.rows, false)
                }
                Message::Delta { epoch, mut views, .. } => {
                    let delta = views.remove("map").unwrap_or_default();
                    delta.delete.iter().try_for_each(|row| number(row, 0).map(|truck| _ = held.remove(&truck)))?;
                    (epoch, delta.put, true)
                }
                Message::Progress { epoch, .. } => (epoch, Vec::new(), false),
                Message::End { reason, error, .. } => bail!("map {map} has ended: {reason} {error:?}"),
            };
            for row in rows {
                let (truck, batch) = (number(&row, 0)?, number(&row, 1)?);
                let place = self.world.place(truck, batch);
                ensure!(row[2..] == place && is_shown(viewport, place), "map {map} got {row:?}");
                held.insert(truck, batch);
                self.newest.fetch_max(batch, Relaxed);
                if is_news {
                    self.freshness
                        .lock()
                        .expect("no task panics")
                        .record(self.due(batch).elapsed().as_millis() as u64)?;
                }
            }
            if self.end.borrow().is_some_and(|(_, last)| epoch >= last) {
                return Ok(held);
            }
        }
    }

    async fn watch_join(self: Arc<Self>) -> Result<()> {
        let mut subscription = Subscription::new(self.client.clone(), &["totals"]);
        loop {
            self.join_lag.fetch_max(subscription.next().await?.lag_ms().unwrap_or(0), Relaxed);
        }
    }

    /// Opens viewports that nobody has, for one phase. Returns the milliseconds until their first rows.
    async fn drag(&self, flags: &Flags) -> Result<Histogram<u64>> {
        let (start, mut times) = (Instant::now(), Histogram::new(2)?);
        let open = async |turn: u32| {
            let due = start + Duration::from_secs(1) * turn / flags.drags;
            sleep_until(due).await;
            let first = self.subscribe(flags.maps + u64::from(turn)).next().await?;
            ensure!(matches!(first, Message::Snapshot { .. }), "a new viewport got {first:?}");
            Ok(due.elapsed().as_millis() as u64)
        };
        for took in try_join_all((0..flags.drags * flags.phase.as_secs() as u32).map(open)).await? {
            times.record(took)?;
        }
        Ok(times)
    }

    /// Lets the cluster settle, and prints what a phase costs.
    async fn measure<T>(&self, name: &str, phase: impl Future<Output = T>) -> Result<T> {
        let cpu_ms = async || {
            let status = self.client.status().await?;
            anyhow::Ok([status.workers.iter().map(|worker| worker.usage.cpu_ms).sum(), status.gateway_usage.cpu_ms])
        };
        sleep(Duration::from_secs(5)).await;
        self.freshness.lock().expect("no task panics").reset();
        self.join_lag.store(0, Relaxed);
        let (before, began, first) = (cpu_ms().await?, Instant::now(), self.newest.load(Relaxed));
        let outcome = phase.await;
        let (after, seconds) = (cpu_ms().await?, began.elapsed().as_secs_f64());
        let rate = ((self.newest.load(Relaxed) - first) * self.world.trucks / BATCHES_A_SECOND) as f64 / seconds;
        let [workers, gateway] = [0, 1].map(|role| {
            let cores = (after[role] - before[role]) as f64 / 1000.0 / seconds;
            format!("{cores:.2} cores ({:.1} µs a position)", cores * 1e6 / rate)
        });
        let (freshness, lag) = (describe(&self.freshness.lock().expect("no task panics")), self.join_lag.load(Relaxed));
        println!("{name}: {rate:.0} positions a second, workers {workers}, gateway {gateway}");
        println!("  freshness {freshness}; the join's lag at worst {lag} ms");
        Ok(outcome)
    }
}
