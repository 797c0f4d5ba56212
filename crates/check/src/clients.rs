//! The clients whose requests and replies make up a history. They misbehave on purpose: producers repeat, corrupt and
//! skip batches, and subscribers disconnect, read slowly and join late.

use std::{cell::Cell, time::Duration};

use anyhow::{Context, Result};
use freshet_client::{Batch, Client, Epoch, Error, Format, Message, Subscription};
use futures::future::join_all;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{Answer, Attempt, Change, History, Look, Read, Received, Sent, Stream, VIEWS, model::CREATE_TABLES};

/// The time limit for one request. It is short, so that many outcomes are unknown during a fault, and batches are sent
/// again while their first attempt is still under way.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(50);

/// The settings of one run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Options {
    /// The prefix of the name of every table, view and producer of the run.
    pub prefix: String,
    /// This process's index among those that record together, and their number.
    pub shard: (u64, u64),
    /// The number of producers in each process.
    pub producers: u64,
    pub duration: Duration,
    /// How long to wait after `duration` for the last acknowledgements and results.
    pub grace: Duration,
    pub seed: u64,
    /// The pools that compute the run's views, separated by commas. `None` means the default pool.
    pub pools: Option<String>,
}

/// How a subscriber behaves.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Manner {
    /// Reads every message as soon as it can.
    Prompt,
    /// Disconnects every few messages, and resumes on another gateway.
    Roaming,
    /// Asks for merged deltas, with `every_ms`.
    Paced,
    /// Uses `/v1/fetch` in place of a stream.
    Polling,
    /// Subscribes, reads a few messages, and leaves.
    Visiting,
}

struct Run<'a> {
    client: &'a Client,
    options: &'a Options,
    start: Instant,
    newest_ack: Cell<Epoch>,
    producing: Cell<u64>,
}

/// Prepares the run. Shard 0 creates the tables and views, and the other shards wait until they exist.
pub async fn set_up(client: &Client, options: &Options) -> Result<()> {
    client.status().await?;
    let with = options.pools.as_ref().map_or(String::new(), |pools| format!("WITH (pool = '{pools}')"));
    let views = VIEWS.map(|(name, query)| format!("CREATE MATERIALIZED VIEW @{name} {with} AS {query};")).concat();
    if options.shard.0 == 0 {
        let statements = [CREATE_TABLES, &views].concat().replace('@', &options.prefix);
        return client.sql(&statements).await.map(drop).context("can't create the tables and views");
    }
    let ready = async {
        while client.select(&format!("SELECT * FROM {}{}", options.prefix, VIEWS[0].0), 0).await.is_err() {
            sleep(PAUSE * 4).await;
        }
    };
    timeout(options.grace, ready).await.context("shard 0 has not created the tables\nhint: Give all shards one --name.")
}

/// Drops the run's tables and views.
pub async fn tear_down(client: &Client, options: &Options) -> Result<()> {
    client.status().await?;
    let statements = "DROP TABLE @payments CASCADE; DROP TABLE @accounts CASCADE;".replace('@', &options.prefix);
    Ok(client.sql(&statements).await.map(drop)?)
}

/// Runs this shard's producers, subscribers and readers, and returns everything that they sent and received.
pub async fn record(client: &Client, options: &Options) -> History {
    let run = Run { client, options, start: Instant::now(), newest_ack: 0.into(), producing: options.producers.into() };
    let producers = (0..options.producers).map(|n| run.produce(options.shard.0 * options.producers + n));
    let prompt = (0..client.gateways().len()).map(|gateway| (Manner::Prompt, gateway));
    let others = [Manner::Roaming, Manner::Paced, Manner::Polling].into_iter().zip(0..);
    let streams = prompt.chain(others).map(|(manner, gateway)| run.follow(manner, gateway));
    let (producers, mut streams, visits, reads, looks) =
        tokio::join!(join_all(producers), join_all(streams), run.visit(), run.read(), run.look());
    streams.extend(visits);
    History { options: options.clone(), producers, streams, reads, looks, ended_ms: run.now_ms() }
}

