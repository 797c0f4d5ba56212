//! One shard's run, from the first statement to the final answers.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use freshet_client::{Client, Epoch, Error, Format, Producer, Row};
use freshet_tidewater::{Share, View};
use futures::{StreamExt, stream};
use indicatif::{HumanCount, ProgressBar};
use tokio::{
    sync::oneshot,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use crate::{
    Options, Record, Shard,
    meter::Meter,
    pace::{Pace, Rendezvous, SHARDS_TABLE},
    producers::Lane,
    record::{NEVER, Observed, Sent},
    schedule,
    subscribers::Subscribers,
    workload::{self, Workload},
};

const INITIAL_BATCH_ROWS: usize = 100_000;
const SAMPLE_PAUSE: Duration = Duration::from_secs(1);
const SELECTS_AT_ONCE: usize = 16;

/// Creates the tables and views and loads the initial rows. Returns how long the views took to create.
///
/// With `replace`, tables of the same names are dropped first, and all that reads them.
pub async fn set_up(client: &Client, options: &Options, replace: bool) -> Result<Duration> {
    let workload = workload::choose(options)?;
    let tables = workload.tables();
    client.status().await?;
    if replace {
        let create = workload.create_tables();
        let names = create.lines().filter_map(|statement| statement.split(' ').nth(2)).chain([SHARDS_TABLE]);
        client.sql(&names.map(|name| format!("DROP TABLE IF EXISTS {name} CASCADE;")).collect::<String>()).await?;
    }
    let created = client.sql(&workload.create_tables()).await;
    created.context("can't create the tables (--replace drops those of an earlier run)")?;
    let began = Instant::now();
    let views: String = workload.views().iter().map(View::create).collect();
    client.sql(&[workload.create_building_blocks(false), &views].concat()).await.context("can't create the views")?;
    let creation = began.elapsed();

    let mut producer = Producer::new(client.clone(), unique_name());
    let mut loaded = 0;
    for (&table, rows) in tables.iter().enumerate().filter_map(|(n, table)| Some((table, workload.initial_rows(n)?))) {
        for first in (0..rows.num_rows()).step_by(INITIAL_BATCH_ROWS) {
            let rows = rows.slice(first, INITIAL_BATCH_ROWS.min(rows.num_rows() - first));
            loaded = producer.send(&workload::encode(table, &rows, Format::Arrow)).await?.epoch;
        }
    }
    wait_until_visible(client, loaded).await;
    Ok(creation)
}

/// Plays one shard. `started` is told the moment at which the first event is due.
pub async fn drive(
    client: &Client,
    options: &Options,
    shard: Shard,
    progress: &ProgressBar,
    started: oneshot::Sender<Instant>,
) -> Result<Record> {
    let (workload, run) = (workload::choose(options)?, unique_name());
    progress.set_message("connecting");
    let mut rendezvous = if shard.count > 1 { Some(Rendezvous::open(client, shard, &run).await?) } else { None };
    let subscribers = Subscribers::connect(client, options, &workload.views(), shard).await?;
    let agreed = match &mut rendezvous {
        Some(rendezvous) => Some(rendezvous.agree_on_start().await?),
        None => None,
    };
    let mut meter = if shard.index == 0 { Some(Meter::start(client).await?) } else { None };
    let start = agreed.unwrap_or_else(Instant::now);
    subscribers.start_clock(start);
    let _ = started.send(start);

    let lanes = shard.part_of(options.producers.get()).count() * workload.tables().len();
    let pace = Arc::new(Pace::new(lanes, options.per_minute(), shard));
    let load = async {
        let others = async {
            let Some(rendezvous) = &mut rendezvous else { return Ok(0) };
            rendezvous.keep_pace(&pace).await
        };
        let (sent, last) = tokio::try_join!(produce(client, options, &workload, shard, &pace, start, &run), others)?;
        let last = sent.iter().map(|batch| batch.epoch).filter(|&epoch| epoch != NEVER).fold(last, Epoch::max);
        timeout(options.grace, wait_until_visible(client, last)).await.context("the last epoch was never computed")?;
        let elapsed_ms = start.elapsed().as_millis() as u64;
        anyhow::Ok((sent, last, elapsed_ms, subscribers.finish(last, options.grace).await))
    };
    let (sent, last, elapsed_ms, audience) = tokio::select! {
        outcome = load => outcome?,
        never = observe(meter.as_mut(), &pace, options, start, progress) => match never {},
    };

    let mut cluster = None;
    if let Some(mut meter) = meter {
        // The processes report what they have used a few times a second.
        sleep(SAMPLE_PAUSE).await;
        meter.sample(start.elapsed().as_millis() as u64).await;
        progress.set_message("reading the answers");
        let answers = read_answers(client, &workload.views(), last).await;
        cluster = Some(Observed { elapsed_ms, readings: meter.readings, answers });
    }
    Ok(Record { options: options.clone(), shard, sent, audience, cluster, marks: Vec::new() })
}

async fn produce(
    client: &Client,
    options: &Options,
    workload: &Arc<dyn Workload>,
    shard: Shard,
    pace: &Arc<Pace>,
    start: Instant,
    run: &str,
) -> Result<Vec<Sent>> {
    let mut lanes = JoinSet::new();
    let count = options.producers.get();
    for producer in shard.part_of(count) {
        let client = Arc::new(client.preferring(producer as usize));
        for table in 0..workload.tables().len() {
            let lane = Lane {
                index: lanes.len(),
                table,
                share: Share { index: producer, count },
                name: format!("{run}-{producer}-{table}"),
                client: client.clone(),
                workload: workload.clone(),
                options: options.clone(),
                pace: pace.clone(),
                start,
            };
            lanes.spawn(lane.run());
        }
    }
    let mut sent = Vec::new();
    while let Some(outcome) = lanes.join_next().await {
        sent.extend(outcome??);
    }
    Ok(sent)
}

async fn observe(
    mut meter: Option<&mut Meter>,
    pace: &Pace,
    options: &Options,
    start: Instant,
    progress: &ProgressBar,
) -> std::convert::Infallible {
    let total = schedule::phases(options).last().map_or(0, |phase| phase.events.end);
    progress.set_length(total);
    progress.reset_elapsed();
    let mut ticks = tokio::time::interval_at(start + SAMPLE_PAUSE, SAMPLE_PAUSE);
    loop {
        ticks.tick().await;
        progress.set_position(pace.frontier().min(total));
        let Some(meter) = &mut meter else { continue };
        meter.sample(start.elapsed().as_millis() as u64).await;
        if let [.., before, now] = &meter.readings.samples[..] {
            let elapsed_ms = (now.at_ms - before.at_ms).max(1);
            let rate = HumanCount(now.ingested_rows.saturating_sub(before.ingested_rows) * 1000 / elapsed_ms);
            let cores = (now.cpu_ms - before.cpu_ms) as f64 / elapsed_ms as f64;
            progress.set_message(format!("{}, {} ms behind, {rate} events/s, {cores:.1} cores", now.state, now.lag_ms));
        }
    }
}

async fn wait_until_visible(client: &Client, epoch: Epoch) {
    while !client.status().await.is_ok_and(|status| status.visible_epoch >= epoch) {
        sleep(Duration::from_millis(20)).await;
    }
}

async fn read_answers(client: &Client, views: &[View], last: Epoch) -> BTreeMap<String, Result<Vec<Row>, String>> {
    let read = async |name: String| {
        let mut attempts = 0..30;
        loop {
            match client.select(&format!("SELECT * FROM {name}"), last).await {
                Err(Error::Unavailable { .. }) if attempts.next().is_some() => sleep(SAMPLE_PAUSE).await,
                answer => return (name, answer.map(|reply| reply.rows).map_err(|error| error.to_string())),
            }
        }
    };
    stream::iter(views).map(|view| read(view.name.clone())).buffer_unordered(SELECTS_AT_ONCE).collect().await
}

/// A producer's name that no earlier run has used.
fn unique_name() -> String {
    format!("bench-{:08x}", rand::random::<u32>())
}
