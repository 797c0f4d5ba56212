//! Objects that are written once under a fresh key, and read block by block.
//!
//! Each ends with a checksum of its key and of all its other bytes. So a backup can verify an object without knowing
//! what is in it. A reader of blocks never looks at that checksum.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use freshet_protocol::work::Slice;
use freshet_protocol::{Epoch, Extent, Kind, ObjectKey, version};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{GetOptions, ObjectStoreExt, PutOptions, PutPayload, PutPayloadMut};
use serde::de::DeserializeOwned;
use tokio::time::Instant;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::bulk::Window;
use crate::directory::Demand;
use crate::persist::{Urgency, is_throttling};
use crate::{Block, Bulk, Store, StoreError};

/// Blocks this close are read in one request, since a request costs more than the bytes between them.
const GAP_BYTES_MAX: u64 = 128 * 1024;
/// Keeps a request's unpacking to a few milliseconds, and spreads a large read over several connections.
const REQUEST_BYTES_MAX: u64 = 4 * 1024 * 1024;
/// One call of [`Store::read`] keeps about this many bytes in flight, but within these numbers of requests. Small ones
/// take as long as the store's latency however many there are.
const IN_FLIGHT_BYTES: u64 = 16 * 1024 * 1024;
const REQUESTS_MIN: u64 = 16;
const REQUESTS_MAX: u64 = 64;
/// The most objects whose existence is checked at once. A checkpoint has one for each worker.
const CHECKS_MAX: usize = 256;
/// The most objects of one checkpoint that are written at once.
const PUTS_MAX: usize = 8;
/// An object is gathered in chunks, each of which is one write. So a checkpoint's thousands of blocks are not a system
/// call each, and are never held twice.
const CHUNK_BYTES: usize = 512 * 1024;
/// A write of a checkpoint is allowed this many times as long as other writes before it is hedged. All workers upload
/// their checkpoints at once, and duplicating large uploads would only slow the store down further.
const CHECKPOINT_PATIENCE: usize = 8;

/// An object that is being assembled in memory. [`Store::put`] writes it.
pub struct Object {
    key: ObjectKey,
    payload: PutPayloadMut,
    size: u64,
}

/// The checksum that ends an object. It covers the object's key, and `pieces`, which are all its other bytes.
fn trailer<'a>(key: ObjectKey, pieces: impl IntoIterator<Item = &'a Bytes>) -> [u8; 8] {
    let mut hasher = Xxh3::with_seed(xxh3_64(key.to_string().as_bytes()));
    for piece in pieces {
        hasher.update(piece);
    }
    hasher.digest().to_le_bytes()
}

impl Object {
    /// Starts an object under a key that nobody else will use.
    pub fn new(key: ObjectKey) -> Object {
        Object { key, payload: PutPayloadMut::new().with_block_size(CHUNK_BYTES), size: 0 }
    }

    /// The key under which the object will be stored.
    pub fn key(&self) -> ObjectKey {
        self.key
    }

    /// The number of bytes that have been added so far.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// Appends a block, and returns the extent from which [`Store::read`] can read it back.
    pub fn push(&mut self, block: Block) -> Extent {
        let extent = Extent { object: self.key, offset: self.size, len: block.size() as u32 };
        self.size += u64::from(extent.len);
        self.payload.extend_from_slice(&block.place(&self.key.to_string(), extent.offset));
        extent
    }

    /// Adds bytes as they are, for a writer that has checksums of its own. Any range of them can be read with
    /// [`Store::read_plain`].
    pub fn push_plain(&mut self, bytes: &[u8]) -> Extent {
        let len = u32::try_from(bytes.len()).expect("an extent is under 4 GiB");
        let extent = Extent { object: self.key, offset: self.size, len };
        self.size += u64::from(len);
        self.payload.extend_from_slice(bytes);
        extent
    }
}

