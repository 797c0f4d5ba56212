//! A crowd of subscribers, each with a JWT and a live query of her own, over one large view that keeps changing.
//!
//! It starts a cluster and measures, in turn: a steady state with newcomers, lookups over HTTP, lookups over PostgreSQL's
//! protocol, and the death of a gateway. Freshness is measured throughout, and answers are checked. `scripts/bench-live`
//! builds and runs it.

mod crowd;
mod data;
mod login;
mod lookups;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use freshet_client::{Batch, Client, Format, Producer, Token};
use freshet_launch::{Cluster, Layout, free_address};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::process::{Child, Command};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crowd::{Follower, History, Verdict};
use data::{BATCHES_A_SECOND, DDL, Data, Page};
use login::Login;

/// Each is an open file.
const SUBSCRIBERS_A_PROCESS: u64 = 10_000;
const LOADED_ROWS_A_BATCH: u64 = 50_000;
const BATCHES_IN_FLIGHT_MAX: usize = 32;
const NEWCOMER_GAP: Duration = Duration::from_millis(20);

#[derive(Parser)]
struct Flags {
    #[arg(long, default_value = "target/release/freshet")]
    binary: PathBuf,
    #[command(flatten)]
    data: Data,
    #[arg(long, default_value_t = 40_000)]
    subscribers: u64,
    #[arg(long, default_value_t = 4)]
    gateways: usize,
    #[arg(long, default_value_t = 4)]
    workers: usize,
    /// Lookups a second, all on one gateway
    #[arg(long, default_value_t = 20_000)]
    lookups: u32,
    /// How long each phase lasts, and how long the subscribers take to arrive
    #[arg(long, default_value = "15s", value_parser = humantime::parse_duration)]
    phase: Duration,
    /// Be a process of the crowd, from this subscriber on
    #[arg(long, hide = true)]
    first_subscriber: Option<u64>,
    #[arg(long, hide = true)]
    address: Vec<SocketAddr>,
    #[arg(long, hide = true, default_value = ".")]
    keys: PathBuf,
}

/// How often each value occurred.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Latencies(BTreeMap<u64, u64>);

impl Latencies {
    fn record(&mut self, value: u64) {
        *self.0.entry(value).or_default() += 1;
    }

    fn add(&mut self, other: &Latencies) {
        for (value, count) in &other.0 {
            *self.0.entry(*value).or_default() += count;
        }
    }

    fn count(&self) -> u64 {
        self.0.values().sum()
    }

    /// `per_ms` is how many of its units make a millisecond.
    fn describe(&self, per_ms: f64) -> String {
        let quantile = |share: f64| {
            let (rank, mut seen) = ((self.count() as f64 * share).ceil() as u64, 0);
            let reached = self.0.iter().find(|(_, count)| {
                seen += **count;
                seen >= rank
            });
            reached.map_or(0.0, |(value, _)| *value as f64 / per_ms)
        };
        format!("p50 {} ms, p99 {} ms, at worst {} ms", quantile(0.5), quantile(0.99), quantile(1.0))
    }
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().expect("the clock is past 1970").as_millis() as u64
}

