//! The [running hashes](freshet_protocol::replay) of all producers.

use std::collections::BTreeMap;

use freshet_protocol::replay::{HashedBatch, Hashes};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// They go by a digest of the producer's name. The ledger has each name already, and a second copy would double the
/// memory that a token's names may take.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct HashesByProducer(BTreeMap<[u8; 16], Hashes>);

impl HashesByProducer {
    pub fn get(&self, producer: &str) -> Option<&Hashes> {
        self.0.get(&key(producer))
    }

    pub fn push(&mut self, HashedBatch { producer, seq, hash }: &HashedBatch) {
        self.0.entry(key(producer)).or_insert_with(|| Hashes::after_unhashed(0)).push(*seq, *hash);
    }
}

/// It is stored, so it must never change. Clients choose the names, so it must be hard to find two with one key.
fn key(producer: &str) -> [u8; 16] {
    *Sha256::digest(producer).first_chunk().expect("it has 32 bytes")
}
