//! One term of leadership, as a state machine without I/O.
//!
//! Messages only change what it knows. It acts in two steps: [`Leader::propose`] gives the next entry, and
//! [`Leader::committed`] carries it out once it is durable. One entry is in flight at a time.

mod cut_off;
mod gateways;
mod status;
mod workers;

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_protocol::gateway::Verdict;
use freshet_protocol::status::{Timings, Usage};
use freshet_protocol::{Epoch, Extent, Message, Peer, Term, Timestamp};
use tokio::time::Instant;

use crate::Config;
use crate::log::{Entry, Ledger, Page, PageRef, Record};
use crate::seal::{Admission, Asker, Sealer};
use crate::steer::Steering;
use cut_off::{CutOff, Response};

pub const TICK: Duration = Duration::from_millis(10);
/// An entry is written at least this often, which is how a standby knows that it is not needed.
const ENTRY_INTERVAL_MAX: Duration = Duration::from_millis(450);
/// A leader that has not got an entry written for this long may have been deposed, and says so.
const DOUBT_AFTER: Duration = Duration::from_millis(1000);
/// Workers and gateways hear from the leader at least this often.
const BULLETIN_INTERVAL: Duration = Duration::from_millis(250);
/// A gap between two ticks that is longer than this was the leader's own pause.
const FROZEN: Duration = Duration::from_millis(200);

pub struct Leader {
    config: Config,
    term: Term,
    nonce: u64,
    ledger: Ledger,
    sealer: Sealer,
    admission: Admission,
    steering: Steering,
    gateways: BTreeSet<Peer>,
    /// When any of them was last heard from.
    gateway_heard: Instant,
    /// To be sent when the entry in flight is durable.
    promised: Vec<(Asker, Verdict)>,
    page: Option<PageRef>,
    /// The entry in flight starts a generation, so the present one gets no more epochs.
    changing_members: bool,
    /// The entry in flight lists a finished rebalance, which the status can't show yet.
    settling: bool,
    ticked: Instant,
    proposed: Instant,
    committed: Instant,
    bulletin: Instant,
    cut_off: CutOff,
    late_rows: u64,
    timings: Timings,
    /// What the driver knows of this process and its store.
    pub usage: Usage,
    pub problem: Option<String>,
    pub store_trouble: Option<String>,
    outbox: Vec<(Peer, Message)>,
}

fn note(longest_ms: &mut u32, took: Duration) {
    *longest_ms = (took.as_millis() as u32).max(*longest_ms);
}