#[tokio::main(worker_threads = 3)]
async fn main() -> Result<()> {
    let flags = Flags::parse();
    if let Some(first) = flags.first_subscriber {
        let numbers = first..flags.subscribers.min(first + SUBSCRIBERS_A_PROCESS);
        return crowd::run(flags.data, flags.address, &Login::open(&flags.keys)?, numbers, flags.phase).await;
    }
    let (directory, postgres, data) = (tempfile::tempdir()?, free_address()?, flags.data);
    let layout = Layout {
        workers: flags.workers,
        gateways: flags.gateways,
        environment: vec![
            ("FRESHET_JWT_KEYS".into(), Login::create(directory.path())?.display().to_string()),
            ("FRESHET_JWT_AUDIENCE".into(), "freshet".into()),
        ],
        gateway_flags: vec![format!("--pg-listen={postgres}")],
        ..Layout::new(&flags.binary, directory.path())
    };
    let mut cluster = Cluster::start(layout).await?;
    let client = cluster.client();
    let began = Instant::now();
    load(&client, data).await?;
    println!("{} rows were loaded in {:.0?}", data.rows, began.elapsed());
    let dispatchers = Token { name: login::ROLE.into(), subscribe: vec!["late".into()], ..Token::default() };
    client.create_token(&dispatchers).await?;
    let gateways: Vec<SocketAddr> =
        client.gateways().iter().map(|url| url.authority().parse()).collect::<Result<_, _>>()?;

    let (stop, stopped) = watch::channel(false);
    let producer = tokio::spawn(produce(client.clone(), data, stopped));
    let mut crowd = spawn_crowd(&flags, &gateways, directory.path())?;
    sleep(flags.phase + Duration::from_secs(3)).await;

    let mut phases = Phases { client: &client, done: Vec::new() };
    let login = Login::open(directory.path())?;
    let (first_rows, newcomers) = phases.run("steady", newcomers(&flags, &gateways, &login)).await?;
    println!("first rows of {} new queries: {}", first_rows.count(), first_rows.describe(10.0));
    for (name, address) in [("lookups over HTTP", gateways[0]), ("lookups over PostgreSQL's protocol", postgres)] {
        let made =
            phases.run(name, lookups::run(data, address, address == postgres, flags.lookups, flags.phase)).await?;
        println!("{name}: {:.0} a second, {}", made.count() as f64 / flags.phase.as_secs_f64(), made.describe(10.0));
    }
    if flags.gateways > 1 {
        let kill = async {
            cluster.kill(&format!("g{}", flags.gateways))?;
            sleep(flags.phase).await;
            Ok(())
        };
        phases.run("a gateway is killed", kill).await?;
    }
    sleep(Duration::from_secs(3)).await;
    stop.send_replace(true);

    let history = History { batches: producer.await??, phases: phases.done.iter().map(|phase| phase.1).collect() };
    let mut verdict = judge(&mut crowd, &history).await?;
    let oracle = data.oracle();
    for (page, newcomer) in newcomers {
        newcomer.check(page, &oracle, &history, &mut verdict);
    }
    for ((name, _, cost), freshness) in phases.done.iter().zip(&verdict.freshness) {
        println!("freshness, {name}: {}; {cost}", freshness.describe(1.0));
    }
    let Verdict { gaps, later_snapshots, checked, wrong, .. } = verdict;
    println!(
        "{} resumptions, {later_snapshots} with a snapshot; without news for {}",
        gaps.count(),
        gaps.describe(1.0)
    );
    println!("{checked} pages were checked, and {wrong} were wrong");
    ensure!(wrong == 0 && checked > 0, "the run has no score");
    Ok(())
}

async fn load(client: &Client, data: Data) -> Result<()> {
    client.sql(DDL).await?;
    let send = |first: u64| async move {
        let csv = data.csv(first..data.rows.min(first + LOADED_ROWS_A_BATCH), 0);
        Producer::new(client.clone(), format!("load {first}")).send(&Batch::new("shipments", Format::Csv, csv)).await
    };
    let acks = stream::iter((0..data.rows).step_by(LOADED_ROWS_A_BATCH as usize)).map(send).buffer_unordered(4);
    let last = acks.try_fold(0, async |last, ack| Ok(ack.epoch.max(last))).await?;
    client.select("SELECT * FROM late WHERE id = 0", last).await?;
    Ok(())
}

/// Sends each batch when it is due, without waiting for the one before. Returns [`History::batches`].
async fn produce(client: Client, data: Data, stopped: watch::Receiver<bool>) -> Result<Vec<(u64, u64)>> {
    let (start, start_ms, client, sent) = (Instant::now(), now_ms(), &client, &watch::Sender::new(0));
    let send = |number: u64| async move {
        let batch = Batch::new("shipments", Format::Csv, data.csv(data.updated_by(number), number));
        let due_ms = number * 1000 / BATCHES_A_SECOND;
        sleep_until(start + Duration::from_millis(due_ms)).await;
        let ack = loop {
            match client.ingest("updates", number, &batch, Duration::from_secs(30)).await {
                Ok(ack) => break ack,
                Err(error) => eprintln!("batch {number} is sent again: {error}"),
            }
            // Those behind a refused batch are refused too. They follow it closely, so that they catch up.
            sleep(Duration::from_millis(10)).await;
            sent.subscribe().wait_for(|sent| sent + 1 >= number).await?;
        };
        sent.send_modify(|sent| *sent = number.max(*sent));
        ensure!(!ack.duplicate, "the epoch of batch {number} is not known");
        Ok((start_ms + due_ms, ack.epoch))
    };
    stream::iter((1..).take_while(|_| !*stopped.borrow())).map(send).buffered(BATCHES_IN_FLIGHT_MAX).try_collect().await
}