/// One ranged read, and the positions of the extents that it serves.
struct Request {
    object: ObjectKey,
    range: Range<u64>,
    serves: Vec<usize>,
}

/// Merges extents that lie close together in one object into single ranged reads.
fn coalesce(extents: &[Extent]) -> Vec<Request> {
    let mut order: Vec<usize> = (0..extents.len()).collect();
    order.sort_unstable_by_key(|&i| extents[i]);
    let mut requests: Vec<Request> = Vec::new();
    for i in order {
        let Extent { object, offset, len } = extents[i];
        let end = offset.saturating_add(len.into());
        match requests.last_mut() {
            Some(last)
                if last.object == object
                    && offset.saturating_sub(last.range.end) <= GAP_BYTES_MAX
                    && end - last.range.start <= REQUEST_BYTES_MAX =>
            {
                last.range.end = last.range.end.max(end);
                last.serves.push(i);
            }
            _ => requests.push(Request { object, range: offset..end, serves: vec![i] }),
        }
    }
    requests
}

impl Store {
    /// Starts an object under a fresh key. See [`ObjectKey::born`].
    pub fn object(&self, kind: Kind, born: Epoch) -> Object {
        Object::new(ObjectKey { kind, born, nonce: self.nonce() & !ObjectKey::STAGED })
    }

    /// Writes the object, and returns once it is durable.
    pub async fn put(&self, object: Object) {
        self.put_with(object, Demand::default()).await;
    }

    /// Writes objects that are of use only together. A directory takes none of them until it has room for all. It has
    /// more for a checkpoint that `frees_room`: see [`Room`](crate::Room).
    pub async fn put_all(&self, mut objects: Vec<Object>, frees_room: bool) {
        let Some(first) = objects.pop() else { return };
        self.put_with(first, Demand { following: objects.iter().map(Object::size).sum(), frees_room }).await;
        let put = |object| self.put_with(object, Demand { following: 0, frees_room });
        stream::iter(objects).for_each_concurrent(PUTS_MAX, put).await;
    }

    async fn put_with(&self, object: Object, demand: Demand) {
        let patience = if object.key.kind == Kind::State { CHECKPOINT_PATIENCE } else { 1 };
        let contents = object.payload.freeze();
        let trailer = Bytes::copy_from_slice(&trailer(object.key, &contents));
        self.write(&object.key.to_string(), contents.into_iter().chain([trailer]).collect(), patience, demand).await;
    }

    /// Writes bytes at `path`. The request is allowed `patience` times as long as is usual for its size, before it is
    /// hedged or abandoned.
    pub(crate) async fn write(&self, path: &str, payload: PutPayload, patience: usize, demand: Demand) {
        let mut options = PutOptions::default();
        options.extensions.insert(demand);
        let path = Path::from(self.stored_name(path));
        self.0.bytes_written.fetch_add(payload.content_length() as u64, Relaxed);
        self.0
            .writes
            .persist(payload.content_length() * patience, || {
                self.0.backend.put_opts(&path, payload.clone(), options.clone())
            })
            .await;
    }

    /// Reads, verifies and decompresses the blocks at these extents, and returns them in the same order.
    pub async fn read(&self, extents: &[Extent]) -> Result<Vec<Bytes>, StoreError> {
        self.read_with(extents, &Bulk::default(), Block::unpack).await
    }

    /// Like [`Store::read`], for blocks in many objects.
    pub async fn read_bulk(&self, extents: &[Extent], bulk: &Bulk) -> Result<Vec<Bytes>, StoreError> {
        self.read_with(extents, bulk, Block::unpack).await
    }

    /// Reads these byte ranges as they are stored, without verifying them. A range that extends past the end of its
    /// object is cut short.
    pub async fn read_plain(&self, extents: &[Extent]) -> Result<Vec<Bytes>, StoreError> {
        self.read_with(extents, &Bulk::default(), |stored, _, _| Ok(stored.clone())).await
    }

