//! The figures and the verdict of a run, from the records of all its shards.

use anyhow::{Context, Result, ensure};
use freshet_client::{Rebalance, SlowEpoch, Usage};
use serde::Serialize;

use crate::{
    Checks, Options, Record,
    freshness::{Freshness, Percentiles},
    meter::{Readings, Role, Sample},
    record::{Audience, NEVER, Resumptions, Sent},
    verify::{self, Input, Verdict},
};

/// A fault's figures cover the events due from a second before it until the next one, but no more than this.
const FAULT_SECONDS_MAX: usize = 30;

#[derive(Debug, Serialize)]
pub struct Report {
    pub options: Options,
    pub views: usize,
    /// Acknowledged.
    pub events: u64,
    pub seconds: f64,
    pub batches: usize,
    pub retried_batches: usize,
    pub abandoned_batches: usize,
    pub abandoned_events: u64,
    pub extra_snapshots: u64,
    pub resumptions: Resumptions,
    pub freshness: Option<Percentiles>,
    pub freshness_by_minute: Vec<Option<Percentiles>>,
    pub freshness_by_second: Vec<Option<Percentiles>>,
    pub faults: Vec<FaultFigures>,
    pub cost: Cost,
    pub rebalances: Vec<Rebalance>,
    /// The slowest first.
    pub slow_epochs: Vec<SlowEpoch>,
    pub samples: Vec<Sample>,
    pub verdict: Verdict,
}

#[derive(Debug, Serialize)]
pub struct FaultFigures {
    pub second: usize,
    pub label: String,
    pub freshness: Option<Percentiles>,
}

#[derive(Debug, Serialize)]
pub struct Cost {
    pub events_per_cpu_second: f64,
    /// The same for each tenth of the events. It falls if the cost grows with the history.
    pub events_per_cpu_second_by_tenth: Vec<f64>,
    pub state_bytes_per_event: f64,
    pub written_bytes_per_event: f64,
    /// Sums over the processes; for memory, of their peaks.
    pub workers: Usage,
    pub gateways: Usage,
    pub coordinators: Usage,
    /// The busiest worker's CPU time over the mean.
    pub worker_imbalance: f64,
    /// The same for their state at the end.
    pub state_imbalance: f64,
    pub state_bytes: u64,
}

impl Report {
    /// Works out the figures, and recomputes the answers as `checks` says.
    pub async fn judge(records: &[Record], checks: &Checks) -> Result<Report> {
        let first =
            records.iter().find(|record| record.cluster.is_some()).context("the record of shard 0 is missing")?;
        let (options, cluster) = (&first.options, first.cluster.as_ref().expect("it was just found"));
        let mut shards: Vec<_> = records.iter().map(|record| record.shard.index).collect();
        shards.sort_unstable();
        ensure!(
            shards.into_iter().eq(0..first.shard.count),
            "expected one record of each of {} shards",
            first.shard.count
        );
        ensure!(records.iter().all(|record| record.options == *options), "the shards were given different options");

        let (acknowledged, abandoned): (Vec<&Sent>, Vec<_>) =
            records.iter().flat_map(|record| &record.sent).partition(|batch| batch.epoch != NEVER);
        let audiences: Vec<&Audience> = records.iter().map(|record| &record.audience).collect();
        let input = Input::new(&acknowledged, options.producers.get());
        let verdict = verify::judge(options, input, abandoned.is_empty(), cluster, &audiences, checks).await?;

        let arrivals = audiences.iter().flat_map(|audience| &audience.arrivals);
        let freshness = Freshness::new(records.iter().flat_map(|record| &record.sent), arrivals);
        let by =
            |width| (0..freshness.seconds()).step_by(width).map(|from| freshness.during(from..from + width)).collect();
        let mut marks: Vec<_> = first.marks.iter().map(|mark| (mark.at_ms as usize / 1000, &mark.label)).collect();
        marks.sort();
        let faults = marks.iter().map(|&(second, label)| {
            let next = marks.iter().map(|mark| mark.0).find(|&other| other > second + 1).map(|other| other - 1);
            let end = next.unwrap_or(usize::MAX).min(second + FAULT_SECONDS_MAX);
            FaultFigures { second, label: label.clone(), freshness: freshness.during(second.saturating_sub(1)..end) }
        });
        let events = acknowledged.iter().map(|batch| batch.rows).sum();
        let mut resumptions = Resumptions::default();
        audiences.iter().for_each(|audience| resumptions += audience.resumptions);
        let mut slow_epochs = Vec::from_iter(cluster.readings.slow_epochs.values().cloned());
        slow_epochs.sort_by_key(|slow| std::cmp::Reverse(slow.duration_ms));
        Ok(Report {
            slow_epochs,
            options: options.clone(),
            views: cluster.views,
            events,
            seconds: cluster.elapsed_ms as f64 / 1000.0,
            batches: acknowledged.len(),
            retried_batches: acknowledged.iter().filter(|batch| batch.attempts > 1).count(),
            abandoned_batches: abandoned.len(),
            abandoned_events: abandoned.iter().map(|batch| batch.rows).sum(),
            extra_snapshots: audiences.iter().map(|audience| audience.extra_snapshots).sum(),
            resumptions,
            freshness: freshness.during(0..freshness.seconds()),
            freshness_by_minute: by(60),
            freshness_by_second: by(1),
            faults: faults.collect(),
            cost: Cost::new(&cluster.readings, &acknowledged),
            rebalances: cluster.readings.rebalances.clone(),
            samples: cluster.readings.samples.clone(),
            verdict,
        })
    }
}

