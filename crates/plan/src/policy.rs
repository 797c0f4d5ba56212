//! Row-level security: which rows of a materialized view or keyed table a reader sees.

use serde::{Deserialize, Serialize};

/// A row policy. Its condition is kept as SQL text, because it is bound again with each reader's claims.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Policy {
    /// The names of the tokens that the policy applies to. If the list is empty, it applies to all.
    pub roles: Vec<String>,
    /// The expression after `USING`.
    pub condition: String,
    /// The relation's name when the condition was written, since the condition may qualify its columns with that name.
    pub written_on: String,
}

/// The identity for which row policies are evaluated. The default has neither a role nor claims.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reader<'a> {
    /// The name of the reader's token, or of the token that the reader's JWT names.
    pub role: &'a str,
    /// The claims of the reader's JWT, as JSON.
    pub claims: Option<&'a str>,
}
