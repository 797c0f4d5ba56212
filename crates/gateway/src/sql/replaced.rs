//! What a write to a keyed table must know of the rows that it replaces, and what policies ask of it.
//!
//! It *depends* on them if it was computed from its table, or if its transaction has a snapshot. It must also look at them
//! if it leaves columns out, which must erase no value, and if a policy may hide one of them from its token.

use std::sync::Arc;

use freshet_live::RowFilter;
use freshet_plan::Members;
use freshet_protocol::results::Source;
use freshet_protocol::work::Operation;
use freshet_protocol::{Epoch, Timestamp};
use freshet_rows::Batch;
use freshet_sql::Write;

use super::members::{add_members, as_query};
use super::schema::Schema;
use super::select::sources;
use super::stored::{KeySet, Stored, duplicate_key};
use super::{Running, Session};
use crate::access::PolicyInputs;
use crate::{Error, Kind, Result};

impl Session {
    /// Fails if the token's policies would hide one of a write's new rows from it, as PostgreSQL's do.
    pub(super) async fn check_new_rows(
        &mut self,
        running: &Running,
        schema: &Schema,
        write: &Write,
        batches: &[Batch],
    ) -> Result<()> {
        let (catalog, target) = (schema.catalog(), Source::Table(write.table));
        if write.operation == Operation::Delete
            || batches.is_empty()
            || !self.grant.is_confined(catalog, write.table)?
        {
            return Ok(());
        }
        let (author, mut members) = (running.with_policy_inputs(PolicyInputs::BeingRead), Members::default());
        for subquery in self.grant.policy_subqueries(catalog, [target]) {
            self.sync().await?;
            let rows = self.select(&author, schema, as_query(&subquery), self.min_epoch).await;
            add_members(&mut members, &subquery, rows).await?;
        }
        let member = self.grant.with_policy_inputs(PolicyInputs::Read(members.into()));
        let (schema, batches) = (schema.clone(), batches.to_vec());
        let all_pass = move || {
            let filter = RowFilter::new(&member.row_filter(schema.catalog(), target).expect("she is confined"));
            Ok(batches.iter().all(|batch| filter.apply(batch).len() == batch.len()))
        };
        if running.compute(all_pass).await? {
            return Ok(());
        }
        let message =
            format!("new row violates row-level security policy for table \"{}\"", catalog.tables[&write.table].name);
        Err(Error::new(Kind::Forbidden, "forbidden", message)
            .hint("Nothing was applied. Write only rows that this token may see."))
    }

    /// Whether the write names keys without having found their rows, although its token must keep to those that it sees.
    pub(super) fn may_meet_hidden_rows(&self, schema: &Schema, write: &Write) -> Result<bool> {
        let finds_rows = || sources(&write.plan).iter().any(|(source, _)| *source == Source::Table(write.table));
        Ok(self.grant.is_confined(schema.catalog(), write.table)? && !finds_rows())
    }

    /// Reads the stored rows of a write's keys, at the epoch that it `depends_on` if that can still be read, and otherwise
    /// at one from `least` on. It fails if a policy hides one of them.
    pub(super) async fn replaced_rows(
        &self,
        running: &Running,
        schema: &Schema,
        (write, keys): (&Write, Arc<KeySet>),
        (depends_on, least): (Option<Epoch>, Epoch),
    ) -> Result<Stored> {
        let (version, id) = (&schema.stored, write.table);
        let table = &version.catalog.tables[&id];
        let watched = Vec::from_iter(write.omitted.iter().copied().filter(|at| *at < table.columns.len()));
        let at = (depends_on.unwrap_or(least), depends_on.and_then(|epoch| self.sealed_at(epoch)));
        let mut stored = if self.may_meet_hidden_rows(schema, write)? {
            let overlays = self.overlays_of_policies(running, schema, [Source::Table(id)]);
            let visible = running.visible_stored((version, &overlays), (id, keys.clone()), &watched, at).await?;
            let others = KeySet::from_iter(keys.iter().filter(|key| !visible.digests.contains_key(*key)).cloned());
            let first = *visible.epochs.start();
            let hidden = running.stored(version, (id, others.into()), &[], (first, self.sealed_at(first))).await?;
            if !hidden.digests.is_empty() {
                return Err(duplicate_key(table, "the key has a row that a policy hides from this token")
                    .hint("Nothing was applied. Use another key."));
            }
            visible
        } else {
            running.stored(version, (id, keys), &watched, at).await?
        };
        // A later epoch lacks the rows that have expired meanwhile.
        if table.expiry.is_some() && depends_on.is_some_and(|epoch| stored.epochs != (epoch..=epoch)) {
            stored.expires = Some(Timestamp(0));
        }
        Ok(stored)
    }
}
