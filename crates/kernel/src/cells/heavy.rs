//! Says whose cells hold the facts that reach a key.
//!
//! That may differ from shard to shard, since a key becomes heavy during a replay, and a step may end within one.

use std::collections::VecDeque;

use foldhash::HashMap;
use freshet_protocol::Vnode;
use freshet_protocol::step::Step;

use crate::interner::Interner;
use crate::message::Update;
use crate::readers::{ReaderSets, Readers};

/// The number of a heavy key among those of its path. Zero stands for all other keys.
pub type KeyId = u32;

/// The number of a *share*: the facts of one shard that reach a heavy key. Zero stands for the facts of all other keys.
pub type ShareId = u32;

#[derive(Clone)]
pub struct HeavyKey {
    /// The readers for which any of its shares is heavy.
    pub readers: Readers,
    pub shares: usize,
    /// About how many facts have come to reach it.
    pub facts: i64,
    /// The copy that a shard has got last, a number that changes with it, and how many of the shares have that.
    pub row: Vec<u8>,
    version: u64,
    current_shares: usize,
}

#[derive(Clone, Copy, Default)]
struct Share {
    key: KeyId,
    shard: u16,
    /// That of the copy which its facts are joined to. It is zero during a replay.
    version: u64,
}

/// A share and its key, as they were before a step changed them.
struct Former {
    step: Step,
    key: HeavyKey,
    share: Share,
    /// `None` if there was no such share.
    holders: Option<[Readers; 2]>,
}

/// The heavy keys of one path.
pub struct HeavyKeys {
    names: Interner,
    pub keys: Vec<HeavyKey>,
    /// For each shard, the share of each key.
    of_shard: HashMap<u16, Vec<ShareId>>,
    shares: Vec<Share>,
    /// For each share, the readers whose cells hold it, and then those whose cells will once the replay is done that it is in.
    pub holders: ReaderSets,
    unused: Vec<ShareId>,
    current_shares: usize,
    row_bytes_max: usize,
    /// The running step, and what it and the earlier ones have changed.
    pub step: Step,
    journal: VecDeque<Former>,
}

impl HeavyKeys {
    pub fn new(nobody: Readers) -> Self {
        Self {
            names: Interner::default(),
            holders: ReaderSets::repeat(&nobody, 2),
            keys: vec![HeavyKey {
                readers: nobody,
                shares: 0,
                facts: 0,
                row: Vec::new(),
                version: 1,
                current_shares: 0,
            }],
            of_shard: HashMap::default(),
            shares: vec![Share::default()],
            unused: Vec::new(),
            current_shares: 0,
            row_bytes_max: 0,
            step: Step::default(),
            journal: VecDeque::new(),
        }
    }

    fn share_count(&self) -> usize {
        self.shares.len() - 1 - self.unused.len()
    }

    pub fn has_any(&self) -> bool {
        self.share_count() > 0
    }

    /// Those that have any share.
    pub fn shards(&self) -> impl Iterator<Item = Vnode> {
        self.of_shard.iter().filter(|(_, shares)| shares.iter().any(|it| *it != 0)).map(|(shard, _)| Vnode(*shard))
    }

    /// Whether all shards have the same copy of each heavy key. They may not while an epoch takes several steps.
    pub fn agree(&self) -> bool {
        self.current_shares == self.share_count()
    }

    #[inline]
    pub fn key(&self, key: &[u8]) -> KeyId {
        self.names.find(key).unwrap_or(0)
    }

    #[inline]
    pub fn key_of(&self, share: ShareId) -> KeyId {
        self.shares[share as usize].key
    }

    /// Finds a shard's share of each key.
    #[inline]
    pub fn shares_in(&self, shard: Vnode) -> impl Fn(KeyId) -> ShareId {
        let shares = self.of_shard.get(&shard.0).map_or(&[][..], Vec::as_slice);
        move |key| shares.get(key as usize).copied().unwrap_or(0)
    }

    /// Journals a share, which is about to be changed or made.
    fn remember(&mut self, key: KeyId, shard: u16) -> ShareId {
        let id = self.shares_in(Vnode(shard))(key) as usize;
        let holders = (id != 0).then(|| [0, 1].map(|side| Readers(self.holders.get(2 * id + side).to_vec())));
        let share = Share { key, shard, ..self.shares[id] };
        self.journal.push_back(Former { step: self.step, key: self.keys[key as usize].clone(), share, holders });
        id as ShareId
    }

    fn allocate(&mut self, share: Share, holders: [&Readers; 2]) -> ShareId {
        let id = self.unused.pop().unwrap_or_else(|| {
            holders.iter().for_each(|set| self.holders.push(set));
            self.shares.push(share);
            self.shares.len() as ShareId - 1
        });
        self.shares[id as usize] = share;
        (0..2).for_each(|side| self.holders.get_mut(2 * id as usize + side).copy_from_slice(&holders[side].0));
        let of_key = self.of_shard.entry(share.shard).or_default();
        of_key.resize(of_key.len().max(share.key as usize + 1), 0);
        of_key[share.key as usize] = id;
        id
    }

