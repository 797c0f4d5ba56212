//! Lets a query that has already given rows go on after the workers have lost its epoch, as a relayed snapshot does.
//!
//! The query reads from the workers by itself, and nothing is watched for it until it is interrupted.

use bytes::Bytes;
use freshet_protocol::Epoch;
use freshet_protocol::results::Source;
use freshet_rows::lookup::Sieve;
use freshet_uplink::Contents;

use super::remainder::{Remainder, digest};
use super::{CutShort, Relay};
use crate::Delivery;

/// What a query has had of a view or a keyed table at one epoch.
pub struct Given {
    source: Source,
    epoch: Epoch,
    sieve: Option<Sieve>,
    digest: u64,
}

impl Given {
    pub fn nothing(source: Source, epoch: Epoch, sieve: Option<Sieve>) -> Given {
        Given { source, epoch, sieve, digest: 0 }
    }

    /// Call it with every page that the workers give.
    pub fn add(&mut self, page: &[u8]) {
        self.digest = self.digest.wrapping_add(digest(page));
    }
}

/// The rows that an interrupted read still lacks, as of its own epoch and as its sieve would pass them.
pub struct Continuation(Box<Relay>);

impl Delivery {
    /// `None` if the read can't go on, as when its relation has been dropped.
    pub fn continue_read(&self, interrupted: &Contents, given: Given) -> Option<Continuation> {
        let (version, Given { source, epoch, sieve, digest }) = (self.catalogs().held(), given);
        let remainder = Remainder::of(&version.catalog, source)?.after(sieve, interrupted.given_vnodes()?, digest);
        let mut relay = Relay::of(&self.0, &self.0.watch(&version, source), source, epoch, Some(remainder));
        relay.read.is_lost = true;
        Some(Continuation(relay.into()))
    }
}

impl Continuation {
    /// The next pages, or `None` after the last. They count towards delivery's memory until [`Continuation::note_claimed`].
    pub async fn next(&mut self) -> Result<Option<Vec<Bytes>>, CutShort> {
        self.note_claimed();
        self.0.next_unfiltered().await
    }

    pub fn note_claimed(&mut self) {
        self.0.memory.force(0);
    }
}
