//! Who may do what. The catalog holds tokens so that they are made and revoked like everything else in it.

use freshet_protocol::Timestamp;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Token {
    /// SHA-256 of the secret, which is stored nowhere.
    pub digest: [u8; 32],
    pub rights: Rights,
    /// `None` if it holds until it is revoked.
    pub expires: Option<Timestamp>,
}

/// They go by name, and so outlive a table or view that is made anew. A name that ends in `*` is a prefix.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Rights {
    /// Everything.
    pub admin: bool,
    /// The tables that it may write.
    pub ingest: Vec<String>,
    /// The views that it may follow, and the views and tables that it may select from.
    pub subscribe: Vec<String>,
    /// Its streams, PostgreSQL connections and requests under way, on one gateway. `None` for the default.
    pub max_connections: Option<u32>,
    /// Its running statements, on one gateway. `None` for the default.
    pub max_queries: Option<u32>,
}
