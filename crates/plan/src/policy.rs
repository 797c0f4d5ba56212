//! Row-level security: which rows of a materialized view or keyed table a reader sees.

use serde::{Deserialize, Serialize};

/// A condition on rows. It is kept as text, since it is bound anew with each reader's claims.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Policy {
    /// The names of the tokens that it is for. If there are none, it is for all.
    pub roles: Vec<String>,
    /// The expression after `USING`.
    pub condition: String,
    /// The relation's name when that was written. It may have qualified its columns with it.
    pub written_on: String,
}

/// Who it is that reads. The default has neither a role nor claims.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reader<'a> {
    /// The name of her token, or of the one that her JWT names.
    pub role: &'a str,
    /// Her JWT's claims, as JSON.
    pub claims: Option<&'a str>,
}
