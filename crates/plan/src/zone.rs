//! Time zones, as the catalog stores them.

use serde::{Deserialize, Serialize};

/// The name of a time zone. The default is UTC.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ZoneName(pub String);

impl Default for ZoneName {
    fn default() -> Self {
        Self("UTC".to_owned())
    }
}
