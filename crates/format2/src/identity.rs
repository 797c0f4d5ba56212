//! Whose store it is, and who leads.

use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use crate::common::*;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Identity {
    Cluster { id: ClusterId, secret: [u8; 32], home: Place },
    Backup { of: ClusterId },
    Restoring { id: ClusterId, secret: [u8; 32], home: Place },
    Lost { of: ClusterId },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Place {
    Bucket { bucket_and_prefix: String, endpoint: Option<String>, origin_written: Option<i64> },
    Directory { host: String, path: String, inode: u64, created: Option<SystemTime> },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeaderHint {
    pub term: Term,
    pub name: Name,
    pub address: Address,
}
