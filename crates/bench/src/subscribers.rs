//! Real subscribers, each on a connection of its own. All note when they came to hold each epoch and check that their
//! stream has no gap. Only a few read the rows, so that one process can be many thousands.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use freshet_client::{Client, Epoch, Heading, Kind, Replica, Subscription};
use freshet_tidewater::View;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use crate::{
    Options, Shard,
    record::{Arrival, Audience, NEVER, Resumptions, digest},
    skimmer::Skimmer,
};

/// The subscribers with the lowest numbers keep their rows, to be compared with the final answers.
const KEEPING_ROWS: u64 = 200;
/// More would overflow a gateway's queue of connections to accept.
const CONNECTING_MAX: usize = 128;
const SNAPSHOT_WAIT_MAX: Duration = Duration::from_secs(60);

pub struct Subscribers {
    shared: Arc<Shared>,
    reading: JoinSet<Subscriber>,
    stalled: Vec<Subscriber>,
    stop: watch::Sender<bool>,
}

#[derive(Default)]
struct Shared {
    start: OnceLock<Instant>,
    /// How many subscribers went from one epoch to another in each millisecond.
    arrivals: Mutex<BTreeMap<(Epoch, Epoch, u64), u64>>,
    /// The epoch that each reader holds, or `NEVER` once it has failed.
    held: Vec<AtomicU64>,
}

enum Reader {
    Skimming(Skimmer),
    Keeping(Box<Subscription>, Replica),
}

struct Subscriber {
    reader: Reader,
    epoch: Epoch,
    snapshots: u64,
    resumptions: Resumptions,
    breach: Option<String>,
}

impl Subscribers {
    /// Returns once each of the shard's subscribers has its snapshot.
    pub async fn connect(client: &Client, options: &Options, views: &[View], shard: Shard) -> Result<Subscribers> {
        let (client, dashboard) = (Arc::new(client.clone()), View::draw_dashboards(views, options.seed));
        let first_stalled = options.subscribers - (options.subscribers as f64 * options.stalled_share) as u64;
        let connect = |number: u64| {
            // Counted within the shard, or a shard might use only one of the gateways.
            let (gateway, views) = ((number / shard.count) as usize, dashboard(number));
            let reader = if number >= KEEPING_ROWS && client.gateways().iter().all(|url| url.scheme() == "http") {
                Reader::Skimming(Skimmer::new(client.clone(), gateway, &views, number >= first_stalled))
            } else {
                Reader::Keeping(Subscription::new(client.preferring(gateway), &views).into(), Replica::default())
            };
            let mut subscriber =
                Subscriber { reader, epoch: 0, snapshots: 0, resumptions: Resumptions::default(), breach: None };
            async move {
                timeout(SNAPSHOT_WAIT_MAX, subscriber.advance()).await.context(
                    "a subscriber got no snapshot\nhint: A process holds only so many files. Add gateways, or shards.",
                )??;
                anyhow::Ok((number, subscriber))
            }
        };
        let readers = shard.part_of(first_stalled).map(|_| 0.into()).collect();
        let mut all = Subscribers {
            shared: Arc::new(Shared { held: readers, ..Shared::default() }),
            reading: JoinSet::new(),
            stalled: Vec::new(),
            stop: watch::Sender::new(false),
        };
        let mut connecting = stream::iter(shard.part_of(options.subscribers)).map(connect).buffered(CONNECTING_MAX);
        while let Some((number, subscriber)) = connecting.try_next().await? {
            if number < first_stalled {
                all.reading.spawn(subscriber.read(all.reading.len(), all.shared.clone(), all.stop.subscribe()));
            } else {
                all.stalled.push(subscriber);
            }
        }
        Ok(all)
    }

    pub fn start_clock(&self, start: Instant) {
        self.shared.start.get_or_init(|| start);
    }

    /// Waits up to `grace` for all readers to hold `last`, and hangs up.
    pub async fn finish(self, last: Epoch, grace: Duration) -> Audience {
        let caught_up = async {
            while self.shared.held.iter().any(|held| held.load(Relaxed) < last) {
                sleep(Duration::from_millis(50)).await;
            }
        };
        let _ = timeout(grace, caught_up).await;
        self.stop.send_replace(true);
        let mut audience = Audience::default();
        for subscriber in self.reading.join_all().await {
            self.shared.note(subscriber.epoch, NEVER);
            audience.extra_snapshots += subscriber.snapshots - 1;
            audience.resumptions += subscriber.resumptions;
            audience.breaches.extend(subscriber.breach);
            if subscriber.epoch < last {
                audience.stragglers += 1;
            } else if let Reader::Keeping(_, replica) = subscriber.reader {
                audience
                    .holdings
                    .extend(replica.views().iter().map(|(name, view)| (name.clone(), digest(view.rows()))));
            }
        }
        let arrivals = std::mem::take(&mut *self.shared.arrivals.lock().unwrap());
        let arrival = |((after, epoch, at_ms), subscribers)| Arrival { after, epoch, at_ms, subscribers };
        Audience { arrivals: arrivals.into_iter().map(arrival).collect(), ..audience }
    }
}

impl Shared {
    fn note(&self, after: Epoch, epoch: Epoch) {
        if let Some(start) = self.start.get() {
            let at_ms = start.elapsed().as_millis() as u64;
            *self.arrivals.lock().unwrap().entry((after, epoch, at_ms)).or_default() += 1;
        }
    }
}

impl Reader {
    fn connections(&self) -> u32 {
        match self {
            Reader::Skimming(skimmer) => skimmer.connections,
            Reader::Keeping(subscription, _) => subscription.connections(),
        }
    }
}

impl Subscriber {
    async fn read(mut self, index: usize, shared: Arc<Shared>, mut stop: watch::Receiver<bool>) -> Subscriber {
        let follow = async {
            loop {
                let (after, began, snapshots) = (self.epoch, Instant::now(), self.snapshots);
                let connections = self.reader.connections();
                while self.epoch == after {
                    if let Err(error) = self.advance().await {
                        return error;
                    }
                }
                if self.reader.connections() > connections {
                    self.resumptions += Resumptions::one(self.snapshots > snapshots, began.elapsed());
                }
                shared.note(after, self.epoch);
                shared.held[index].store(self.epoch, Relaxed);
            }
        };
        self.breach = tokio::select! {
            biased;
            error = follow => Some(format!("{error:#}")),
            _ = stop.changed() => None,
        };
        shared.held[index].store(NEVER, Relaxed);
        self
    }

    async fn advance(&mut self) -> Result<()> {
        let Heading { kind, after, epoch } = match &mut self.reader {
            Reader::Skimming(skimmer) => skimmer.next().await?,
            Reader::Keeping(subscription, replica) => {
                let message = Box::pin(subscription.next()).await?;
                replica.apply(&message)?;
                message.heading()
            }
        };
        match kind {
            Kind::End => bail!("a subscription was ended at epoch {epoch}"),
            Kind::Snapshot => self.snapshots += 1,
            Kind::Delta | Kind::Progress => ensure!(self.snapshots > 0, "a stream did not begin with a snapshot"),
        }
        let follows = epoch >= self.epoch && after.is_none_or(|after| after == self.epoch);
        ensure!(follows, "a {kind:?} of epoch {epoch} does not follow epoch {}", self.epoch);
        self.epoch = epoch;
        Ok(())
    }
}
