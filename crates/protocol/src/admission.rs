//! How a worker or a gateway proves that it reads the leader's own store.
//!
//! A copy of a store has the cluster's secret and the leader's address, so a node on a copy gets as far as connecting.
//! What the copy lacks is any log entry that is written from then on. So the leader has a new process read such an entry.
//! A process that has been admitted once is known to read a living store, and shows later leaders only the nonce that
//! they have published there. That takes no time at a change of leader.
//!
//! While the store takes no writes, there is no such entry. A gateway that has the last one may then read, until the next is
//! written. Its store is the leader's own, or a copy that lacks nothing so far.

use serde::{Deserialize, Serialize};

use crate::{Epoch, Term};

/// What a node says before anything else.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Witness {
    /// The last term that it has heard from, and the newest epoch. A leader whose log lacks that epoch is on an older
    /// copy of the store.
    pub term: Term,
    pub epoch: Epoch,
    /// The nonce that was published with the leader's address, or the digest of the object that a challenge named.
    pub proof: Option<u64>,
}

/// Until it has admitted a node, the leader sends it only these, and drops all its other messages.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Admission {
    /// The entry for its challenge has yet to be written. If the leader has trouble with the store, this says what.
    Wait(Option<String>),
    /// The path of a log entry that was written after the node had connected.
    Challenge(String),
    /// The node's store lacks that entry.
    Refused,
    /// As [`Admission::Challenge`], with an earlier entry. It admits a gateway only for reading, and only until the next entry.
    Provisional(String),
}