impl Run<'_> {
    fn now_ms(&self) -> u64 {
        self.start.elapsed().as_millis() as u64
    }

    fn is_on(&self) -> bool {
        self.start.elapsed() < self.options.duration
    }

    fn deadline(&self) -> Instant {
        self.start + self.options.duration + self.options.grace
    }

    async fn produce(&self, producer: u64) -> Vec<Sent> {
        let mut rng = StdRng::seed_from_u64(self.options.seed << 20 | producer);
        let (home, mut batches) = (self.client.preferring(producer as usize), Vec::<Sent>::new());
        let producers = self.options.producers * self.options.shard.1;
        while self.is_on() {
            let seq = batches.len() as u64 + 1;
            let change = Change::draw(&mut rng, producer as i64, producers as i64, seq as i64);
            let (attempts, repeat, stale_repeat, spoiled, skipping) = Default::default();
            let mut sent = Sent { producer, seq, change, attempts, repeat, stale_repeat, spoiled, skipping };
            let (mischief, elsewhere) = (rng.random_range(0..30), home.preferring(rng.random_range(0..1000)));
            match mischief {
                0 => sent.spoiled = Some(self.send(&elsewhere, &sent, seq, "not-a-number\n").await),
                1 => sent.skipping = Some(self.send(&elsewhere, &sent, seq + 1_000_000, "").await),
                _ => {}
            }
            while sent.ack().is_none() && Instant::now() < self.deadline() {
                let began_ms = self.now_ms();
                let answer = self.send(&home, &sent, seq, "").await;
                sent.attempts.push(Attempt { began_ms, ended_ms: self.now_ms(), answer });
                sleep(PAUSE.mul_f64(rng.random())).await;
            }
            self.newest_ack.set(self.newest_ack.get().max(sent.ack().map_or(0, |ack| ack.epoch)));
            match (mischief, batches.last_mut()) {
                _ if sent.ack().is_none() => {}
                (2 | 3, _) => sent.repeat = Some(self.send(&elsewhere, &sent, seq, "").await),
                (4, Some(older)) => older.stale_repeat = Some(self.send(&elsewhere, older, older.seq, "").await),
                _ => {}
            }
            batches.push(sent);
        }
        self.producing.set(self.producing.get() - 1);
        batches
    }

    async fn send(&self, client: &Client, sent: &Sent, seq: u64, extra_line: &str) -> Answer {
        let prefix = &self.options.prefix;
        let batch = Batch {
            delete: matches!(sent.change, Change::Delete(_)),
            ..Batch::new(format!("{prefix}{}", sent.change.table()), Format::Csv, sent.change.to_csv() + extra_line)
        };
        match client.ingest(&format!("{prefix}{}", sent.producer), seq, &batch, ATTEMPT_TIMEOUT).await {
            Ok(ack) => Answer::Ack(ack),
            Err(Error::Refused { status, .. }) => Answer::Refused(status),
            Err(Error::Overloaded { retry_after }) => {
                sleep(retry_after).await;
                Answer::Overloaded
            }
            Err(_) => Answer::Unknown,
        }
    }

    async fn follow(&self, manner: Manner, gateway: usize) -> Stream {
        let name = format!("{manner:?} subscriber {}.{gateway}", self.options.shard.0).to_lowercase();
        let (prompt, lasting) = (manner == Manner::Prompt, manner != Manner::Visiting);
        let mut messages = Vec::new();
        let outcome = timeout_at(self.deadline(), self.receive(manner, gateway, &mut messages)).await;
        Stream {
            name,
            prompt,
            lasting,
            messages,
            failure: outcome.ok().and_then(Result::err).map(|error| error.to_string()),
        }
    }

    async fn receive(&self, manner: Manner, gateway: usize, received: &mut Vec<Received>) -> Result<(), Error> {
        let views = VIEWS.map(|(name, _)| format!("{}{name}", self.options.prefix));
        let client = self.client.preferring(gateway);
        let every = (manner == Manner::Paced).then_some(Duration::from_millis(700));
        let mut subscription = Subscription::new(client.clone(), &views).every(every);
        let mut held = None;
        while self.producing.get() > 0 || held < Some(self.newest_ack.get()) {
            let messages = if manner == Manner::Polling {
                sleep(PAUSE * 6).await;
                match client.fetch(&views, held, Duration::from_secs(1)).await {
                    Err(Error::Unavailable { .. } | Error::Overloaded { .. }) => continue,
                    messages => messages?,
                }
            } else {
                vec![subscription.next().await?]
            };
            held = messages.last().map(Message::epoch).or(held);
            let has_ended = matches!(messages.last(), Some(Message::End { .. }));
            received.extend(messages.into_iter().map(|message| Received { at_ms: self.now_ms(), message }));
            match manner {
                _ if has_ended => break,
                Manner::Visiting if received.len() == 5 => break,
                Manner::Roaming if received.len().is_multiple_of(7) => subscription.interrupt(),
                _ => {}
            }
        }
        Ok(())
    }

    async fn visit(&self) -> Vec<Stream> {
        let mut streams = Vec::new();
        while self.is_on() {
            streams.push(self.follow(Manner::Visiting, streams.len()).await);
            sleep(PAUSE * 10).await;
        }
        streams
    }

    async fn read(&self) -> Vec<Read> {
        let mut reads = Vec::new();
        for turn in (0..).take_while(|_| self.is_on()) {
            let (view, min_epoch) = (turn % VIEWS.len(), self.newest_ack.get());
            let query = format!("SELECT * FROM {}{}", self.options.prefix, VIEWS[view].0);
            match timeout(ATTEMPT_TIMEOUT * 2, self.client.preferring(turn / VIEWS.len()).select(&query, min_epoch))
                .await
            {
                Err(_) | Ok(Err(Error::Unavailable { .. } | Error::Overloaded { .. })) => {}
                Ok(reply) => reads.push(Read { view, min_epoch, reply: reply.map_err(|error| error.to_string()) }),
            }
            sleep(PAUSE * 2).await;
        }
        reads
    }

    async fn look(&self) -> Vec<Look> {
        let (mut looks, mut owners) = (Vec::new(), Vec::new());
        while self.options.shard.0 == 0 && self.is_on() {
            let placement = self.client.placement().await.ok().filter(|placement| placement.owners != owners);
            if let Ok(status) = self.client.status().await {
                if let Some(placement) = &placement {
                    owners.clone_from(&placement.owners);
                }
                looks.push(Look { at_ms: self.now_ms(), status, placement });
            }
            sleep(PAUSE * 20).await;
        }
        looks
    }
}
