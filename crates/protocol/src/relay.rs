//! A *relay* sends each vnode's latest changes to its successors, in place of a checkpoint.
//!
//! The relays since the last checkpoint are a vnode's *tail*, which is only in the memory of its owner and its successors. Nothing
//! durable relies on it. It lets a generation *resume* after the checkpoint, and if any of it is missing, the next one starts from
//! the checkpoint and replays the log.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::step::Step;
use crate::{Address, Epoch, Extent, Generation, Rank, Vnode};

/// A stop or a fork waits this long for the members to save what they have relayed. Going back to the store would take longer.
pub const SAVE_BEFORE_STOP_MAX: Duration = Duration::from_secs(20);

/// Send what has changed up to the end of this epoch, once it has finished.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RelayOrder {
    pub epoch: Epoch,
    /// Who is to get which of your vnodes. [`Vnode::SHARED`] goes with vnode 0.
    pub heirs: Vec<(Rank, Address, Vec<Vnode>)>,
    /// What the others will send you.
    pub inherited: Vec<Vnode>,
}

/// A member has the whole tails of its own vnodes and of those that it would inherit, up to this epoch.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Relayed {
    pub epoch: Epoch,
    /// Counted from the generation's beginning.
    pub late_rows: u64,
}

/// Where a generation starts, if that is after its checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Resume {
    pub epoch: Epoch,
    /// The generation before. Another may have computed the same epochs with other state, so only a member of this one can
    /// trust what it has of them.
    pub after: Generation,
}

/// What some vnodes' changes in `(after, upto]` were.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delta {
    pub after: Step,
    pub upto: Step,
    pub vnodes: Vec<Vnode>,
    /// `None` if they had none.
    pub link: Option<Link>,
}

/// A link of a chain that is in no object.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Link {
    /// A name that no other link has.
    pub name: Extent,
    /// The mean size of its sections, unpacked.
    pub section_bytes: u32,
    pub bytes: Bytes,
}

impl PartialEq for Link {
    fn eq(&self, other: &Link) -> bool {
        self.name == other.name
    }
}