    fn free(&mut self, key: KeyId, shard: u16) {
        let id = self.of_shard.get_mut(&shard).and_then(|of_key| of_key.get_mut(key as usize)).map(std::mem::take);
        self.unused.extend(id.filter(|id| *id != 0));
    }

    /// The cells of these readers will hold a shard's facts of a key once they have been replayed. They are so many.
    pub fn promote(&mut self, Update { shard, key, .. }: Update, readers: &Readers, facts: i64) -> ShareId {
        let (mut codes, nobody) = (Vec::new(), HeavyKey { facts: 0, ..self.keys[0].clone() });
        self.names.add_codes(&[key], &mut codes);
        self.keys.resize(self.names.len(), nobody.clone());
        let (key, mut share) = (codes[0], self.remember(codes[0], shard.0));
        if share == 0 {
            share = self.allocate(Share { key, shard: shard.0, version: 0 }, [&nobody.readers; 2]);
            self.keys[key as usize].shares += 1;
            self.keys[key as usize].facts += facts;
        }
        readers.add_to(self.holders.get_mut(2 * share as usize + 1));
        readers.add_to(&mut self.keys[key as usize].readers.0);
        share
    }

    /// The shard has begun to follow a key. None of its facts reach that yet, so any cells hold all those.
    pub fn follow(&mut self, Update { shard, key, row }: Update) {
        let key = self.key(key);
        if key != 0 {
            assert_eq!(self.remember(key, shard.0), 0, "a shard loads a row only once");
            let readers = self.keys[key as usize].readers.clone();
            let share = self.allocate(Share { key, shard: shard.0, version: 0 }, [&readers; 2]);
            self.keys[key as usize].shares += 1;
            self.settle(share, row);
        }
    }

    /// None of the shard's facts reach the key any more.
    pub fn unfollow(&mut self, Update { shard, key, .. }: Update) {
        let key = self.key(key);
        let share = self.shares_in(shard)(key);
        if share != 0 {
            self.unsettle(share);
            self.keys[key as usize].shares -= 1;
            self.free(key, shard.0);
        }
    }

    /// A share's edit begins or goes on. Until it is done, its facts are not all joined to the same copy.
    pub fn unsettle(&mut self, share: ShareId) {
        let Share { key, shard, version } = self.shares[share as usize];
        self.remember(key, shard);
        self.shares[share as usize].version = 0;
        let key = &mut self.keys[key as usize];
        if version == key.version {
            key.current_shares -= 1;
            self.current_shares -= 1;
        }
    }

    /// An edit that this step has [unsettled](Self::unsettle) is done, and has left this row.
    pub fn settle(&mut self, id: ShareId, row: &[u8]) {
        let share = &mut self.shares[id as usize];
        let key = &mut self.keys[share.key as usize];
        if key.row != row {
            (key.row, key.version) = (row.to_vec(), key.version + 1);
            self.current_shares -= std::mem::take(&mut key.current_shares);
            self.row_bytes_max = self.row_bytes_max.max(row.len());
        }
        share.version = key.version;
        key.current_shares += 1;
        self.current_shares += 1;
        self.holders.copy(2 * id as usize + 1, 2 * id as usize);
    }

    /// It is not journaled, and so must be repeated after an [undo](Self::undo).
    pub fn remove_readers(&mut self, readers: &Readers) {
        (0..self.holders.len()).for_each(|set| readers.remove_from(self.holders.get_mut(set)));
        self.keys.iter_mut().for_each(|key| readers.remove_from(&mut key.readers.0));
    }

    /// Takes back the steps after this one.
    pub fn undo(&mut self, step: Step) {
        while let Some(Former { key, share, holders, .. }) = self.journal.pop_back_if(|former| former.step > step) {
            self.keys[share.key as usize] = key;
            self.free(share.key, share.shard);
            holders.inspect(|holders| _ = self.allocate(share, holders.each_ref()));
        }
        self.current_shares = self.keys.iter().map(|key| key.current_shares).sum();
    }

    /// The steps up to this one will not be undone.
    pub fn forget(&mut self, step: Step) {
        self.journal.drain(..self.journal.partition_point(|former| former.step <= step));
    }

    pub fn footprint(&self) -> usize {
        let set_bytes = size_of_val(self.holders.get(0));
        (self.keys.len() + self.journal.len()) * (size_of::<Former>() + set_bytes + self.row_bytes_max)
            + self.shares.len() * (size_of::<Share>() + 2 * set_bytes)
            + self.of_shard.len() * self.keys.len() * size_of::<ShareId>()
            + self.names.footprint()
    }
}
