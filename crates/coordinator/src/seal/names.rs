//! Limits the memory that one token's producer names take.
//!
//! The ledger keeps every name for ever, since a retry under a forgotten one would count twice. So a token that has used
//! up its share is refused new names, and keeps those that it has.

use std::collections::BTreeMap;

use freshet_protocol::gateway::token_of;

use crate::log::Ledger;

/// Enough for about 200,000 of the names that the clients make up.
const TOKEN_BYTES_MAX: usize = 32 * 1024 * 1024;
/// What the ledger needs for a producer beside its name.
const ENTRY_BYTES: usize = 100;

#[derive(Default)]
pub struct Names {
    /// The bytes by token. They are counted when the first new name comes.
    used: Option<BTreeMap<String, usize>>,
}

impl Names {
    /// Charges a name that the ledger does not have yet to its token, unless that has no room for it.
    pub fn admit(&mut self, producer: &str, ledger: &Ledger) -> bool {
        let Some(token) = token_of(producer) else { return true };
        let used = self.used.get_or_insert_with(|| {
            let mut used = BTreeMap::new();
            for (token, known) in ledger.producers.keys().filter_map(|known| Some((token_of(known)?, known))) {
                *used.entry(token.to_owned()).or_default() += known.len() + ENTRY_BYTES;
            }
            used
        });
        let used = used.entry(token.to_owned()).or_default();
        let has_room = *used < TOKEN_BYTES_MAX;
        if has_room {
            *used += producer.len() + ENTRY_BYTES;
        }
        has_room
    }
}
