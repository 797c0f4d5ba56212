//! What the cluster's processes use, from their own accounts in the status.
//!
//! A process that is killed takes its last fraction of a second with it, and standby coordinators are not listed.

use std::collections::BTreeMap;

use freshet_client::{Client, Epoch, Rebalance, SlowEpoch, Status, Usage};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Coordinator,
    Worker,
    Gateway,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Readings {
    pub processes: BTreeMap<String, Account>,
    pub samples: Vec<Sample>,
    pub late_rows: u64,
    pub state_bytes: u64,
    /// The most state that one worker had at the end, over the mean.
    pub state_imbalance: f64,
    pub rebalances: Vec<Rebalance>,
    /// Every slow epoch of the run that a status has listed.
    pub slow_epochs: BTreeMap<Epoch, SlowEpoch>,
}

/// One name's use during the run, over all its restarts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Account {
    pub role: Role,
    /// `memory_bytes` is the peak.
    pub used: Usage,
    #[serde(skip)]
    last: Usage,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample {
    pub at_ms: u64,
    pub state: String,
    pub lag_ms: u64,
    pub visible_epoch: Epoch,
    pub epoch_interval_ms: u64,
    pub workers_needed: u32,
    /// The busiest worker's share of busy time, and the mean.
    pub busy: [f64; 2],
    pub state_bytes: u64,
    pub ingested_rows: u64,
    pub cpu_ms: u64,
    pub worker_memory_bytes: u64,
    pub gateway_memory_bytes: u64,
}

pub struct Meter {
    gateways: Vec<Client>,
    /// What the status said before the run.
    baseline: Status,
    pub readings: Readings,
}

impl Meter {
    pub async fn start(client: &Client) -> anyhow::Result<Meter> {
        let baseline = client.status().await?;
        let mut meter = Meter { gateways: client.each_gateway().collect(), baseline, readings: Readings::default() };
        meter.sample(0).await;
        meter.readings.samples.clear();
        meter.readings.processes.values_mut().for_each(|account| account.used = Usage::default());
        Ok(meter)
    }

    pub async fn sample(&mut self, at_ms: u64) {
        let patience = std::time::Duration::from_millis(800);
        let asked = self.gateways.iter().map(|gateway| async {
            let status = tokio::time::timeout(patience, gateway.status()).await.ok()?.ok()?;
            Some((gateway.gateways()[0].authority(), status))
        });
        let statuses: Vec<_> = join_all(asked).await.into_iter().flatten().collect();
        let Some((_, newest)) = statuses.iter().max_by_key(|(_, status)| status.sealed_epoch) else { return };
        let readings = &mut self.readings;
        statuses.iter().for_each(|(name, status)| readings.charge(Role::Gateway, name, status.gateway_usage));
        newest.workers.iter().for_each(|worker| readings.charge(Role::Worker, &worker.name, worker.usage));
        newest.coordinator.iter().for_each(|name| readings.charge(Role::Coordinator, name, newest.coordinator_usage));

        readings.late_rows = readings.late_rows.max(newest.late_rows.saturating_sub(self.baseline.late_rows));
        readings.state_bytes = newest.workers.iter().map(|worker| worker.state_bytes).sum();
        let states = newest.workers.iter().filter(|worker| worker.vnodes > 0).map(|worker| worker.state_bytes);
        readings.state_imbalance =
            (states.clone().max().unwrap_or(0) * states.count() as u64) as f64 / readings.state_bytes.max(1) as f64;
        for rebalance in newest.rebalances.iter().filter(|rebalance| rebalance.epoch > self.baseline.sealed_epoch) {
            readings.rebalances.retain(|known| (known.epoch, &known.worker) != (rebalance.epoch, &rebalance.worker));
            readings.rebalances.push(rebalance.clone());
        }
        let slow_epochs = newest.slow_epochs.iter().filter(|slow| slow.epoch > self.baseline.sealed_epoch);
        readings.slow_epochs.extend(slow_epochs.map(|slow| (slow.epoch, slow.clone())));
        let busy = || newest.workers.iter().filter(|worker| worker.vnodes > 0).map(|worker| worker.busy);
        let live_workers = newest.workers.iter().filter(|worker| worker.state != "down");
        readings.samples.push(Sample {
            at_ms,
            state: newest.state.clone(),
            lag_ms: newest.lag_ms,
            visible_epoch: newest.visible_epoch,
            epoch_interval_ms: newest.epoch_interval_ms,
            workers_needed: newest.workers_needed,
            busy: [busy().fold(0.0, f64::max), busy().sum::<f64>() / busy().count().max(1) as f64],
            state_bytes: readings.state_bytes,
            ingested_rows: newest.ingested_rows.saturating_sub(self.baseline.ingested_rows),
            cpu_ms: readings.processes.values().map(|account| account.used.cpu_ms).sum(),
            worker_memory_bytes: live_workers.map(|worker| worker.usage.memory_bytes).sum(),
            gateway_memory_bytes: statuses.iter().map(|(_, status)| status.gateway_usage.memory_bytes).sum(),
        });
    }
}

impl Readings {
    fn charge(&mut self, role: Role, name: &str, now: Usage) {
        // A new leader lists a process before it has heard from it.
        if now.cpu_ms == 0 {
            return;
        }
        let new = || Account { role, used: Usage::default(), last: Usage::default() };
        let Account { used, last, .. } = self.processes.entry(name.to_owned()).or_insert_with(new);
        if now.cpu_ms < last.cpu_ms / 2 {
            // It has restarted.
            *last = Usage::default();
        } else if now.cpu_ms < last.cpu_ms {
            // This gateway's news is older than the last one's.
            return;
        }
        used.cpu_ms += now.cpu_ms - last.cpu_ms;
        used.store_reads += now.store_reads.saturating_sub(last.store_reads);
        used.store_writes += now.store_writes.saturating_sub(last.store_writes);
        used.store_bytes_written += now.store_bytes_written.saturating_sub(last.store_bytes_written);
        used.memory_bytes = used.memory_bytes.max(now.memory_bytes);
        *last = now;
    }
}
