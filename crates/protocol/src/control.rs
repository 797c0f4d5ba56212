//! Between a worker and the coordinator.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {}
