//! Spreads the rows of a key that would pin one worker, at no cost in shuffles.
//!
//! Senders run ahead of receivers, so they can't all change their ways in one epoch. They need not:
//! 1. The key's home sees that it is hot on one side and small on the other, and tells all workers. A side is hot if it gets
//!    many changes, or if it has many rows that the other side's changes meet again and again.
//! 2. Each, from when it hears that, *mirrors* the small side: a change goes home as ever, and also to every worker's
//!    replica. [`BEGUN_EPOCHS_MAX`] epochs later all do, and what the replicas lack no longer changes.
//! 3. The home sends that difference to the replicas, and with it the word that they are ready.
//! 4. Each worker, from when it hears that, deals the hot side's rows over the lanes, where they meet the replicas.
//!
//! Rows that went home stay there and go on being joined there. A retraction that is dealt to a lane cancels one of
//! them in the output, if not in the state. So which rows go where never shows in an answer. A key stays hot for good.

use foldhash::fast::FixedState;
use freshet_protocol::engine::BEGUN_EPOCHS_MAX;
use freshet_protocol::{Epoch, Vnode};
use freshet_rows::{Changes, key_hash, vnode_of};
use freshet_state::{Key, Tables};
use hashbrown::HashMap;

use super::kept::Kept;
use super::matcher::Visits;
use super::place::Place;
use super::shape::Shape;
use super::tag::{Inbox, Tag};
use super::{LEFT, RIGHT};
use crate::sizes::Size;
use crate::{Context, Outbox};

/// Of one join. Further hot keys stay at home.
const HOT_KEYS_MAX: usize = 4096;
/// A key is not spread if the rows that every worker would have to hold take more than this.
const REPLICA_BYTES_MAX: usize = 16 * 1024;
/// One in so many of the changes that come home is looked at.
const SAMPLE_STRIDE: Size = Size::new(16);
/// Counting starts again after so many samples, or so many epochs.
const WINDOW_SAMPLES: usize = 1024;
const WINDOW_EPOCHS: u64 = 16;
/// A key with this many samples in a window, an eighth of this worker's share, is hot.
const HOT_SAMPLES: Size = Size::new(128);
/// So is one whose stored rows were the costliest to meet in this many epochs of a window.
const HOT_EPOCHS: u32 = 4;

/// Where a change goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    Home,
    /// To one of the lanes.
    Spread,
    /// To every worker.
    Replicated,
    /// Home, and to every worker.
    Mirrored,
}

/// The same on every worker, and kept in [`Vnode::SHARED`].
#[derive(Clone, Copy)]
struct Hot {
    /// The side to spread.
    side: usize,
    /// The epoch in which all heard of it.
    since: Epoch,
    ready: bool,
    home: Vnode,
}

impl Hot {
    fn to_bytes(self) -> Vec<u8> {
        [&[self.side as u8, self.ready.into()], &self.since.0.to_le_bytes()[..], &self.home.0.to_le_bytes()].concat()
    }

    /// Format 2 has no home, since it places all keys by their hashes.
    fn from_bytes(key: &[u8], bytes: &[u8]) -> Self {
        let (since, home) = bytes[2..].split_first_chunk().expect("a hot key was stored");
        let home = home.try_into().map_or_else(|_| vnode_of(key), |home| Vnode(u16::from_le_bytes(home)));
        Self { side: bytes[0].into(), ready: bytes[1] != 0, since: Epoch(u64::from_le_bytes(*since)), home }
    }
}

enum Notice {
    /// With the key's home, which is sent as the count.
    Hot(Vnode),
    /// With what the replicas lack.
    Ready(Changes),
}

/// All of this is a cache or a heuristic, and is lost with the generation.
#[derive(Default)]
pub struct HotKeys {
    /// For each side, whether to look for its hot keys.
    watched: [bool; 2],
    keys: HashMap<Box<[u8]>, Hot, FixedState>,
    /// The hot keys whose home is here, and whose replicas have yet to be completed.
    unready: Vec<Box<[u8]>>,
    /// For the sending half to broadcast, each with its key and its hot side.
    notices: Vec<(Notice, Box<[u8]>, usize)>,
    window: Window,
    /// Its samples are the epochs' costliest keys.
    costliest: Window,
}

#[derive(Default)]
struct Window {
    since: Epoch,
    len: usize,
    /// By the key's hash and the side.
    samples: HashMap<(u64, usize), u32, FixedState>,
}

impl HotKeys {
    pub fn new(spreadable: [bool; 2]) -> Self {
        Self { watched: spreadable, ..Self::default() }
    }

    pub fn start(&mut self, tables: Tables) {
        if Vnode::all().all(|vnode| tables.owns(vnode)) {
            self.watched = [false; 2];
        }
        for (key, hot) in tables.map(0).scan(Vnode::SHARED) {
            self.remember(tables, key, Hot::from_bytes(key, hot));
        }
        self.unready.sort_unstable();
    }

    fn remember(&mut self, tables: Tables, key: &[u8], hot: Hot) {
        self.keys.insert(key.into(), hot);
        if !hot.ready && tables.owns(hot.home) {
            self.unready.push(key.into());
        }
    }

    /// `None` if the key is not hot.
    #[inline]
    pub fn route(&self, side: usize, key: &[u8]) -> Option<Route> {
        let hot = self.keys.get(key)?;
        Some(match (side == hot.side, hot.ready) {
            (false, _) => Route::Mirrored,
            (true, false) => Route::Home,
            (true, true) => Route::Spread,
        })
    }

