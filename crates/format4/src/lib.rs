//! The types that a store of format 4 holds, and how its log adds up to a ledger. **Nothing here may ever change.**
//!
//! This is a copy from the release at commit 8af3d21d, whose source says what each field means. It depends on no live
//! type, so those are free to change. `freshet-import` converts from the one to the other. Each module defines
//! only the types that differ from format 3's, or whose methods do, and exports the others from `freshet-format3`.
//!
//! A stored value is the number 4, and then one of these, all in postcard:
//!
//! | Object | Value |
//! | --- | --- |
//! | `identity` | As in format 2. |
//! | `leader` | As in format 3. |
//! | `log/NUMBER` | [`log::Entry`] |
//! | `snapshots/NUMBER` | [`log::Ledger`], as it is before the entry of that number |
//! | a block in `catalogs/` | [`catalog::StoredCatalog`], whose sections are stored values too |
//! | a block in `history/` | [`epochs::Page`] |
//! | a block in `state/` that a checkpoint names | [`epochs::Index`] |
//!
//! Batches and the rest of the state are encoded by hand. Later formats read them as they are.

mod apply;
pub mod catalog;
pub mod connectors;
pub mod epochs;
pub mod log;

pub use freshet_format3::{common, plan};

/// The number with which each stored value begins.
pub const FORMAT: u16 = 4;
