//! The receiver's side of credit-based flow control: how many bytes each sender may send, within one budget for all.
//!
//! A *channel* is one stage's traffic on one link. Its counters are cumulative payload bytes.
//! - Each channel has a *reserve*: its limit is always at least that far ahead of the bytes that were released. No
//!   other channel can use that reserve, so no channel ever waits for another.
//! - Credit beyond the reserve is a *loan*, which is never recalled. Together they stay within [`Budget::lendable`].
//! - A sender that has to ask for a loan makes its stage wait for a round trip. So a channel gets an *advance* for as much
//!   as its last epochs brought. Advances may lie unused, so they take only half of what can be lent. The rest is for bytes that
//!   a sender says it has waiting.

use std::collections::{BTreeMap, BTreeSet};

use freshet_protocol::{Rank, Stage};

use crate::frame::{Grant, Rest};
use crate::route::{Link, Route};

/// The most bytes that a worker buffers, either to relay them or for epochs that it is not ready to compute. When the
/// budget is used up, senders wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    /// The bytes that are divided among the channels as their reserves, with at least one byte for each. A reserve is
    /// the credit that a sender starts with, so all members must agree on this number.
    pub reserved: u64,
    /// The bytes that may be lent to the channels that have a backlog.
    pub lendable: u64,
}

impl Default for Budget {
    /// The reserves give a channel 900 kB among 4 workers, 140 kB among 21, and 50 kB among 300.
    fn default() -> Self {
        Self { reserved: 64 * 1024 * 1024, lendable: 64 * 1024 * 1024 }
    }
}

impl Budget {
    /// The reserve of each channel of a stage and hop. All possible stages need one, but few dataflows have more than 16.
    /// So the first 16 stages share two thirds of a link's part, the next 16 a quarter, and the others the rest. Where there
    /// are shortcuts, they have half of the budget.
    pub(crate) fn reserve(&self, route: &Route, stage: Stage, hop: u8) -> u64 {
        let parts = match stage.0 {
            0..16 => 24,
            16..32 => 64,
            32.. => u64::from(Stage::COUNT - 32) * 12,
        };
        let links = if hop == route.hops() { route.members() - 1 } else { route.inbound_max() };
        let halves = 1 + u64::from(route.has_shortcuts());
        (self.reserved / halves / links.max(1) as u64 / parts).max(1)
    }
}

/// One stage's traffic on one link, as one of its ends names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Channel {
    pub peer: Rank,
    pub stage: Stage,
    pub hop: u8,
}

impl Channel {
    pub fn new(link: Link, stage: Stage) -> Self {
        Self { peer: link.peer, stage, hop: link.hop }
    }

    pub fn link(self) -> Link {
        Link { hop: self.hop, peer: self.peer }
    }
}

/// The receiver's counters for one inbound channel, in cumulative payload bytes.
#[derive(Debug, Default)]
struct Account {
    reserve: u64,
    received: u64,
    /// How many of the received bytes have been relayed or given to the engine.
    released: u64,
    /// The bytes up to this count go straight to the engine, even those that have not arrived yet, so they need no
    /// buffer.
    exempt: u64,
    /// What the sender would have sent by now, if it had the credit.
    wanted: u64,
    limit: u64,
    /// The limit that the sender was last told.
    granted: u64,
    /// What had been received at the last barrier.
    closed: u64,
    /// The loan that it should have before its next epoch's bytes come.
    advance: u64,
}

impl Account {
    /// The limit without a loan.
    fn floor(&self) -> u64 {
        self.released.max(self.exempt).saturating_add(self.reserve)
    }

    fn loan(&self) -> u64 {
        self.limit - self.floor()
    }

    /// Sets the advance so that an epoch half as large again as this one leaves half of the reserve, and so is not [urgent](Account::is_urgent).
    fn close_epoch(&mut self) {
        let bytes = self.received - std::mem::replace(&mut self.closed, self.received);
        self.advance =
            (bytes + bytes / 2).saturating_sub(self.reserve / 2).max(self.advance - self.advance.div_ceil(8));
    }

    /// Whether a grant is worth a frame of its own: it ends the sender's wait, or it is large and will soon be needed.
    fn is_urgent(&self) -> bool {
        let half = self.reserve.div_ceil(2);
        let ends_wait = self.granted < self.wanted && self.wanted <= self.limit;
        ends_wait || (self.limit - self.granted >= half && self.granted.saturating_sub(self.wanted) < half)
    }
}

