//! Writes this worker's part of a checkpoint: one object, with a section for each vnode that changed, and an index.

use std::collections::BTreeMap;

use bytes::Bytes;
use freshet_protocol::control::Saved;
use freshet_protocol::engine::Engine;
use freshet_protocol::index::{Chain, Index};
use freshet_protocol::{Epoch, Kind, Vnode};
use freshet_store::{Block, Store};

use crate::holdings::Part;

/// A chain that starts this many epochs ago is rewritten however short it is, since it keeps whole objects alive.
const CHAIN_EPOCHS_MAX: u64 = 3000;
/// A chain may take this much beyond its vnode's size before a rewrite is worth it.
const SLACK_BYTES: u64 = 16 * 1024;
/// One checkpoint rewrites at most one part in this many of the state, which bounds how long it holds the engine.
const REWRITE_SHARE: u64 = 16;
/// Below this, rewriting takes too little time to ration.
const REWRITE_BYTES_MIN: u64 = 4 * 1024 * 1024;

pub struct Save {
    pub after: Epoch,
    pub upto: Epoch,
    pub late_rows: u64,
    /// At `after`.
    pub chains: BTreeMap<Vnode, Chain>,
    /// `None` if no chain is to be rewritten.
    pub chain_sections_max: Option<usize>,
}

/// The engine's half of a save is done.
pub struct Captured {
    save: Save,
    sections: Vec<(Vnode, Bytes)>,
}

impl Save {
    /// The vnodes to save whole, the most overdue first.
    fn rewrites(&self, engine: &dyn Engine, sections_max: usize) -> Vec<Vnode> {
        let (mut overdue, mut total) = (Vec::new(), 0);
        for (&vnode, chain) in self.chains.range(..Vnode::SHARED) {
            let Some(first) = chain.first() else { continue };
            let size = engine.size(vnode);
            total += size;
            // Limits differ between vnodes, or all would come due in the same checkpoint.
            let sections_max = sections_max - vnode.index() % sections_max.div_ceil(2);
            let stored: u64 = chain.iter().map(|extent| u64::from(extent.len)).sum();
            let urgency = (chain.len() as f64 / sections_max as f64)
                .max(stored as f64 / (2 * size + SLACK_BYTES) as f64)
                .max((self.upto.0 - first.object.born.0) as f64 / CHAIN_EPOCHS_MAX as f64);
            if urgency >= 1.0 {
                overdue.push((urgency, vnode, size));
            }
        }
        overdue.sort_by(|a, b| b.0.total_cmp(&a.0));
        let mut room = (total / REWRITE_SHARE).max(REWRITE_BYTES_MIN);
        let fitting = overdue.into_iter().map_while(|(_, vnode, size)| {
            let before = room;
            room = room.saturating_sub(size);
            (before > 0).then_some(vnode)
        });
        fitting.collect()
    }

    pub fn capture(mut self, engine: &mut dyn Engine) -> Captured {
        let mut whole = self.chain_sections_max.map_or_else(Vec::new, |most| self.rewrites(engine, most));
        // It is small, and saving it whole lets any member take over as its writer.
        whole.push(Vnode::SHARED);
        whole.sort_unstable();
        let mut sections = engine.save(self.after, self.upto, &whole);
        sections.sort_by_key(|(vnode, _)| *vnode);
        self.chains.extend(whole.into_iter().map(|vnode| (vnode, Chain::new())));
        Captured { save: self, sections }
    }
}

impl Captured {
    pub fn epoch(&self) -> Epoch {
        self.save.upto
    }

    /// Compresses here rather than on the engine's thread, which epochs are waiting for.
    pub async fn upload(self, store: Store) -> Part {
        let Save { upto, late_rows, mut chains, .. } = self.save;
        let mut object = store.object(Kind::State, upto);
        for (vnode, section) in self.sections {
            chains.entry(vnode).or_default().push(object.push(Block::pack(&section)));
            crate::node::breathe(section.len()).await;
        }
        let index = object.push(Block::of(&Index::new(chains.iter().map(|(&vnode, chain)| (vnode, chain)))));
        store.put(object).await;
        Part { saved: Saved { epoch: upto, index, late_rows }, chains }
    }
}
