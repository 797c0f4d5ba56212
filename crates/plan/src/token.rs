//! Access tokens. They are kept in the catalog, so that creating or revoking one works like any other DDL.

use freshet_protocol::{CatalogVersion, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{Catalog, PUBLIC};

/// An access token, with the rights of whoever presents its secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Token {
    /// SHA-256 of the secret, which is stored nowhere.
    pub digest: [u8; 32],
    pub rights: Rights,
    /// `None` if the token is valid until it is revoked.
    pub expires: Option<Timestamp>,
    /// The version that made it. That tells it from an earlier token of the same name.
    pub created: CatalogVersion,
}

/// What a token allows. Tables and views are listed by name, so a right survives when one is dropped and created again.
/// A name that ends in `*` is a prefix; see [`Catalog::covers`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Rights {
    /// An administrator may do everything.
    pub admin: bool,
    /// The tables that the holder may write to.
    pub ingest: Vec<String>,
    /// The views that the holder may subscribe to, and the views and tables that it may select from.
    pub subscribe: Vec<String>,
    /// The most streams, PostgreSQL connections and open requests that the holder may have on one gateway. `None` means
    /// the default.
    pub max_connections: Option<u32>,
    /// The most statements that the holder may run at once on one gateway. `None` means the default.
    pub max_queries: Option<u32>,
}

/// The right that covers every relation of every schema.
pub const ALL_SCHEMAS: &str = "*.*";

impl Catalog {
    /// Whether some token's only right to read this name is a pattern.
    pub fn is_read_by_pattern(&self, name: &str) -> bool {
        let mut limited = self.tokens.values().filter(|it| !it.rights.admin).map(|it| &it.rights.subscribe);
        limited.any(|rights| self.covers(rights, name) && rights.iter().all(|right| right != name))
    }

    /// Whether one of these rights is for that name. A prefix stays within its schema, so `*` is all of `public`.
    ///
    /// A name with a dot counts as one of `public` only while that schema has it. So a catalog that is newer than the name,
    /// and has lost its schema, does not cover it either.
    pub fn covers(&self, rights: &[String], name: &str) -> bool {
        let is_in_use = || {
            self.find(name).is_some() || self.former_names.contains_key(name) || self.vacated_names.contains_key(name)
        };
        let is_public = || !name.contains('.') || self.split_name(name).0 == PUBLIC && is_in_use();
        rights.iter().any(|right| match right.strip_suffix('*') {
            Some(prefix) => name.starts_with(prefix) && (prefix.contains('.') || is_public()) || right == ALL_SCHEMAS,
            None => right == name,
        })
    }
}