impl Cost {
    fn new(readings: &Readings, acknowledged: &[&Sent]) -> Cost {
        let events: u64 = acknowledged.iter().map(|batch| batch.rows).sum();
        let of =
            |role| readings.processes.values().filter(move |account| account.role == role).map(|account| account.used);
        let [workers, gateways, coordinators] =
            [Role::Worker, Role::Gateway, Role::Coordinator].map(|role| sum(of(role)));
        let busiest = of(Role::Worker).map(|used| used.cpu_ms).max().unwrap_or(0);
        let total = sum([workers, gateways, coordinators]);
        Cost {
            events_per_cpu_second: events as f64 * 1000.0 / total.cpu_ms as f64,
            events_per_cpu_second_by_tenth: by_tenth(&readings.samples, acknowledged),
            state_bytes_per_event: readings.state_bytes as f64 / events as f64,
            written_bytes_per_event: total.store_bytes_written as f64 / events as f64,
            workers,
            gateways,
            coordinators,
            worker_imbalance: busiest as f64 * of(Role::Worker).count() as f64 / workers.cpu_ms as f64,
            state_imbalance: readings.state_imbalance,
            state_bytes: readings.state_bytes,
        }
    }

    pub fn total(&self) -> Usage {
        sum([self.workers, self.gateways, self.coordinators])
    }
}

/// The events a CPU-second in each tenth of the events. Between two samples, events are taken to cost alike.
fn by_tenth(samples: &[Sample], acknowledged: &[&Sent]) -> Vec<f64> {
    let mut batches: Vec<_> = acknowledged.iter().map(|batch| (batch.epoch, batch.rows)).collect();
    batches.sort_unstable();
    let total = batches.iter().map(|&(_, rows)| rows).sum::<u64>() as f64;
    let (mut batches, mut computed) = (batches.into_iter().peekable(), 0);
    // How many events had been computed at each sample, and for how many milliseconds of CPU.
    let mut points = vec![(0.0, 0.0)];
    for sample in samples {
        while let Some((_, rows)) = batches.next_if(|&(epoch, _)| epoch <= sample.visible_epoch) {
            computed += rows;
        }
        points.push((computed as f64, sample.cpu_ms as f64));
    }
    let cpu_ms_at = |tenth: u32| {
        let events = total * f64::from(tenth) / 10.0;
        let pair = points.windows(2).find(|pair| pair[1].0 >= events && pair[1].0 > pair[0].0)?;
        let [(events_before, cpu_before), (events_after, cpu_after)] = [pair[0], pair[1]];
        Some(cpu_before + (cpu_after - cpu_before) * (events - events_before) / (events_after - events_before))
    };
    (0..10).map_while(|tenth| Some(total * 100.0 / (cpu_ms_at(tenth + 1)? - cpu_ms_at(tenth)?))).collect()
}

fn sum(usages: impl IntoIterator<Item = Usage>) -> Usage {
    usages.into_iter().fold(Usage::default(), |a, b| Usage {
        cpu_ms: a.cpu_ms + b.cpu_ms,
        memory_bytes: a.memory_bytes + b.memory_bytes,
        store_reads: a.store_reads + b.store_reads,
        store_writes: a.store_writes + b.store_writes,
        store_bytes_written: a.store_bytes_written + b.store_bytes_written,
    })
}
