//! Converts a ledger, and writes the catalogs, pages and indexes that it refers to into a store in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_coordinator::{Census, Imported};
use freshet_format2::log::Ledger;
use freshet_protocol::{Epoch, Extent, Kind};
use freshet_store::{Block, Store};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::memory::InMemory;

use crate::read::{self, READS_MAX};
use crate::tree::Tree;
use crate::{ImportError, convert};

/// Blocks share an object up to this size, so that thousands of pages take few writes. An object is collected only once
/// none of its blocks is needed.
const OBJECT_BYTES: u64 = 4 << 20;
/// Plans nest up to 1,000 deep, and a conversion takes several frames for each level.
const STACK_BYTES: usize = 256 << 20;

pub async fn rewrite(store: &Store, old: Ledger) -> Result<Imported, ImportError> {
    let newest = match old.sealed().catalog.extent {
        Some(extent) => {
            let extent = Tree::of(&extent).into_type()?;
            let block = store.read_one(extent).await?;
            on_deep_stack(|| {
                let newest = read::decode(store, extent, &block)?;
                convert::admit(&newest).and_then(|()| convert::catalog(&newest))
            })?
        }
        None => Default::default(),
    };
    let mut extents = BTreeSet::<Extent>::new();
    Tree::of(&old).replace("Extent", |extent| Ok(extents.insert(extent)))?;
    // No collector of the old cluster takes so young an object for garbage, and its coordinators still start beside one.
    let born = Epoch(old.sealed().epoch.next().0);
    let rewritten = Store::over(Arc::new(InMemory::new()), rand::random());
    let (mut places, mut objects) = (BTreeMap::new(), Vec::<freshet_store::Object>::new());

    let mut censuses = BTreeMap::new();

    let stale = extents.into_iter().filter(|extent| extent.object.kind != Kind::Segment);
    let read = |extent| store.read_one(extent).map_ok(move |block| (extent, block));
    let mut blocks = stream::iter(stale).map(read).buffered(READS_MAX);
    while let Some((extent, block)) = blocks.try_next().await? {
        if extent.object.kind == Kind::History {
            censuses.insert(extent, Census::of(&convert::page(&read::decode(store, extent, &block)?)?));
        }
        let (kind, block) = (extent.object.kind, on_deep_stack(|| convert_block(store, extent, &block))?);
        if objects.last().is_none_or(|object| object.key().kind != kind || object.size() >= OBJECT_BYTES) {
            objects.push(rewritten.object(kind, born));
        }
        places.insert(extent, objects.last_mut().expect("there is one").push(block));
    }
    let rewritten_keys = objects.iter().map(|object| object.key()).collect();
    rewritten.put_all(objects, false).await;
    let mut ledger = convert::ledger(&old, &newest, &places)?;
    let censuses: BTreeMap<_, _> = censuses.into_iter().map(|(extent, census)| (places[&extent], census)).collect();
    ledger.pages.iter_mut().for_each(|page| page.census = censuses[&page.extent]);
    Ok(Imported { ledger, rewritten, rewritten_keys })
}

fn convert_block(store: &Store, extent: Extent, block: &[u8]) -> Result<Block, ImportError> {
    Ok(match extent.object.kind {
        Kind::Catalog => Block::pack(&convert::catalog(&read::decode(store, extent, block)?)?.encode()),
        Kind::History => Block::of(&convert::page(&read::decode(store, extent, block)?)?),
        // A ledger refers to state only through indexes.
        Kind::State => Block::of(&convert::index(&read::decode(store, extent, block)?)?),
        Kind::Segment => unreachable!("batches are kept as they are"),
    })
}

fn on_deep_stack<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, work);
        thread.expect("a thread can be started").join().expect("a conversion does not panic")
    })
}
