//! A digest of each view's rows, by which twins are compared. It is state like the rows, so each checkpoint has it.
//!
//! It is the sum of the rows' hashes, each times its count. So it follows from a step's changes alone, and does not depend on
//! the order or the place of the rows. Each lane adds to one entry, in any vnode that it owns, and only the sum over all
//! vnodes means anything. The rows that a view had in format 4 are missing from it, alike in both twins.

use freshet_protocol::results::{OnError, Reply, Source};
use freshet_protocol::{Epoch, ViewId, Vnode};
use freshet_rows::key_hash;
use freshet_state::{Key, Tables, Update};

use crate::answer::refusal;
use crate::circuit::node_of;
use crate::lane::Lane;

/// Of a view's maps. Its one key is empty.
const DIGEST_SLOT: u8 = 1;

pub fn of_rows<'a>(rows: impl Iterator<Item = (&'a [u8], i64)>) -> u64 {
    rows.fold(0, |sum, (row, count)| sum.wrapping_add(key_hash(row).wrapping_mul(count.cast_unsigned())))
}

/// Adds the digest of a view's changes to its share in an owned vnode.
pub fn add(tables: Tables, vnode: Vnode, digest: u64) {
    tables.map(DIGEST_SLOT).update(Key::new(vnode, &[]), |old, new| {
        let sum = old.map_or(0, read).wrapping_add(digest);
        new.extend(sum.to_le_bytes());
        if sum == 0 { Update::Remove } else { Update::Put }
    });
}

fn read(share: &[u8]) -> u64 {
    u64::from_le_bytes(share.try_into().expect("a share has eight bytes"))
}

/// These lanes' share of a view's digest. `None` if the view has no rows to show for the epoch, as when it is in error.
pub fn share_at(lanes: &mut [Lane], view: ViewId, epoch: Epoch) -> Option<u64> {
    // A checkpoint within the next epoch leaves no way back to the digest.
    let is_recent = lanes[0].state.oldest() <= epoch.into();
    if !is_recent || refusal(lanes, Source::View(view), epoch, OnError::Refuse).is_some() {
        return None;
    }
    let mut sum = 0_u64;
    for lane in lanes {
        let shares = lane.state.tables(node_of(&lane.catalog, Source::View(view)), epoch).map(DIGEST_SLOT);
        shares.scan_at(epoch, |_| true, |_, _, share| sum = sum.wrapping_add(read(share)));
    }
    Some(sum)
}

/// Answers [`freshet_protocol::results::Question::Digests`].
pub fn answer(lanes: &mut [Lane], epoch: Epoch) -> Reply {
    let views = Vec::from_iter(lanes[0].catalog.views.keys().copied());
    Reply::Digests(views.into_iter().filter_map(|view| Some((view, share_at(lanes, view, epoch)?))).collect())
}
