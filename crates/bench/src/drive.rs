//! One shard's run, from the first statement to the final answers.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use freshet_client::{Client, Epoch, Error, Format, Producer, Row};
use futures::{StreamExt, stream};
use indicatif::{HumanCount, ProgressBar};
use tokio::{
    sync::oneshot,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use crate::{
    Checks, Options, Record, Shard,
    meter::Meter,
    pace::{Pace, Rendezvous, SHARDS_TABLE},
    producers::Lane,
    record::{NEVER, Observed, Sent, WallClock},
    schedule,
    source::Source,
    subscribers::Subscribers,
    workload,
};

const SAMPLE_PAUSE: Duration = Duration::from_secs(1);
const SELECTS_AT_ONCE: usize = 16;

/// Creates the tables and views and loads the initial rows. Returns how long the views took to create.
///
/// With `replace`, tables of the same names are dropped first, and all that reads them.
pub async fn set_up(client: &Client, options: &Options, replace: bool) -> Result<Duration> {
    let source = Source::open(options)?;
    client.status().await?;
    if replace {
        let tables = source.table_names()?;
        let names = tables.iter().map(String::as_str).chain([SHARDS_TABLE]);
        client.sql(&names.map(|name| format!("DROP TABLE IF EXISTS {name} CASCADE;")).collect::<String>()).await?;
    }
    let created = client.sql(&source.create_tables()).await;
    created.context("can't create the tables (--replace drops those of an earlier run)")?;
    let began = Instant::now();
    client.sql(&source.create_views()).await.context("can't create the views")?;
    let creation = began.elapsed();
    if let Some(pool) = &options.pool {
        let set = |view: &String| format!("ALTER MATERIALIZED VIEW \"{view}\" SET (pool = '{pool}');");
        let views = crate::folder::names_created(&source.create_views(), &["materialized", "view"])?;
        client.sql(&views.iter().map(set).collect::<String>()).await.context("can't move the views")?;
    }

    let mut producer = Producer::new(client.clone(), unique_name());
    let mut loaded = 0;
    for (index, table) in source.tables(client).await?.iter().enumerate() {
        for rows in source.initial_rows(index, table)? {
            loaded = producer.send(&workload::encode(&table.name, &rows?, Format::Arrow)).await?.epoch;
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
    checks: &Checks,
    progress: &ProgressBar,
    started: oneshot::Sender<Instant>,
) -> Result<Record> {
    let (source, run) = (Source::open(options)?, unique_name());
    progress.set_message("connecting");
    let mut rendezvous = if shard.count > 1 { Some(Rendezvous::open(client, shard, &run).await?) } else { None };
    let tables = source.tables(client).await?;
    let subscribers = Subscribers::connect(client, options, &source.shown_views(), shard).await?;
    let agreed = match &mut rendezvous {
        Some(rendezvous) => Some(rendezvous.agree_on_start().await?),
        None => None,
    };
    let mut meter = if shard.index == 0 { Some(Meter::start(client).await?) } else { None };
    let (start, since_1970) = agreed.unwrap_or((Instant::now(), UNIX_EPOCH.elapsed()?));
    let started_at_ms = since_1970.as_millis() as u64;
    let shift_ms = source.shift_ms(started_at_ms);
    subscribers.start_clock(start);
    let _ = started.send(start);

    let pace = Arc::new(Pace::new(shard.part_of(options.producers.get()).count() * tables.len(), options, shard));
    let mut lanes = Vec::new();
    for producer in shard.part_of(options.producers.get()) {
        let client = Arc::new(client.preferring(producer as usize));
        for (table_index, table) in tables.iter().enumerate() {
            lanes.push(Lane {
                index: lanes.len(),
                table_index,
                table: table.clone(),
                producer,
                name: format!("{run}-{producer}-{table_index}"),
                client: client.clone(),
                reader: source.reader(table_index, table, producer, options, shard, shift_ms)?,
                options: options.clone(),
                pace: pace.clone(),
                start,
            });
        }
    }
    let load = async {
        let others = async {
            let Some(rendezvous) = &mut rendezvous else { return Ok(0) };
            rendezvous.keep_pace(&pace).await
        };
        let (sent, last) = tokio::try_join!(produce(lanes), others)?;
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
        let views = source.views_to_read(options, checks);
        let mut answers = read_answers(client, views, source.answer_rows_max(), shift_ms.is_some(), last).await;
        let wall_clock = shift_ms.map(|shift_ms| WallClock { shift_ms, read_at: take_times(&mut answers) });
        cluster = Some(Observed {
            views: source.view_count(),
            sample: source.sample_of_views(checks),
            elapsed_ms,
            readings: meter.readings,
            answers,
            wall_clock,
        });
    }
    Ok(Record { options: options.clone(), shard, started_at_ms, sent, audience, cluster, marks: Vec::new() })
}

async fn produce(lanes: Vec<Lane>) -> Result<Vec<Sent>> {
    let mut lanes: JoinSet<_> = lanes.into_iter().map(Lane::run).collect();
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

/// Reads the views at the last epoch. Those with more than `rows_max` rows are left out. `with_times` adds what [`take_times`]
/// takes.
async fn read_answers(
    client: &Client,
    views: Vec<String>,
    rows_max: Option<usize>,
    with_times: bool,
    last: Epoch,
) -> BTreeMap<String, Result<Vec<Row>, String>> {
    let limit = rows_max.map_or(String::new(), |rows| format!(" LIMIT {}", rows + 1));
    let read = async |name: String| {
        let (mut query, mut attempts) = (format!("SELECT * FROM \"{name}\"{limit}"), 0..30);
        if with_times {
            query = format!(
                "SELECT v.*, (extract(epoch FROM now()) * 1e6)::bigint::text FROM (SELECT 1) one \
                 LEFT JOIN (SELECT *, true AS \"is a row\" FROM ({query}) v) v ON true"
            );
        }
        loop {
            match client.select(&query, last).await {
                Err(Error::Unavailable { .. }) if attempts.next().is_some() => sleep(SAMPLE_PAUSE).await,
                Ok(reply) if rows_max.is_some_and(|rows| reply.rows.len() > rows) => return None,
                answer => return Some((name, answer.map(|reply| reply.rows).map_err(|error| error.to_string()))),
            }
        }
    };
    let answers = stream::iter(views).map(read).buffer_unordered(SELECTS_AT_ONCE);
    answers.filter_map(std::future::ready).collect().await
}

/// Takes the last two columns off the answers: whether the row is one of the view, and the time at which it was read.
fn take_times(answers: &mut BTreeMap<String, Result<Vec<Row>, String>>) -> BTreeMap<String, String> {
    let take = |(name, answer): (&String, &mut Result<Vec<Row>, String>)| {
        let rows = answer.as_mut().ok()?;
        let time = rows.first()?.last()?.as_str()?.to_owned();
        rows.retain_mut(|row| row.split_off(row.len() - 2)[0] == true);
        Some((name.clone(), time))
    };
    answers.iter_mut().filter_map(take).collect()
}

/// A producer's name that no earlier run has used.
fn unique_name() -> String {
    format!("bench-{:08x}", rand::random::<u32>())
}