fn spawn_crowd(flags: &Flags, gateways: &[SocketAddr], keys: &Path) -> Result<Vec<Child>> {
    let spawn = |first: u64| {
        let mut command = Command::new(std::env::current_exe()?);
        command
            .args(std::env::args().skip(1))
            .args([format!("--first-subscriber={first}"), format!("--keys={}", keys.display())]);
        command.args(gateways.iter().map(|address| format!("--address={address}")));
        Ok(command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn()?)
    };
    (0..flags.subscribers).step_by(SUBSCRIBERS_A_PROCESS as usize).map(spawn).collect()
}

async fn judge(crowd: &mut Vec<Child>, history: &History) -> Result<Verdict> {
    let ask = async |mut child: Child| {
        child.stdin.take().context("it has a pipe")?.write_all(&serde_json::to_vec(history)?).await?;
        serde_json::from_slice::<Verdict>(&child.wait_with_output().await?.stdout).context("some subscribers failed")
    };
    let mut all = Verdict { freshness: vec![Latencies::default(); history.phases.len()], ..Verdict::default() };
    for verdict in try_join_all(crowd.drain(..).map(ask)).await? {
        for (all, part) in all.freshness.iter_mut().zip(&verdict.freshness) {
            all.add(part);
        }
        all.gaps.add(&verdict.gaps);
        all.later_snapshots += verdict.later_snapshots;
        all.checked += verdict.checked;
        all.wrong += verdict.wrong;
    }
    Ok(all)
}

/// Opens queries that nobody has, for one phase. The times to their first rows are in tenths of a millisecond.
async fn newcomers(
    flags: &Flags,
    gateways: &[SocketAddr],
    login: &Login,
) -> Result<(Latencies, Vec<(Page, Follower)>)> {
    let start = Instant::now();
    let open = async |turn: u32| {
        let number = flags.subscribers + 7 * u64::from(turn);
        let (due, page) = (start + NEWCOMER_GAP * turn, flags.data.page(number));
        let jwt = login.jwt(number, page)?;
        sleep_until(due).await;
        let mut follower = Follower::default();
        follower.read(gateways[turn as usize % gateways.len()], &jwt, page, true).await?;
        ensure!(!follower.samples.is_empty(), "a new query could not connect");
        Ok((due.elapsed(), (page, follower)))
    };
    let (mut latencies, mut followers) = (Latencies::default(), Vec::new());
    for (took, follower) in try_join_all((0..flags.phase.div_duration_f32(NEWCOMER_GAP) as u32).map(open)).await? {
        latencies.record(took.as_micros() as u64 / 100);
        followers.push(follower);
    }
    Ok((latencies, followers))
}

struct Phases<'a> {
    client: &'a Client,
    /// Each with its name, its span, and what it cost.
    done: Vec<(&'static str, (u64, u64), String)>,
}

impl Phases<'_> {
    async fn run<T>(&mut self, name: &'static str, phase: impl Future<Output = Result<T>>) -> Result<T> {
        let (start, before) = (now_ms(), self.usage().await);
        let outcome = phase.await?;
        let (end, after) = (now_ms(), self.usage().await);
        let (mut cores, mut bytes) = ([0.0; 2], [0; 2]);
        for (node, (is_gateway, cpu_ms, memory_bytes)) in after {
            let earlier = before.get(&node).map_or(cpu_ms, |usage| usage.1);
            cores[usize::from(is_gateway)] += (cpu_ms - earlier) as f64 / (end - start) as f64;
            bytes[usize::from(is_gateway)] += memory_bytes;
        }
        let [workers, gateways] =
            [0, 1].map(|role| format!("{:.1} cores and {} MB", cores[role], bytes[role] / 1_000_000));
        self.done.push((name, (start, end), format!("gateways {gateways}, workers {workers}")));
        Ok(outcome)
    }

    /// By node: whether it is a gateway, its CPU time, and its memory.
    async fn usage(&self) -> BTreeMap<String, (bool, u64, u64)> {
        let mut nodes = BTreeMap::new();
        for (number, gateway) in self.client.each_gateway().enumerate() {
            let Ok(status) = gateway.status().await else { continue };
            nodes.insert(number.to_string(), (true, status.gateway_usage.cpu_ms, status.gateway_usage.memory_bytes));
            nodes.extend(
                status.workers.into_iter().map(|it| (it.name, (false, it.usage.cpu_ms, it.usage.memory_bytes))),
            );
        }
        nodes
    }
}