    pub fn has_any(&self) -> bool {
        !self.keys.is_empty()
    }

    pub fn has_notices(&self) -> bool {
        !self.notices.is_empty()
    }

    pub fn send_notices(&mut self, outbox: &mut Outbox) {
        for (notice, key, side) in self.notices.drain(..) {
            let mut broadcast =
                |tag: Tag, side, row: &[u8], count| tag.send(outbox, Vnode::SHARED, side, &key, row, count);
            match notice {
                Notice::Hot(home) => broadcast(Tag::Hot, side, &[], home.0.into()),
                Notice::Ready(lacking) => {
                    let tag = Tag::Change(Place::spreading(side));
                    lacking.iter().for_each(|(row, count)| broadcast(tag, 1 - side, row, count));
                    broadcast(Tag::Ready, side, &[], 1);
                }
            }
        }
    }

    /// Every worker gets the same notices, and draws the same conclusions.
    pub fn take_notices(&mut self, context: &Context, inbox: &mut Inbox) {
        for (tag, side) in [(Tag::Hot, LEFT), (Tag::Hot, RIGHT), (Tag::Ready, LEFT), (Tag::Ready, RIGHT)] {
            let mut keys: Vec<_> =
                inbox.take(tag, side).iter().map(|notice| (notice.key.bytes(), Vnode(notice.count as u16))).collect();
            keys.sort_unstable();
            for (key, home) in keys {
                let hot = match self.keys.get(key) {
                    Some(hot) if tag == Tag::Ready => Hot { ready: true, ..*hot },
                    None if self.keys.len() < HOT_KEYS_MAX => Hot { side, since: context.epoch, ready: false, home },
                    _ => continue,
                };
                context.tables.map(0).put(Key::new(Vnode::SHARED, key), &hot.to_bytes());
                self.remember(context.tables, key, hot);
            }
        }
    }

    /// Looks for hot keys among the changes that came home.
    pub fn sample(&mut self, shape: &Shape, context: &Context, inbox: &Inbox) {
        let watched = self.watched;
        for side in [LEFT, RIGHT].into_iter().filter(|side| watched[*side]) {
            for change in inbox.get(Tag::Change(Place::Home), side).iter().step_by(SAMPLE_STRIDE.get()) {
                if self.window.count(context.epoch, change.key.bytes(), side) == HOT_SAMPLES.get() as u32 {
                    self.propose(shape, context, change.key, side);
                }
            }
        }
    }

    /// Looks for hot keys in what each side's changes have met at home in this epoch. A key with few new rows can have many old ones.
    pub fn review(&mut self, shape: &Shape, context: &Context, visits: &[Visits; 2]) {
        for side in [LEFT, RIGHT] {
            if let Some(key) = visits[1 - side].costliest_key().filter(|_| self.watched[side])
                && self.costliest.count(context.epoch, key.bytes(), side) == HOT_EPOCHS
            {
                self.propose(shape, context, key, side);
            }
        }
    }

    /// Announces that a key is hot on one side, unless that is known or the key can't be spread.
    fn propose(&mut self, shape: &Shape, context: &Context, key: Key, side: usize) {
        if self.keys.len() < HOT_KEYS_MAX
            && !self.keys.contains_key(key.bytes())
            && !self.notices.iter().any(|(_, noticed, _)| **noticed == *key.bytes())
            && is_small(&Place::Home.rows(shape, 1 - side, context.tables), key)
        {
            self.notices.push((Notice::Hot(key.vnode()), key.bytes().into(), side));
        }
    }

    /// To be called when the epoch's changes have been stored.
    pub fn complete_replicas(&mut self, shape: &Shape, context: &Context) {
        let is_mirrored_by_all =
            |key: &mut Box<[u8]>| self.keys[&**key].since.0 + BEGUN_EPOCHS_MAX as u64 <= context.epoch.0 + 1;
        for key in self.unready.extract_if(.., is_mirrored_by_all) {
            let Hot { side, home: vnode, .. } = self.keys[&key];
            let [home, replica] =
                [Place::Home, Place::spreading(side)].map(|place| place.rows(shape, 1 - side, context.tables));
            let all = home.rows(Key::new(vnode, &key)).into_iter();
            let mirrored = replica.rows(Key::new(Vnode::SHARED, &key)).into_iter();
            let lacking = Changes::net(all.chain(mirrored.map(|(row, count)| (row, -count))));
            self.notices.push((Notice::Ready(lacking), key, side));
        }
    }
}

fn is_small(kept: &Kept, key: Key) -> bool {
    let size = match kept {
        Kept::Ordered(index) => index.rows(key).size(),
        Kept::Unordered(bag) => bag.rows(key).iter().map(|(row, _)| row.len() + 2).sum(),
    };
    size <= REPLICA_BYTES_MAX
}

impl Window {
    /// Takes a sample, and says how many it has like it.
    fn count(&mut self, epoch: Epoch, key: &[u8], side: usize) -> u32 {
        if self.len == WINDOW_SAMPLES || epoch.0 >= self.since.0 + WINDOW_EPOCHS {
            self.samples.clear();
            (self.since, self.len) = (epoch, 0);
        }
        self.len += 1;
        let count = self.samples.entry((key_hash(key), side)).or_default();
        *count += 1;
        *count
    }
}