impl Leader {
    /// The ledger's last entry is this term's first.
    pub fn new(config: Config, now: Instant, ledger: Ledger, nonce: u64) -> Leader {
        let mut admission = Admission::new(now, ledger.checkpoint.epoch, ledger.window);
        for work in ledger.epochs_after(ledger.checkpoint.epoch) {
            // The backlog keeps its age, or each change of leader would admit a few more seconds of input.
            admission.sealed(now.checked_sub(ledger.sealed().time.since(work.time)).unwrap_or(now), work);
        }
        Leader {
            term: ledger.term,
            nonce,
            sealer: Sealer::new(&config, now),
            admission,
            steering: Steering::new(&config, now, ledger.term, &ledger),
            cut_off: CutOff::new(now, ledger.yielded),
            late_rows: ledger.checkpoint.late_rows,
            ledger,
            config,
            gateways: BTreeSet::new(),
            gateway_heard: now,
            promised: Vec::new(),
            page: None,
            timings: Timings::default(),
            changing_members: false,
            settling: false,
            ticked: now,
            proposed: now,
            committed: now,
            bulletin: now,
            usage: Usage::default(),
            problem: None,
            store_trouble: None,
            outbox: Vec::new(),
        }
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub fn into_ledger(self) -> Ledger {
        self.ledger
    }

    /// Whether the sender is welcome. If not, its connection is to be closed.
    pub fn receive(&mut self, now: Instant, peer: &Peer, message: Message) -> bool {
        match message {
            Message::Report(report) => self.report(now, peer, report),
            Message::Request(request) => {
                self.request(now, peer, request);
                true
            }
            Message::Vigil(_) => {
                self.outbox.push((peer.clone(), Message::Vigil(self.term)));
                true
            }
            _ => false,
        }
    }

    pub fn closed(&mut self, peer: &Peer) {
        self.steering.roster.closed(peer);
        self.gateways.remove(peer);
    }

    pub fn take_messages(&mut self) -> Vec<(Peer, Message)> {
        let orders = self.steering.roster.outbox.drain(..);
        self.outbox.extend(orders.map(|(peer, order)| (peer, Message::Order(self.term, order))));
        std::mem::take(&mut self.outbox)
    }

    pub fn wanted_page(&self) -> Option<Extent> {
        self.sealer.builder.wanted_page(&self.ledger)
    }

    pub fn page_read(&mut self, extent: Extent, page: Page) {
        self.sealer.builder.page_read(extent, page);
    }

    pub fn page_written(&mut self, page: PageRef) {
        self.page = Some(page);
    }

    fn is_sure(&self, now: Instant) -> bool {
        now - self.committed < DOUBT_AFTER
    }

    /// Says whether a bulletin went out, which is when the driver's figures are worth refreshing.
    pub fn tick(&mut self, now: Instant) -> bool {
        let gap = now - std::mem::replace(&mut self.ticked, now);
        if gap > FROZEN {
            self.steering.roster.excuse(now, gap);
            self.gateway_heard = now;
        }
        self.observe(now);
        self.dispatch();
        note(&mut self.timings.admission_ms, self.sealer.waited(now));
        note(&mut self.timings.compute_ms, self.admission.backlog_age(now));
        let due = now - self.bulletin >= BULLETIN_INTERVAL;
        if due {
            self.bulletin = now;
            self.steering.roster.forget_departed(now, &self.ledger.members);
            self.steering.roster.tick_all(now, self.is_sure(now));
            self.send_status(now);
            self.timings = Timings { checkpoint_ms: self.timings.checkpoint_ms, ..Timings::default() };
        }
        due
    }

    /// Called after a tick, while no entry is in flight.
    pub fn propose(&mut self, now: Instant, time: Timestamp) -> Option<Entry> {
        match self.respond_to_isolation(now) {
            Response::CarryOn => {}
            Response::Yield(reach) => return Some(self.entry(now, vec![Record::Yielding(reach)])),
            Response::KeepSilent => return None,
        }
        let mut records = Vec::new();
        let oldest = self.ledger.epochs.front().map_or(Epoch(u64::MAX), |work| work.epoch);
        let page = self.page.take().filter(|page| page.last >= oldest);
        records
            .extend(page.filter(|page| !self.sealer.is_too_old(page.extent.object, &self.ledger)).map(Record::Paged));
        records.extend(self.steering.decide(now, &self.ledger, &self.admission));
        records.extend(self.sealer.seal(now, time, &self.ledger, &mut self.admission).map(Record::Seal));
        if records.is_empty() && self.sealer.verdicts.is_empty() && now - self.proposed < ENTRY_INTERVAL_MAX {
            return None;
        }
        Some(self.entry(now, records))
    }

    fn entry(&mut self, now: Instant, records: Vec<Record>) -> Entry {
        self.promised = std::mem::take(&mut self.sealer.verdicts);
        self.proposed = now;
        self.changing_members = records.iter().any(|record| matches!(record, Record::Members(_)));
        self.settling = records.iter().any(|record| matches!(record, Record::Rebalanced(_)));
        Entry { term: self.term, leader: self.config.name.clone(), nonce: self.nonce, records }
    }

    pub fn committed(&mut self, now: Instant, entry: &Entry) {
        (self.committed, self.changing_members, self.settling) = (now, false, false);
        note(&mut self.timings.log_ms, now - self.proposed);
        self.ledger.apply(entry);
        for record in &entry.records {
            match record {
                Record::Seal(seal) => {
                    self.admission.sealed(now, &seal.work);
                    if seal.work.build.as_ref().is_some_and(|step| step.last) {
                        // So that whoever finds the new views ready can also learn what they cover.
                        self.send_status(now);
                    }
                    self.announce_epoch();
                }
                Record::Checkpoint(checkpoint) => {
                    self.admission.saved(checkpoint.epoch);
                    self.timings.checkpoint_ms = (now - self.steering.last_save).as_millis() as u32;
                    self.steering.committed(&self.ledger);
                }
                Record::Members(_) => {
                    self.start_generation(now);
                    self.announce_members(&self.gateways.iter().cloned().collect::<Vec<_>>());
                }
                Record::Rebalanced(_) | Record::Paged(_) | Record::Yielding(_) => {}
            }
        }
        self.dispatch();
        self.send_verdicts();
    }
}
