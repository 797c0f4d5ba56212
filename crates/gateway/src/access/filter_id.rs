//! Tells whether two JWTs of one subject see the same rows. See [`freshet_protocol::row_filters`].

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use freshet_plan::Catalog;
use freshet_protocol::Epoch;
use freshet_protocol::results::Source;
use freshet_protocol::row_filters::RowFilterId;
use freshet_sql::{LiveSelect, Parameter};
use freshet_uplink::Uplink;

use super::{Grant, PolicyInputs};

impl Grant {
    /// `None` unless she has a JWT. It does not depend on the rows of her policies' subqueries, which a subscription follows.
    pub(crate) fn row_filter_id(&self, catalog: &Catalog, source: Source) -> Option<RowFilterId> {
        let (claims, hasher) = (self.claims.as_ref()?, BuildHasherDefault::<DefaultHasher>::new());
        let folded = self.with_policy_inputs(PolicyInputs::Unread).row_filter(catalog, source);
        // A policy can't be folded without the rows of its subqueries, so the claims that it names stand for it.
        let policies = catalog.policies.get(&source.into()).into_iter().flat_map(BTreeMap::values);
        let unfolded = Vec::from_iter(policies.filter(|policy| policy.has_subquery).map(|policy| &policy.condition));
        let mut named: BTreeMap<String, serde_json::Value> = serde_json::from_str(&claims.json).unwrap_or_default();
        named.retain(|claim, _| unfolded.iter().any(|condition| has_word(condition, claim)));
        let role = self.reader().filter(|_| !unfolded.is_empty()).map(|reader| reader.role);
        let subqueries = Vec::from_iter(self.policy_subqueries(catalog, [source]).into_iter().map(|it| it.plan));
        let filter = hasher.hash_one((folded, subqueries, named, role));
        // Without a subject, those with other filters can't be told from other people.
        let subject = if claims.subject.is_empty() { Err(filter) } else { Ok(&claims.subject) };
        Some(RowFilterId { reader: hasher.hash_one((subject, source, catalog.defined_in(source.into()))), filter })
    }

    /// As [`Grant::row_filter_id`], for a live query that reads her claims itself. Its plan is then part of the filter.
    pub(crate) fn claims_filter_id(
        &self,
        catalog: &Catalog,
        (sql, parameters): (&str, &[Parameter]),
        select: &LiveSelect,
    ) -> Option<RowFilterId> {
        let claims = self.claims.as_ref().filter(|_| select.reads_claims)?;
        let of_policies = self.row_filter_id(catalog, select.source)?;
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        let filter = hasher.hash_one((of_policies.filter, &select.plan));
        let nameless = claims.subject.is_empty().then_some(filter);
        Some(RowFilterId {
            reader: hasher.hash_one((of_policies.reader, nameless, sql, format!("{parameters:?}"))),
            filter,
        })
    }

    /// Tells all gateways through which filters a query has read this epoch, since she may follow from there.
    /// Without a subject, that would only vouch for other people's rows.
    pub(crate) fn share_filter_uses(&self, uplink: &Uplink, catalog: &Catalog, sources: &[Source], epoch: Epoch) {
        if self.claims.as_ref().is_none_or(|claims| claims.subject.is_empty()) {
            return;
        }
        let is_stored = |source: Source| catalog.defined_in(source.into()).is_some();
        let filtered = sources.iter().filter(|source| is_stored(**source) && self.has_row_filter(catalog, **source));
        let ids = Vec::from_iter(filtered.filter_map(|source| self.row_filter_id(catalog, *source)));
        let sealed = uplink.cluster().at_or_after(epoch).filter(|at| at.epoch == epoch);
        sealed.into_iter().for_each(|at| uplink.share_filter_uses(&ids, at.time));
    }
}

fn has_word(text: &str, word: &str) -> bool {
    let is_whole = |(at, _)| {
        !text[..at].ends_with(char::is_alphanumeric) && !text[at + word.len()..].starts_with(char::is_alphanumeric)
    };
    text.match_indices(word).any(is_whole)
}
