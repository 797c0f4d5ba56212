//! Looks up the keys of a pipeline's inserts together, which saves a trip to the workers for each.
//!
//! A front end may have the lookup put off for as long as it holds the statement's reply back, and runs nothing but
//! further inserts. If one of them has a duplicate, it takes back the replies from that one on. So its client can't tell.
//! Whatever the front end does, no row is committed while its key's lookup is put off.

use std::sync::Arc;

use freshet_protocol::TableId;

use super::Session;
use super::commit::altered;
use super::stored::{KeySet, types_of};
use super::unique::duplicate;
use crate::{Error, Kind, Result};

/// The keys of one statement.
pub(super) struct PutOff {
    /// As [`Session::put_off_lookup`] was given it.
    pub reply: u64,
    /// How many changes the transaction had before it.
    pub step: usize,
    pub table: TableId,
    pub keys: Arc<KeySet>,
}

impl Session {
    /// With `Some`, an `INSERT` within a transaction may leave its keys to [`Session::look_up_keys`]. The number names its reply.
    pub fn put_off_lookup(&mut self, reply: Option<u64>) {
        self.held_reply = reply;
    }

    /// The first reply that must be held back.
    pub fn first_unchecked_reply(&self) -> Option<u64> {
        self.transaction.put_off.first().filter(|_| !self.has_failed()).map(|it| it.reply)
    }

    /// Makes the lookups that were put off. An error comes with the reply whose place it takes.
    pub async fn look_up_keys(&mut self) -> Result<(), (u64, Error)> {
        while let Some(&PutOff { mut reply, table, .. }) = self.transaction.put_off.first() {
            let count = self.transaction.put_off.iter().take_while(|it| it.table == table).count();
            let checked =
                self.within_timeout(async |session| session.check_first(count, table, &mut reply).await).await;
            checked.map_err(|error| (reply, error))?;
            self.transaction.put_off.drain(..count);
        }
        Ok(())
    }

    /// Checks so many statements, which all write this table. It sets `reply` to that of the first with a duplicate.
    async fn check_first(&mut self, count: usize, id: TableId, reply: &mut u64) -> Result<()> {
        let (running, statements, writes) =
            (self.start()?, &self.transaction.put_off[..count], &self.transaction.tables[&id]);
        let (catalog, sets) = (&writes.version.catalog, Vec::from_iter(statements.iter().map(|it| it.keys.clone())));
        let keys =
            running.compute(move || Ok(sets.iter().flat_map(|keys| keys.iter().cloned()).collect::<KeySet>())).await?;
        let (table, at) = (&catalog.tables[&id], self.readable_from(self.min_epoch).max(writes.version.since));
        let stored = match running.stored(&writes.version, (id, keys.into()), &[], (at, self.sealed_at(at))).await {
            Err(error) if error.kind == Kind::NotFound => return Err(altered(&table.name)),
            stored => stored?,
        };
        for statement in statements.iter().filter(|_| !stored.digests.is_empty()) {
            // A statement that has failed may have written only some of its rows.
            let Some(key) = statement.keys.iter().find(|key| stored.digests.contains_key(*key) && writes.has(key))
            else {
                continue;
            };
            *reply = statement.reply;
            self.check_not_outdated(&running, at).await?;
            let row =
                writes.rows_of([&key[..]].into_iter(), &types_of(table)).next().expect("only inserts came after it");
            return Err(duplicate((catalog, id), &row, &self.grant, &self.settings.time_zone()));
        }
        Ok(())
    }
}
