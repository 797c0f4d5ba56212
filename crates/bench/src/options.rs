//! What a run is to do. All shards of a run have the same options, and its records keep them.

use std::{
    num::{NonZeroU64, NonZeroUsize},
    path::PathBuf,
    str::FromStr,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use freshet_client::Format;
use serde::{Deserialize, Serialize};

use crate::{folder::Folder, schedule};

/// Enough for a table that changes five times a second to keep all its changes, if the events span two minutes.
const DEFAULT_STEPS: u64 = 600;

#[derive(clap::Parser, Clone, Debug, PartialEq, Serialize, Deserialize)]
#[command(about = None, next_help_heading = "Load")]
pub struct Options {
    /// The views: standard, core, families-N, bounded, bi or nexmark-qN
    #[arg(long, default_value = "standard")]
    pub mix: String,
    /// In place of a mix, a folder with schema.sql, views.sql and Parquet files under data/
    #[arg(long, value_name = "DIR", conflicts_with_all = ["mix", "hot_share"])]
    pub workload: Option<PathBuf>,
    /// Move all views to these pools before the load begins, such as east,west
    #[arg(long, value_name = "POOLS")]
    pub pool: Option<String>,
    /// Events a second, on a fixed schedule; or `max`, for as many as the cluster takes
    #[arg(long, default_value = "100k")]
    pub rate: Rate,
    /// How long a fixed rate is kept up [default: a minute, or to the end of a --workload]
    #[arg(long, value_parser = humantime::parse_duration)]
    pub duration: Option<Duration>,
    /// How many events `--rate max` sends [default: 60M, or all of a --workload]
    #[arg(long, value_parser = count)]
    pub events: Option<u64>,
    /// `--rate max` sends a --workload in steps of this many events, and changes to a keyed table that are in different
    /// steps never share an epoch. 0 lets them [default: the folder's own setting, or a 600th of the events]
    #[arg(long, value_name = "EVENTS", value_parser = count, requires = "workload")]
    pub step: Option<u64>,
    /// Begin with this load, such as 5M:10m, and abandon what is still unsent at its end
    #[arg(long, value_name = "RATE:DURATION")]
    pub overload: Option<Overload>,
    /// Events in a minute of event time [default: the rate, or with `max` a sixtieth of the events]
    #[arg(long, value_parser = count)]
    pub per_minute: Option<u64>,
    #[arg(long, default_value = "1")]
    pub seed: u64,
    /// The share of the events that fall on one key, which changes during the run
    #[arg(long, default_value = "0", value_parser = share)]
    pub hot_share: f64,
    /// arrow, ndjson or csv
    #[arg(long, default_value = "arrow")]
    pub format: Format,
    /// Each sends its part of every table, to one gateway
    #[arg(long, default_value = "2")]
    pub producers: NonZeroU64,
    /// How often a producer sends what is due
    #[arg(long, default_value = "50ms", value_parser = humantime::parse_duration)]
    pub tick: Duration,
    /// How many batches of one table a producer may have unacknowledged. When they are all out, what falls due waits
    #[arg(long, default_value = "16")]
    pub in_flight: NonZeroUsize,
    /// Each has a connection of its own
    #[arg(long, default_value = "100", value_parser = count)]
    pub subscribers: u64,
    /// The share of the subscribers that stop reading. They do not count for freshness
    #[arg(long, default_value = "0", value_parser = share)]
    pub stalled_share: f64,
    /// How long after the schedule's end to wait for acknowledgements, and then again for results
    #[arg(long, default_value = "2m", value_parser = humantime::parse_duration)]
    pub grace: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rate {
    PerSecond(u64),
    Max,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Overload {
    pub per_second: u64,
    pub duration: Duration,
}

/// One of the processes that play a run together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub index: u64,
    pub count: u64,
}

impl Options {
    /// Fills in what depends on the `--workload` folder, if there is one.
    pub fn fit_to_workload(&mut self) -> Result<()> {
        let Some(path) = &self.workload else { return Ok(()) };
        let folder = Folder::open(path)?;
        let available = folder.events();
        let events = *self.events.get_or_insert(available);
        match self.rate {
            Rate::Max => self.step = self.step.or(folder.step()).or(Some(events.div_ceil(DEFAULT_STEPS))),
            Rate::PerSecond(_) => self.step = None,
        }
        let needed = schedule::phases(self).last().map_or(0, |phase| phase.events.end);
        ensure!(needed <= available, "the run needs {needed} events, and {} has {available}", folder.path().display());
        Ok(())
    }

    /// How many events the run sends after any overload.
    pub fn event_count(&self) -> u64 {
        match (self.rate, self.duration, self.events) {
            (Rate::PerSecond(rate), Some(duration), _) => (duration.as_secs_f64() * rate as f64) as u64,
            (_, _, Some(events)) => events,
            (Rate::PerSecond(rate), None, None) => rate * 60,
            (Rate::Max, _, None) => 60_000_000,
        }
    }

    /// How many events make a minute of event time.
    pub fn per_minute(&self) -> u64 {
        let by_rate = match self.rate {
            Rate::PerSecond(rate) => rate,
            Rate::Max => self.event_count().div_ceil(60),
        };
        self.per_minute.unwrap_or(by_rate).max(1)
    }
}

impl Default for Options {
    fn default() -> Options {
        clap::Parser::parse_from(["bench"])
    }
}

impl Shard {
    pub const ONLY: Shard = Shard { index: 0, count: 1 };

    /// Its part of the producers or subscribers.
    pub fn part_of(self, total: u64) -> impl Iterator<Item = u64> {
        (self.index..total).step_by(self.count as usize)
    }
}

impl FromStr for Shard {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Shard> {
        let (index, count) = text.split_once('/').context("expected INDEX/COUNT, such as 0/3")?;
        let shard = Shard { index: index.parse()?, count: count.parse()? };
        ensure!(shard.index < shard.count, "shards are numbered from 0");
        Ok(shard)
    }
}

impl FromStr for Rate {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Rate> {
        if text == "max" { Ok(Rate::Max) } else { rate(text).map(Rate::PerSecond) }
    }
}

impl FromStr for Overload {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Overload> {
        let (per_second, duration) = text.split_once(':').context("expected RATE:DURATION")?;
        Ok(Overload { per_second: rate(per_second)?, duration: humantime::parse_duration(duration)? })
    }
}

/// Such as 40000, 40k or 1.5M.
fn count(text: &str) -> Result<u64> {
    let number = text.replace('k', "e3").replace('M', "e6").parse::<f64>().ok();
    Ok(number.filter(|number| (0.0..1e15).contains(number)).context("expected a count, such as 500, 40k or 2M")? as u64)
}

fn rate(text: &str) -> Result<u64> {
    Some(count(text)?).filter(|&rate| rate > 0).context("a rate must be at least 1")
}

fn share(text: &str) -> Result<f64> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).context("expected a number from 0 to 1")
}
