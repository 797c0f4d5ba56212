//! Tells whether two JWTs of one subject see the same rows. See [`freshet_protocol::row_filters`].
//!
//! JWTs without a subject can't be told from each other's renewals, so they all count as one subject's.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use freshet_plan::Catalog;
use freshet_protocol::Epoch;
use freshet_protocol::results::Source;
use freshet_protocol::row_filters::RowFilterId;
use freshet_sql::{LiveSelect, Parameter};
use freshet_uplink::Uplink;

use super::{Grant, PolicyInputs};

/// The claims that differ between a JWT and its renewal.
const RENEWED_CLAIMS: [&str; 4] = ["exp", "iat", "nbf", "jti"];

impl Grant {
    /// `None` unless she has a JWT. It does not depend on the rows of her policies' subqueries, which a subscription follows.
    pub(crate) fn row_filter_id(&self, catalog: &Catalog, source: Source) -> Option<RowFilterId> {
        let (claims, hasher) = (self.claims.as_ref()?, BuildHasherDefault::<DefaultHasher>::new());
        let folded = self.with_policy_inputs(PolicyInputs::Unread).row_filter(catalog, source);
        // A policy can't be folded without the rows of its subqueries, so all her claims stand for it. It can read
        // one without naming it.
        let policies = catalog.policies.get(&source.into()).into_iter().flat_map(BTreeMap::values);
        let unfolded = Vec::from_iter(policies.filter(|policy| policy.has_subquery).map(|policy| &policy.condition));
        let read = (!unfolded.is_empty()).then(|| lasting_claims(&claims.json, &unfolded));
        let role = self.reader().filter(|_| !unfolded.is_empty()).map(|reader| reader.role);
        let subqueries = Vec::from_iter(self.policy_subqueries(catalog, [source]).into_iter().map(|it| it.plan));
        let filter = hasher.hash_one((folded, subqueries, read, role));
        Some(RowFilterId {
            reader: hasher.hash_one((&claims.subject, source, catalog.defined_in(source.into()))),
            filter,
        })
    }

    /// As [`Grant::row_filter_id`], for a live query that reads her claims itself. Its plan is then part of the filter.
    pub(crate) fn claims_filter_id(
        &self,
        catalog: &Catalog,
        (sql, parameters): (&str, &[Parameter]),
        select: &LiveSelect,
    ) -> Option<RowFilterId> {
        let of_policies = self.row_filter_id(catalog, select.source).filter(|_| select.reads_claims)?;
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        let filter = hasher.hash_one((of_policies.filter, &select.plan));
        Some(RowFilterId { reader: hasher.hash_one((of_policies.reader, sql, format!("{parameters:?}"))), filter })
    }

    /// Tells all gateways through which filters a query has read this epoch, since she may follow from there.
    pub(crate) fn share_filter_uses(&self, uplink: &Uplink, catalog: &Catalog, sources: &[Source], epoch: Epoch) {
        let is_stored = |source: Source| catalog.defined_in(source.into()).is_some();
        let filtered = sources.iter().filter(|source| is_stored(**source) && self.has_row_filter(catalog, **source));
        filtered.filter_map(|source| self.row_filter_id(catalog, *source)).for_each(|id| share(uplink, id, epoch));
    }

    /// Stands for the filter of any query of this relation that reads her claims itself. A `SELECT` has another plan, and
    /// may have another text, than the live query that follows on from it.
    pub(crate) fn claims_id(&self, (source, sql): (Source, &str)) -> Option<RowFilterId> {
        let (claims, hasher) = (self.claims.as_ref()?, BuildHasherDefault::<DefaultHasher>::new());
        let lasting = lasting_claims(&claims.json, &[sql]);
        Some(RowFilterId { reader: hasher.hash_one((&claims.subject, source)), filter: hasher.hash_one(lasting) })
    }

    /// As [`Grant::share_filter_uses`], for such a `SELECT`.
    pub(crate) fn share_use_of_claims(&self, uplink: &Uplink, query: (Source, &str), epoch: Epoch) {
        self.claims_id(query).into_iter().for_each(|id| share(uplink, id, epoch));
    }
}

fn share(uplink: &Uplink, id: RowFilterId, epoch: Epoch) {
    let sealed = uplink.cluster().at_or_after(epoch).filter(|at| at.epoch == epoch);
    sealed.into_iter().for_each(|at| uplink.share_filter_uses(&[id], at.time));
}

/// All claims but those that every renewal changes, unless some of the SQL names them.
fn lasting_claims(json: &str, sql: &[impl AsRef<str>]) -> BTreeMap<String, serde_json::Value> {
    let mut claims: BTreeMap<String, serde_json::Value> = serde_json::from_str(json).unwrap_or_default();
    let is_named = |claim: &str| sql.iter().any(|it| has_word(it.as_ref(), claim));
    claims.retain(|claim, _| !RENEWED_CLAIMS.contains(&claim.as_str()) || is_named(claim));
    claims
}

fn has_word(text: &str, word: &str) -> bool {
    let is_whole = |(at, _)| {
        !text[..at].ends_with(char::is_alphanumeric) && !text[at + word.len()..].starts_with(char::is_alphanumeric)
    };
    text.match_indices(word).any(is_whole)
}
