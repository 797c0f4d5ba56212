//! Which of a DISTINCT's blocks share a *page*, and the short *name* that each has there. Checkpoints depend on both.
//!
//! An entry of a map takes some fifty bytes with its key, and a block with one row takes two. So sparse blocks share an entry.

use freshet_plan::{Placement, Type};
use freshet_protocol::VNODES;
use freshet_rows::{Codec, varint};
use freshet_state::append;

use crate::aggregate::blocks::LastValue;
use crate::aggregate::group::take_bytes;

/// At each level, the bits of a block's last byte but one that are in its page's key. So a page spans 16,384 integers, or 2,048.
const NEIGHBOUR_MASKS: [u8; 2] = [0xc0, 0xf8];

/// All rows of a busy value are on one vnode. That is risked only by an aggregate that is so small a part of its table's work
/// that it was given at most this many.
const VALUE_VNODES_MAX: u16 = 512;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Paging {
    /// Each block has an entry of its own.
    None,
    /// A page has blocks whose keys differ only in their last two bytes. A name is the eight bits that may differ. A last value of
    /// one byte has no page, since its few blocks are dense.
    Neighbours,
    /// A page has the blocks with one countless value in the last column, which is its key. The other columns are a block's *group*.
    ///
    /// A value's groups are mostly alike, so the page keeps its first as its *base*. A name has, after its length, how many bytes
    /// the group shares with the start and with the end of the base, and the bytes between. The base's own name is empty.
    Values,
}

impl Paging {
    /// For a DISTINCT of these columns. One that is placed on all vnodes has no pages, since it may come from format 2.
    pub fn new(key: &Codec, placement: Placement) -> Self {
        let (value, group) = key.fields().split_last().expect("a DISTINCT has a column");
        match value.ty {
            _ if usize::from(placement.vnodes_min) == VNODES => Self::None,
            // With fewer columns, blocks are often dense and a value is in one group. Pages then cost time and save little (journal 3030).
            Type::Int2 | Type::Int4 | Type::Int8 | Type::Numeric { .. } | Type::Date if group.len() >= 4 => {
                Self::Neighbours
            }
            Type::Text | Type::Uuid if group.len() >= 2 && placement.vnodes_max <= VALUE_VNODES_MAX => Self::Values,
            _ => Self::None,
        }
    }

    /// A page that grows too long is split into those of the next level, or after the last level into single blocks.
    pub fn levels(self) -> u8 {
        match self {
            Self::None => 0,
            Self::Neighbours => NEIGHBOUR_MASKS.len() as u8,
            Self::Values { .. } => 1,
        }
    }

    #[inline]
    pub fn has_page(self, value: LastValue) -> bool {
        match self {
            Self::None => false,
            Self::Neighbours => value.len() > 1,
            Self::Values => value.is_countless(),
        }
    }

    /// The bytes of a block's key that all blocks of its page have, at any level. They choose its vnode.
    #[inline(always)]
    pub fn shared(self, block: &[u8], value: LastValue) -> &[u8] {
        if self == Self::Neighbours { &block[..block.len() - 2] } else { &block[block.len() - value.len()..] }
    }

    /// Appends the key of a block's page.
    #[inline(always)]
    pub fn write_page_key(self, level: u8, block: &[u8], value: LastValue, out: &mut Vec<u8>) {
        append(out, self.shared(block, value));
        if self == Self::Neighbours {
            out.push(block[block.len() - 2] & NEIGHBOUR_MASKS[usize::from(level)]);
        }
    }

    /// The base of a page that begins with this block.
    #[inline]
    pub fn base<'a>(self, page: &[u8], block: &'a [u8]) -> &'a [u8] {
        if let Self::Values = self { &block[..block.len() - page.len()] } else { &[] }
    }

    #[inline]
    pub fn write_name(self, page: &[u8], base: &[u8], block: &[u8], out: &mut Vec<u8>) {
        if let (Self::Neighbours, [.., high, low]) = (self, block) {
            return out.push(high << 2 | low >> 6);
        }
        let group = self.base(page, block);
        if group == base {
            return out.push(0);
        }
        let start = group.iter().zip(base).take_while(|(a, b)| a == b).count();
        let end = group[start..].iter().rev().zip(base.iter().rev()).take_while(|(a, b)| a == b).count();
        varint::put_written(out, |out| {
            varint::put(out, start as u64);
            varint::put(out, end as u64);
            append(out, &group[start..group.len() - end]);
        });
    }

    /// Takes off what [`Paging::write_name`] wrote.
    #[inline(always)]
    pub fn take_name<'a>(self, bytes: &mut &'a [u8]) -> &'a [u8] {
        let all = *bytes;
        match self {
            Self::Neighbours => *bytes = &all[1..],
            _ => _ = take_bytes(bytes),
        }
        &all[..all.len() - bytes.len()]
    }

    /// Appends the key of the block that has a name.
    pub fn write_block_key(self, page: &[u8], base: &[u8], mut name: &[u8], out: &mut Vec<u8>) {
        if let (Self::Neighbours, [stem @ .., high]) = (self, page) {
            append(out, stem);
            return out.extend([high | name[0] >> 2, name[0] << 6]);
        }
        let mut middle = take_bytes(&mut name);
        let [start, end] = [base.len(), 0].map(|of_base| varint::take(&mut middle).map_or(of_base, |len| len as usize));
        for part in [&base[..start], middle, &base[base.len() - end..], page] {
            append(out, part);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_distinct_of_format_2_keeps_its_blocks_loose() {
        for ty in [Type::Int8, Type::Text] {
            let paging = |placement| Paging::new(&Codec::keys(&[ty; 5]), placement);
            assert!(paging(Placement::on_all_vnodes(7)) == Paging::None);
            assert!(paging(Placement::of_aggregate(16, freshet_plan::Width::of_pool(1000), 7)) != Paging::None);
        }
    }
}
