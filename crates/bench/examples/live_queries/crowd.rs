//! A process full of subscribers. It follows its queries until it is sent the run's history, and then judges what it saw.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use freshet_client::patience::{FIRST_MESSAGE_WAIT_MAX, SILENCE_MAX, reconnect_pause};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::data::{Data, Page, digest};
use crate::login::Login;
use crate::{Latencies, now_ms};

/// Each subscriber's rows are checked at her first message, at the first after she resumed, at her last, and at one in
/// so many of the others.
const CHECKED_ONE_IN: u32 = 40;

/// What the crowd is told at the end.
#[derive(Serialize, Deserialize)]
pub struct History {
    /// For each batch, when it was due and the epoch that acknowledged it.
    pub batches: Vec<(u64, u64)>,
    /// When each phase began and ended.
    pub phases: Vec<(u64, u64)>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Verdict {
    /// For each phase: from when a batch was due until a subscriber held it.
    pub freshness: Vec<Latencies>,
    /// From a subscriber's last message on one connection to her first new epoch on the next.
    pub gaps: Latencies,
    pub later_snapshots: u64,
    pub checked: u64,
    pub wrong: u64,
}

#[derive(Default)]
pub struct Follower {
    rows: HashMap<u64, u64>,
    /// When she got each new epoch.
    pub arrivals: Vec<(u64, u64)>,
    /// An epoch, and the digest of her rows at it.
    pub samples: Vec<(u64, u64)>,
    gaps: Vec<u64>,
    snapshots: u64,
}

#[derive(Deserialize)]
struct Message<'a> {
    #[serde(rename = "type")]
    kind: &'a str,
    epoch: u64,
    after: Option<u64>,
    views: Option<Views>,
}

#[derive(Deserialize)]
struct Views {
    q: Rows,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Rows {
    #[serde(alias = "put")]
    rows: Vec<(u64, u64)>,
    delete: Vec<(u64,)>,
}

impl Follower {
    /// Reads one connection until it breaks, or until its first rows if `is_probe`. An error is the gateway's mistake.
    pub async fn read(&mut self, gateway: SocketAddr, token: &str, page: Page, is_probe: bool) -> Result<()> {
        let mut url = freshet_client::Url::parse("http://gateway/v1/subscribe")?;
        url.query_pairs_mut().append_pair("query.q", &page.sql());
        if let Some((_, epoch)) = self.arrivals.last() {
            url.query_pairs_mut().append_pair("after", &epoch.to_string());
        }
        let request = format!(
            "GET /v1/subscribe?{} HTTP/1.0\r\nauthorization: Bearer {token}\r\n\r\n",
            url.query().unwrap_or_default()
        );
        let Ok(mut socket) = TcpStream::connect(gateway).await else { return Ok(()) };
        socket.write_all(request.as_bytes()).await.ok();
        let (mut lines, mut line, mut is_first) = (BufReader::with_capacity(2048, socket), Vec::new(), true);
        loop {
            line.clear();
            let patience = if is_first { FIRST_MESSAGE_WAIT_MAX } else { SILENCE_MAX };
            if !matches!(timeout(patience, lines.read_until(b'\n', &mut line)).await, Ok(Ok(1..)))
                || !line.ends_with(b"\n")
            {
                ensure!(!is_probe, "a new query got no rows, but \"{}\"", String::from_utf8_lossy(&line));
                return Ok(());
            }
            if line.starts_with(b"{") && self.apply(&line, is_first)? {
                is_first = false;
                if is_probe {
                    return Ok(());
                }
            }
        }
    }

