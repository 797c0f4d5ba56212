//! The table of a kernel's facts. Those that are only appended are packed, and the others are filed by their identity.

use freshet_protocol::Vnode;
use freshet_rowstore::{Blocks, Pages, RowId, Rows};
use freshet_state::Tables;

use crate::shards::slot;

pub enum Store<'a> {
    Appended(Blocks<'a>),
    Hashed(Pages<'a>),
}

impl<'a> Store<'a> {
    pub fn open(tables: Tables<'a>, append_only: bool) -> Self {
        let map = tables.map(slot::PAGES);
        if append_only { Self::Appended(Blocks(map)) } else { Self::Hashed(Pages(map)) }
    }

    pub fn blocks(&mut self) -> &mut Blocks<'a> {
        if let Self::Appended(blocks) = self { blocks } else { unreachable!("these facts may be retracted") }
    }

    pub fn pages(&mut self) -> &mut Pages<'a> {
        if let Self::Hashed(pages) = self { pages } else { unreachable!("these facts are only appended") }
    }

    pub fn size(&self, shard: Vnode) -> u64 {
        let (Self::Appended(Blocks(map)) | Self::Hashed(Pages(map))) = self;
        map.size(shard)
    }

    /// Divides a shard's facts into parts for [`Store::part`]. Each block is one.
    pub fn parts(&self, shard: Vnode) -> Vec<Vec<u64>> {
        match self {
            Self::Appended(blocks) => blocks.all(shard).into_iter().map(|block| vec![block]).collect(),
            Self::Hashed(pages) => pages.all(shard),
        }
    }

    /// Several blocks may be read as one part.
    pub fn part(&self, shard: Vnode, part: &[u64]) -> (Vec<RowId>, Rows<'_>) {
        match self {
            Self::Appended(blocks) => blocks.rows_of_all(shard, part),
            Self::Hashed(pages) => {
                let (ids, rows) = pages.rows(shard, part).into_iter().unzip();
                (ids, Rows::Plain(rows))
            }
        }
    }

    /// The facts with these ids, and the size of their pages. It is quickest if they ascend.
    pub fn read(&self, ids: &[(Vnode, RowId)]) -> (Rows<'_>, usize) {
        match self {
            Self::Appended(blocks) => blocks.read(ids),
            Self::Hashed(pages) => {
                let (rows, bytes) = pages.read(ids);
                (Rows::Plain(rows), bytes)
            }
        }
    }
}