/// The credit accounts of all inbound channels of one worker.
pub(crate) struct Ledger {
    budget: Budget,
    route: Route,
    accounts: BTreeMap<Channel, Account>,
    lent: u64,
    held: u64,
    /// The channels that have a loan beyond their advance, or want one.
    borrowers: BTreeSet<Channel>,
    /// Whether a borrower's account has changed since the last [`Ledger::lend`].
    should_lend: bool,
    /// The channels whose limit has risen since their last grant.
    ungranted: BTreeSet<Channel>,
    urgent: BTreeSet<Rank>,
}

impl Ledger {
    pub fn new(budget: Budget, route: Route) -> Self {
        let (borrowers, ungranted, urgent) = Default::default();
        let accounts = BTreeMap::new();
        Self { budget, route, accounts, lent: 0, held: 0, borrowers, should_lend: false, ungranted, urgent }
    }

    /// The bytes that were received and not yet released.
    pub fn held(&self) -> u64 {
        self.held
    }

    /// How many more bytes the channel's sender has been told that it may send.
    pub fn available(&self, channel: Channel) -> u64 {
        let reserve = || self.budget.reserve(&self.route, channel.stage, channel.hop);
        self.accounts.get(&channel).map_or_else(reserve, |account| account.granted - account.received)
    }

    pub fn receive(&mut self, channel: Channel, bytes: u64, rest: Rest) {
        self.held += bytes;
        self.update(channel, |account| {
            account.received += bytes;
            account.wanted = account.received;
            match rest {
                Rest::Barrier if std::env::var_os("X_NO_ADVANCE").is_some() => {}
                Rest::Barrier => account.close_epoch(),
                Rest::Backlog(backlog) => account.wanted = account.received.saturating_add(backlog),
            }
        });
    }

    pub fn release(&mut self, channel: Channel, bytes: u64) {
        self.held -= bytes;
        self.update(channel, |account| account.released += bytes);
    }

    /// Records that the sender's whole backlog will go straight to the engine, so that it can be sent without a loan.
    pub fn exempt_backlog(&mut self, channel: Channel) {
        self.update(channel, |account| account.exempt = account.exempt.max(account.wanted));
    }

    /// Lends out the free budget, giving no borrower more than an equal share. Returns the channels that are still
    /// short of credit.
    pub fn lend(&mut self) -> Vec<Channel> {
        if !self.should_lend {
            return Vec::new();
        }
        // A lone borrower gets half, so that the next one finds something left.
        let share = self.budget.lendable / self.borrowers.len().max(2) as u64;
        let mut short = Vec::new();
        for channel in self.borrowers.clone() {
            let free = self.budget.lendable - self.lent;
            self.update(channel, |account| {
                let needed = account.wanted.saturating_sub(account.limit);
                account.limit += needed.min(free).min(share.saturating_sub(account.loan()));
                if account.limit < account.wanted {
                    short.push(channel);
                }
            });
        }
        self.should_lend = false;
        short
    }

    /// A peer that needs its grants now, and can't wait for them to be piggybacked on a data frame.
    pub fn urgent_peer(&self) -> Option<Rank> {
        self.urgent.first().copied()
    }

    /// Takes the grants that `peer` has not been told of yet.
    pub fn grants(&mut self, peer: Rank) -> Vec<Grant> {
        self.urgent.remove(&peer);
        let channels =
            Channel { peer, stage: Stage(0), hop: 0 }..Channel { peer: peer.next(), stage: Stage(0), hop: 0 };
        let grant = |channel: Channel| {
            let account = self.accounts.get_mut(&channel).expect("only an account can rise");
            account.granted = account.limit;
            Grant { stage: channel.stage, hop: channel.hop, limit: account.limit }
        };
        self.ungranted.extract_if(channels, |_| true).map(grant).collect()
    }

    /// Changes an account, and updates the totals and sets that are derived from it.
    fn update(&mut self, channel: Channel, change: impl FnOnce(&mut Account)) {
        let account = self.accounts.entry(channel).or_insert_with(|| {
            let reserve = self.budget.reserve(&self.route, channel.stage, channel.hop);
            Account { reserve, limit: reserve, granted: reserve, ..Account::default() }
        });
        self.lent -= account.loan();
        change(account);
        let advance = account.advance.min((self.budget.lendable / 2).saturating_sub(self.lent));
        account.limit = account.limit.max(account.floor().saturating_add(advance));
        self.lent += account.loan();
        assert!(self.lent <= self.budget.lendable, "credit ledger overdrawn by {channel:?}: {account:?}");

        if account.loan() > account.advance || account.wanted > account.limit {
            self.borrowers.insert(channel);
            self.should_lend = true;
        } else {
            self.should_lend |= self.borrowers.remove(&channel);
        }
        if account.limit > account.granted {
            self.ungranted.insert(channel);
        }
        if account.is_urgent() {
            self.urgent.insert(channel.peer);
        }
    }
}