    /// Returns whether the message brought a new epoch.
    fn apply(&mut self, line: &[u8], is_first: bool) -> Result<bool> {
        let (message, last): (Message, _) = (serde_json::from_slice(line)?, self.arrivals.last().copied());
        let held = last.map(|(_, epoch)| epoch);
        match message.kind {
            "snapshot" => {
                self.rows.clear();
                self.snapshots += 1;
            }
            "delta" if message.after == held => {}
            "progress" if held.is_none_or(|held| held >= message.epoch) => return Ok(false),
            "progress" => {}
            _ => bail!("at epoch {held:?} came {}", String::from_utf8_lossy(line)),
        }
        let Rows { rows, delete } = message.views.map(|views| views.q).unwrap_or_default();
        for (id,) in delete {
            self.rows.remove(&id);
        }
        self.rows.extend(rows);
        self.arrivals.push((now_ms(), message.epoch));
        if is_first || rand::random_ratio(1, CHECKED_ONE_IN) {
            self.sample();
        }
        self.gaps.extend(last.filter(|_| is_first).map(|(time, _)| now_ms() - time));
        Ok(true)
    }

    fn sample(&mut self) {
        let rows = digest(self.rows.iter().map(|(id, late_s)| (*id, *late_s)));
        self.samples.extend(self.arrivals.last().map(|(_, epoch)| (*epoch, rows)));
    }

    /// Counts her samples, and those that are wrong.
    pub fn check(&self, page: Page, oracle: impl Fn(Page, u64) -> u64, history: &History, verdict: &mut Verdict) {
        for (epoch, rows) in &self.samples {
            let batches = history.batches.partition_point(|(_, acknowledged)| acknowledged <= epoch);
            verdict.checked += 1;
            verdict.wrong += u64::from(oracle(page, batches as u64) != *rows);
        }
    }

    fn measure(&self, history: &History, verdict: &mut Verdict) {
        for ((start, end), freshness) in history.phases.iter().zip(&mut verdict.freshness) {
            for (due, epoch) in history.batches.iter().filter(|(due, _)| (start..end).contains(&due)) {
                // What never came counts as coming now.
                let arrival = self.arrivals.get(self.arrivals.partition_point(|(_, held)| held < epoch));
                freshness.record(arrival.map_or_else(now_ms, |(time, _)| *time).saturating_sub(*due));
            }
        }
        for gap in &self.gaps {
            verdict.gaps.record(*gap);
        }
        verdict.later_snapshots += self.snapshots.saturating_sub(1);
    }
}

/// The subscribers with these numbers arrive evenly over `ramp`.
pub async fn run(
    data: Data,
    gateways: Vec<SocketAddr>,
    login: &Login,
    numbers: std::ops::Range<u64>,
    ramp: Duration,
) -> Result<()> {
    let (stop, stopped) = watch::channel(());
    let follow = |number: u64| {
        let (gateways, token, mut stopped) = (gateways.clone(), login.jwt(number, data.page(number))?, stopped.clone());
        let arrival = ramp.mul_f64((number - numbers.start) as f64 / (numbers.end - numbers.start) as f64);
        anyhow::Ok(tokio::spawn(async move {
            let (mut follower, mut gateway) = (Follower::default(), number as usize);
            let follow = async {
                sleep(arrival).await;
                loop {
                    follower.read(gateways[gateway % gateways.len()], &token, data.page(number), false).await?;
                    gateway += rand::random_range(1..gateways.len().max(2));
                    sleep(reconnect_pause()).await;
                }
            };
            let outcome: Result<()> = tokio::select! { failed = follow => failed, _ = stopped.changed() => Ok(()) };
            follower.sample();
            outcome.map(|()| (data.page(number), follower))
        }))
    };
    let followers: Vec<_> = numbers.clone().map(follow).collect::<Result<_>>()?;
    let mut history = Vec::new();
    tokio::io::stdin().read_to_end(&mut history).await?;
    stop.send_replace(());
    let (history, oracle): (History, _) = (serde_json::from_slice(&history)?, data.oracle());
    let mut verdict = Verdict { freshness: vec![Latencies::default(); history.phases.len()], ..Verdict::default() };
    for follower in followers {
        let (page, follower) = follower.await??;
        follower.measure(&history, &mut verdict);
        follower.check(page, &oracle, &history, &mut verdict);
    }
    println!("{}", serde_json::to_string(&verdict)?);
    Ok(())
}
