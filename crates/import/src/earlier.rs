//! All that an import does differently for each earlier format.

use freshet_plan::Catalog;
use freshet_protocol::version::{self, Format};
use freshet_protocol::{Epoch, Extent};
use freshet_store::{Store, StoreError};
use serde::de::DeserializeOwned;
use {freshet_format2 as format2, freshet_format3 as format3, freshet_format4 as format4};

use crate::repeats::Repeats;
use crate::tree::Tree;
use crate::{ImportError, convert, from_format_2, from_format_3};

type Result<T, E = ImportError> = std::result::Result<T, E>;

/// A released format that is older than this build's.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Earlier {
    Two = 2,
    Three = 3,
    Four = 4,
}

impl Earlier {
    pub fn of(format: Format) -> Earlier {
        match format {
            format2::FORMAT => Earlier::Two,
            format3::FORMAT => Earlier::Three,
            format4::FORMAT => Earlier::Four,
            _ => unreachable!("a store of format {format} is not opened for an import"),
        }
    }
}

/// A block that a ledger refers to.
pub struct OldBlock<'a> {
    pub format: Earlier,
    pub store: &'a Store,
    pub extent: Extent,
    pub bytes: &'a [u8],
}

/// From format 3 on, the views' queries and the teams' plans are stored apart from the rest of a catalog.
macro_rules! joined_sections {
    ($block:ident, $frozen:ident) => {{
        let $frozen::catalog::StoredCatalog { mut rest, queries, plans } = $block.decode($block.bytes)?;
        for (id, (sql, plan)) in $block.decode::<$frozen::catalog::Queries>(&queries)? {
            rest.views.entry(id).and_modify(|view| {
                view.sql = sql;
                view.materialized.iter_mut().zip(plan).for_each(|(materialized, plan)| materialized.plan = plan);
            });
        }
        for (team, plan) in plans {
            rest.plans.by_team.insert(team, $block.decode(&plan)?);
        }
        rest
    }};
}

impl OldBlock<'_> {
    fn decode<T: DeserializeOwned>(&self, bytes: &[u8]) -> Result<T, StoreError> {
        version::decode_in(self.format as Format, bytes)
            .map_err(|why| StoreError::unreadable(self.store.stored_name(self.extent.object), why))
    }

    /// The catalog that is in effect. Only that one is ever refused.
    pub fn newest_catalog(&self) -> Result<Catalog> {
        match self.format {
            Earlier::Two => {
                let old = self.decode(self.bytes)?;
                from_format_2::admit(&old)?;
                from_format_2::catalog(&old)
            }
            Earlier::Three => from_format_3::catalog(&joined_sections!(self, format3)),
            Earlier::Four => convert::catalog(&joined_sections!(self, format4)),
        }
    }

    /// Any other catalog. Its plans are not examined, since only those of the `newest` will get new rows.
    pub fn earlier_catalog(&self, newest: &Catalog, repeats: &mut Repeats) -> Result<Catalog> {
        let mut catalog = match self.format {
            Earlier::Two => from_format_2::keep_meanings(repeats.reshape_format_2(self.decode(self.bytes)?)?),
            Earlier::Three => repeats.reshape_format_3(joined_sections!(self, format3))?,
            Earlier::Four => repeats.reshape_format_4(joined_sections!(self, format4))?,
        };
        catalog.outdated.clone_from(&newest.outdated);
        for (id, table) in newest.tables.iter().filter(|_| self.format == Earlier::Two) {
            let finite_for = &table.alterations.finite_for;
            catalog.tables.entry(*id).and_modify(|earlier| earlier.alterations.finite_for.clone_from(finite_for));
        }
        Ok(catalog)
    }

    pub fn page(&self) -> Result<freshet_protocol::work::Page> {
        convert::page(&match self.format {
            Earlier::Two => from_format_2::page(&self.decode(self.bytes)?)?,
            Earlier::Three | Earlier::Four => self.decode(self.bytes)?,
        })
    }

    pub fn index(&self) -> Result<freshet_protocol::index::Index> {
        convert::index(&match self.format {
            Earlier::Two => from_format_3::index(&from_format_2::index(&self.decode(self.bytes)?)?)?,
            Earlier::Three => from_format_3::index(&self.decode(self.bytes)?)?,
            Earlier::Four => self.decode(self.bytes)?,
        })
    }
}

/// Where a ledger ends.
pub struct End {
    pub next_entry: u64,
    pub last_nonce: Option<u64>,
    pub term: u64,
    pub epoch: Epoch,
    pub catalog: Option<Extent>,
}

/// The ledger of an earlier format.
pub trait OldLedger: Default + DeserializeOwned {
    const FORMAT: Earlier;
    type Entry: DeserializeOwned;

    fn end(&self) -> End;

    /// Applies the entry if it follows the last one, and says whether it does.
    fn extend(&mut self, entry: &Self::Entry) -> bool;

    /// `newest` is the catalog that is in effect.
    fn into_format_4(self, newest: &Catalog) -> Result<format4::log::Ledger>;
}

macro_rules! old_ledger {
    ($frozen:ident, $format:expr, $into_format_4:expr) => {
        impl OldLedger for $frozen::log::Ledger {
            const FORMAT: Earlier = $format;
            type Entry = $frozen::log::Entry;

            fn end(&self) -> End {
                let (sealed, &Self { next_entry, last_nonce, term, .. }) = (self.sealed(), self);
                let catalog = Tree::of(&sealed.catalog.extent).into_type().expect("all formats have the same extents");
                End { next_entry, last_nonce, term: term.0, epoch: Epoch(sealed.epoch.0), catalog }
            }

            fn extend(&mut self, entry: &Self::Entry) -> bool {
                let follows = entry.follows == self.last_nonce;
                if follows {
                    self.apply(entry);
                }
                follows
            }

            fn into_format_4(self, newest: &Catalog) -> Result<format4::log::Ledger> {
                $into_format_4(self, newest)
            }
        }
    };
}

old_ledger!(format2, Earlier::Two, |ledger, newest| from_format_3::ledger(&from_format_2::ledger(&ledger, newest)?));
old_ledger!(format3, Earlier::Three, |ledger, _| from_format_3::ledger(&ledger));
old_ledger!(format4, Earlier::Four, |ledger, _| Ok(ledger));
