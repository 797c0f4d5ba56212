//! Converts a ledger, and writes the catalogs, pages and indexes that it refers to into a store in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_coordinator::{Census, Imported, Ledger};
use freshet_protocol::{Extent, Kind};
use freshet_store::{Block, Store};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::memory::InMemory;

use crate::copies::note_copies;
use crate::earlier::{Earlier, OldBlock, OldLedger};
use crate::read::{self, READS_MAX};
use crate::repeats::Repeats;
use crate::tree::Tree;
use crate::{ImportError, convert, doubts, from_format_3};

/// Blocks share an object up to this size, so that thousands of pages take few writes. An object is collected only once
/// none of its blocks is needed.
const OBJECT_BYTES: u64 = 4 << 20;
/// Plans nest up to 1,000 deep, and a conversion takes several frames for each level.
const STACK_BYTES: usize = 256 << 20;

#[derive(PartialEq)]
pub enum Purpose {
    Upgrade,
    /// The store may be a backup, whose ledger names checkpoints within an epoch. Those were not copied, and no restore uses them.
    Restore,
}

pub async fn rewrite(
    store: &Store,
    format: Earlier,
    purpose: Purpose,
    accepted: &[String],
) -> Result<Imported, ImportError> {
    match format {
        Earlier::Two => rewrite_from::<freshet_format2::log::Ledger>(store, purpose, accepted).await,
        Earlier::Three => rewrite_from::<freshet_format3::log::Ledger>(store, purpose, accepted).await,
        Earlier::Four => rewrite_from::<freshet_format4::log::Ledger>(store, purpose, accepted).await,
    }
}

async fn rewrite_from<L: OldLedger>(
    store: &Store,
    purpose: Purpose,
    accepted: &[String],
) -> Result<Imported, ImportError> {
    let old: L = match purpose {
        Purpose::Upgrade => read::ledger_to_continue(store).await?,
        Purpose::Restore => read::ledger(store).await?,
    };
    let (format, end) = (L::FORMAT, old.end());
    let mut newest = match end.catalog {
        Some(extent) => {
            let bytes = &store.read_one(extent).await?;
            on_deep_stack(|| OldBlock { format, store, extent, bytes }.newest_catalog())?
        }
        None => Default::default(),
    };
    let old = old.into_format_4(&newest)?;
    let mut ledger = convert::ledger(&old)?;
    on_deep_stack(|| doubts::settle(&mut newest, (&old, &ledger), accepted))?;
    let marks = old.producers;
    crate::missed::note_missed_records(&mut ledger, &newest);
    if purpose == Purpose::Restore {
        ledger.replicas.0.values_mut().for_each(|replica| replica.partial = None);
    }
    let mut ledger = Tree::of(&ledger);
    let mut extents = BTreeSet::<Extent>::new();
    ledger.replace("Extent", |extent| {
        extents.insert(extent);
        Ok(extent)
    })?;
    // No collector of the old cluster takes so young an object for garbage, and its coordinators still start beside one.
    let born = end.epoch.next();
    let rewritten = Store::over(Arc::new(InMemory::new()), rand::random());
    let (mut places, mut objects) = (BTreeMap::new(), Vec::<freshet_store::Object>::new());

    let (mut censuses, mut repeats) = (BTreeMap::new(), Repeats::default());
    let mut convert_block = |old: &OldBlock| {
        Ok::<_, ImportError>(match old.extent.object.kind {
            Kind::Catalog => {
                let is_newest = Some(old.extent) == end.catalog;
                let catalog = if is_newest { newest.clone() } else { old.earlier_catalog(&newest, &mut repeats)? };
                Block::pack(&if format < Earlier::Four { note_copies(catalog, &marks) } else { catalog }.encode())
            }
            Kind::History => Block::of(&old.page()?),
            // A ledger refers to state only through indexes.
            Kind::State => Block::of(&old.index()?),
            Kind::Segment | Kind::Index => unreachable!("batches are kept as they are, and no log names an index"),
        })
    };

    let stale = extents.into_iter().filter(|extent| extent.object.kind != Kind::Segment);
    let read = |extent| store.read_one(extent).map_ok(move |block| (extent, block));
    let mut blocks = stream::iter(stale).map(read).buffered(READS_MAX);
    while let Some((extent, block)) = blocks.try_next().await? {
        let old = OldBlock { format, store, extent, bytes: &block };
        if extent.object.kind == Kind::History {
            censuses.insert(extent, Census::of(&old.page()?));
        }
        let (kind, block) = (extent.object.kind, on_deep_stack(|| convert_block(&old))?);
        if objects.last().is_none_or(|object| object.key().kind != kind || object.size() >= OBJECT_BYTES) {
            objects.push(rewritten.object(kind, born));
        }
        places.insert(extent, objects.last_mut().expect("there is one").push(block));
    }
    let rewritten_keys = objects.iter().map(|object| object.key()).collect();
    rewritten.put_all(objects, false).await;
    ledger.replace("Extent", |extent| Ok(places.get(&extent).copied().unwrap_or(extent)))?;
    let mut ledger: Ledger = ledger.into_type()?;
    let censuses: BTreeMap<_, _> = censuses.into_iter().map(|(extent, census)| (places[&extent], census)).collect();
    ledger.pages.iter_mut().for_each(|page| page.census = censuses[&page.extent]);
    if format < Earlier::Four {
        from_format_3::complete_ledger(&mut ledger, &newest);
    }
    convert::complete_ledger(&mut ledger, &newest);
    Ok(Imported { ledger, rewritten, rewritten_keys })
}

pub(crate) fn on_deep_stack<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, work);
        thread.expect("a thread can be started").join().expect("a conversion does not panic")
    })
}
