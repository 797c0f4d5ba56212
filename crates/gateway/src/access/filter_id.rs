//! Tells whether two JWTs of one subject see the same rows. See [`freshet_protocol::row_filters`].

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use freshet_plan::Catalog;
use freshet_protocol::results::Source;
use freshet_protocol::row_filters::RowFilterId;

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
}

fn has_word(text: &str, word: &str) -> bool {
    let is_whole = |(at, _)| {
        !text[..at].ends_with(char::is_alphanumeric) && !text[at + word.len()..].starts_with(char::is_alphanumeric)
    };
    text.match_indices(word).any(is_whole)
}