    async fn read_with(
        &self,
        extents: &[Extent],
        bulk: &Bulk,
        unpack: fn(&Bytes, &str, u64) -> Result<Bytes, &'static str>,
    ) -> Result<Vec<Bytes>, StoreError> {
        let mut blocks = vec![Bytes::new(); extents.len()];
        let requests = coalesce(extents);
        let largest = requests.iter().map(|request| request.range.end - request.range.start).max().unwrap_or(0);
        let in_flight = (IN_FLIGHT_BYTES / largest.max(1)).clamp(REQUESTS_MIN, REQUESTS_MAX);
        let mut requests = requests.into_iter().map(|request| async move {
            let (began, path) = (Instant::now(), request.object.to_string());
            let bytes = self.read_range(&path, request.range.clone(), bulk.urgency(self.1)).await?;
            Ok::<_, StoreError>((request, path, bytes, began.elapsed()))
        });
        let (mut window, mut replies) = (Window::new(bulk, self.1, in_flight as usize), FuturesUnordered::new());
        loop {
            replies.extend(requests.by_ref().take(window.size().saturating_sub(replies.len())));
            let Some((request, path, bytes, took)) = replies.try_next().await? else { break };
            window.note_reply(self.0.reads.has_queued(bytes.len(), took));
            // Blocks share the reply's memory, unless they would keep much more of it alive than they need.
            let is_sparse =
                request.serves.iter().map(|&i| extents[i].len as usize).sum::<usize>() < bytes.len() * 3 / 4;
            for readers in request.serves.chunk_by(|a, b| extents[*a] == extents[*b]) {
                let i = readers[0];
                let start = (extents[i].offset - request.range.start) as usize;
                let stored = bytes.slice(start.min(bytes.len())..(start + extents[i].len as usize).min(bytes.len()));
                let stored = if is_sparse { Bytes::copy_from_slice(&stored) } else { stored };
                let block = unpack(&stored, &path, extents[i].offset)
                    .map_err(|reason| StoreError::Damaged { path: self.stored_name(&path), reason })?;
                readers.iter().for_each(|reader| blocks[*reader] = block.clone());
            }
            // Lets heartbeats through while a large read is unpacked.
            if bytes.len() as u64 > REQUEST_BYTES_MAX / 4 {
                tokio::task::yield_now().await;
            }
        }
        Ok(blocks)
    }

    /// As [`Slice::pieces`], for a block that was read from this store.
    pub fn pieces(&self, slice: &Slice, block: &Bytes) -> Result<Vec<Bytes>, StoreError> {
        let reason = "it lacks a slice that the log names";
        slice.pieces(block).ok_or_else(|| StoreError::Damaged { path: self.stored_name(slice.extent.object), reason })
    }

    /// Like [`Store::read`], for a single block.
    pub async fn read_one(&self, extent: Extent) -> Result<Bytes, StoreError> {
        Ok(self.read(&[extent]).await?.remove(0))
    }

    /// Reads a block that was made by [`Block::of`].
    pub async fn read_value<T: DeserializeOwned>(&self, extent: Extent) -> Result<T, StoreError> {
        version::decode(&self.read_one(extent).await?)
            .map_err(|why| StoreError::unreadable(self.stored_name(extent.object), why))
    }

    /// Reads a byte range. The result is shorter than the range if the object ends before the range does.
    async fn read_range(&self, name: &str, range: Range<u64>, urgency: Urgency) -> Result<Bytes, StoreError> {
        let (backend, path) = (&self.0.backend, Path::from(self.stored_name(name)));
        let request = || async {
            let options = GetOptions { range: Some(range.clone().into()), ..GetOptions::default() };
            match backend.get_opts(&path, options).await {
                Ok(found) => found.bytes().await.map(Some),
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                Err(error) if is_throttling(&error.to_string()) => Err(error),
                // A range beyond the end looks like any other failure, but retrying it would never end.
                Err(error) => match backend.head(&path).await {
                    Ok(meta) if meta.size <= range.start || range.is_empty() => Ok(Some(Bytes::new())),
                    _ => Err(error),
                },
            }
        };
        let bytes = self.0.reads.persist_as(urgency, (range.end - range.start) as usize, request).await;
        bytes.ok_or_else(|| StoreError::Missing(self.stored_name(name)))
    }

    /// Verifies the object, writes it to another store under the same key, and gives its size.
    pub async fn copy_object(&self, key: ObjectKey, to: &Store) -> Result<u64, StoreError> {
        let bytes = self.read_verified(key).await?;
        let size = bytes.len() as u64;
        to.write(&key.to_string(), bytes.into(), CHECKPOINT_PATIENCE, Demand::default()).await;
        Ok(size)
    }

    /// Reads the whole object, makes sure that it is as it was written, and gives its size.
    pub async fn verify_object(&self, key: ObjectKey) -> Result<u64, StoreError> {
        Ok(self.read_verified(key).await?.len() as u64)
    }

    /// Fails with [`StoreError::Replaced`] unless the store has all of these objects, which were written a moment ago.
    pub async fn check_objects(&self, keys: &BTreeSet<ObjectKey>) -> Result<(), StoreError> {
        let check = |name: String| async move {
            self.size_of(&Path::from(&*name)).await.map(drop).ok_or(StoreError::Replaced(name))
        };
        let names: Vec<_> = keys.iter().map(|key| self.stored_name(key)).collect();
        stream::iter(names).map(check).buffer_unordered(CHECKS_MAX).try_collect().await
    }

    /// `None` if there is no such object.
    async fn size_of(&self, path: &Path) -> Option<u64> {
        let request = || async {
            match self.0.backend.head(path).await {
                Ok(meta) => Ok(Some(meta.size)),
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                Err(error) => Err(error),
            }
        };
        self.0.reads.persist(0, request).await
    }

    /// All of an object, with its trailer.
    async fn read_verified(&self, key: ObjectKey) -> Result<Bytes, StoreError> {
        let (name, path) = (key.to_string(), Path::from(self.stored_name(key)));
        let size = self.size_of(&path).await.ok_or_else(|| StoreError::Missing(path.to_string()))?;
        let bytes = self.read_range(&name, 0..size, self.1).await?;
        match bytes.split_last_chunk() {
            Some((contents, stored)) if *stored == trailer(key, [&bytes.slice_ref(contents)]) => Ok(bytes),
            _ => Err(StoreError::Damaged { path: path.to_string(), reason: "its checksum is wrong" }),
        }
    }

    /// Calls `visit` for each of this cluster's objects of one kind, in no particular order, and after a failure perhaps again.
    /// It may pass over those that were born in the `skipped` ranges, which must ascend. A bucket then spends no requests on them.
    pub async fn scan_objects(&self, kind: Kind, skipped: &[Range<Epoch>], mut visit: impl FnMut(ObjectKey)) {
        let parse = |name: &str| {
            let (born, nonce) = name.split_once('-')?;
            Some(ObjectKey { kind, born: Epoch(born.parse().ok()?), nonce: u64::from_str_radix(nonce, 16).ok()? })
        };
        let leap = |stored: &str| {
            let born = self.own_name(stored).and_then(parse)?.born;
            let range = skipped.get(skipped.partition_point(|range| range.end <= born))?;
            range.contains(&born).then(|| format!("{:016}", range.end.0))
        };
        let visit = |stored: &str| self.own_name(stored).and_then(parse).into_iter().for_each(&mut visit);
        self.scan_after(kind.folder(), None, leap, visit).await;
    }

    /// The keys of all of this cluster's objects of one kind.
    pub async fn list_objects(&self, kind: Kind) -> Vec<ObjectKey> {
        let mut keys = BTreeSet::new();
        self.scan_objects(kind, &[], |key| _ = keys.insert(key)).await;
        keys.into_iter().collect()
    }
}
