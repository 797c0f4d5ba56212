//! What a link holds: sections of neighbouring vnodes, compressed together.
//!
//! One vnode's changes are often a few kilobytes in a hundred tables, which hardly compress by themselves. So a link is
//! shared by the chains of all vnodes that have a section in it, and a reader passes over the sections of the others.
//!
//! A link is [`MARK`] and then frames, each as `length u32, zstd`. Unpacked and joined, those are sections, each as
//! `vnode u16, epoch u64, length u32, bytes`. All numbers are little-endian.

use std::collections::VecDeque;

use bytes::{Buf, BufMut, Bytes};
use foldhash::{HashMap, HashSet};
use freshet_protocol::relay::Link;
use freshet_protocol::{Epoch, Extent, Vnode};
use freshet_store::{Block, Bulk, Store, StoreError, lz4};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use zstd::bulk::{Compressor, Decompressor};

use super::distinct;
use crate::aside;
use crate::node::breathe;
use crate::shelf::Shelf;

pub const HEAD_BYTES: usize = 14;
/// A link of format 2 begins with the epoch of a checkpoint, which is never zero.
const MARK: [u8; 8] = [0; 8];
/// A link ends with the vnode that takes it past this size, unpacked. Ten times as much would save 5% of the stored
/// bytes, and whoever wants one vnode would have to unpack it all.
const LINK_BYTES: usize = 128 << 10;
/// From this size on it ends with the last vnode of a successor, which would otherwise unpack those of the next.
const GROUP_LINK_BYTES: usize = 24 << 10;
/// A frame holds at most this much, so that packing it keeps heartbeats waiting for only about a millisecond.
const FRAME_BYTES_MAX: usize = 256 << 10;
/// Where other threads unpack, each gets about this many bytes of sections at a time. All of those are in memory at once.
const THREAD_BYTES: usize = 2 << 20;
const ZSTD_LEVEL: i32 = 3;
/// A checkpoint with more bytes of changes than this takes the quick level, which writes 6% more. Compressing is
/// then a tenth of a worker's CPU time.
const QUICK_BYTES_MIN: u64 = 8 << 20;
const QUICK_ZSTD_LEVEL: i32 = 1;

/// What the checkpoint at `epoch` says of one vnode.
#[derive(Clone, Debug, PartialEq)]
pub struct Section {
    pub epoch: Epoch,
    pub bytes: Bytes,
}

type Sections = Vec<(Vnode, Section)>;

/// Gathers sections into one link after another.
pub struct Packer {
    compressor: Compressor<'static>,
    frames: Vec<Vec<u8>>,
    unpacked: Vec<u8>,
    vnodes: Vec<Vnode>,
    bytes: usize,
}

impl Packer {
    /// For a checkpoint whose changes take so many bytes.
    pub fn new(changed_bytes: u64) -> Packer {
        let level = if changed_bytes > QUICK_BYTES_MIN { QUICK_ZSTD_LEVEL } else { ZSTD_LEVEL };
        let compressor = Compressor::new(level).expect("the level exists");
        Packer { compressor, frames: vec![MARK.into()], unpacked: Vec::new(), vnodes: Vec::new(), bytes: 0 }
    }

    /// Adds a vnode's sections, oldest first.
    pub async fn add(&mut self, vnode: Vnode, sections: &[Section]) {
        self.vnodes.push(vnode);
        for Section { epoch, bytes } in sections {
            let mut head = Vec::with_capacity(HEAD_BYTES);
            head.put_u16_le(vnode.0);
            head.put_u64_le(epoch.0);
            head.put_u32_le(u32::try_from(bytes.len()).expect("a section is under 4 GiB"));
            self.write(&head).await;
            self.write(bytes).await;
        }
    }

    async fn write(&mut self, mut bytes: &[u8]) {
        self.bytes += bytes.len();
        while let Some(fitting) = bytes.split_off(..FRAME_BYTES_MAX - self.unpacked.len()) {
            self.unpacked.extend_from_slice(fitting);
            self.end_frame().await;
        }
        self.unpacked.extend_from_slice(bytes);
    }

    async fn end_frame(&mut self) {
        let packed = self.compressor.compress(&self.unpacked).expect("any bytes can be compressed");
        self.frames.push([&(packed.len() as u32).to_le_bytes()[..], &packed].concat());
        breathe(self.unpacked.len()).await;
        self.unpacked.clear();
    }

    pub fn is_full(&self, ends_group: bool) -> bool {
        self.bytes >= if ends_group { GROUP_LINK_BYTES } else { LINK_BYTES }
    }

    /// Ends the link, and gives it with the vnodes that it has sections of.
    pub async fn take(&mut self) -> (Block, Vec<Vnode>) {
        let (frames, vnodes) = self.take_frames().await;
        (Block::plain(&frames), vnodes)
    }

    /// As [`Packer::take`], with the link's bytes in pieces.
    pub async fn take_frames(&mut self) -> (Vec<Vec<u8>>, Vec<Vnode>) {
        self.end_frame().await;
        self.bytes = 0;
        (std::mem::replace(&mut self.frames, vec![MARK.into()]), std::mem::take(&mut self.vnodes))
    }
}

/// Every section of a link. One of format 2 does not say whose they are, and is only in the chain of `holder`.
async fn unpack(link: &[u8], holder: Vnode, decompressor: &mut Decompressor<'_>) -> Option<Sections> {
    let Some(mut frames) = link.strip_prefix(&MARK) else { return unpack_format_2(link, holder) };
    let mut unpacked = Vec::new();
    while !frames.is_empty() {
        breathe(unpack_frame(&mut frames, &mut unpacked, decompressor)?).await;
    }
    split(unpacked)
}

/// A link's name, a vnode whose chain has it, and its bytes.
type Packed = (Extent, Vnode, Bytes);

/// A batch ends with the link that takes it past this size, unpacked.
fn batches(links: Vec<Packed>, bytes: usize) -> Vec<Vec<Packed>> {
    let (mut batches, mut room) = (Vec::new(), 0);
    for link in links {
        if room == 0 {
            room = bytes;
            batches.push(Vec::new());
        }
        room = room.saturating_sub(unpacked_bytes(&link.2).unwrap_or(usize::MAX));
        batches.last_mut().expect("one has been begun").push(link);
    }
    batches
}

/// Each link's name and size, with its sections unless it makes no sense.
async fn unpack_all(links: Vec<Packed>) -> Vec<(Extent, usize, Option<Sections>)> {
    let (mut decompressor, mut unpacked) = (Decompressor::new().expect("it needs no dictionary"), Vec::new());
    for (name, holder, link) in links {
        unpacked.push((name, link.len(), unpack(&link, holder, &mut decompressor).await));
    }
    unpacked
}

/// What a link of this format takes in memory while it is unpacked. It may be a thousand times its size.
fn unpacked_bytes(link: &[u8]) -> Option<usize> {
    let (mut frames, mut bytes) = (link.strip_prefix(&MARK)?, link.len());
    while !frames.is_empty() {
        let length = frames.try_get_u32_le().ok()?;
        let size = zstd::zstd_safe::get_frame_content_size(frames.split_off(..length as usize)?).ok()??;
        bytes += size.min(FRAME_BYTES_MAX as u64) as usize;
    }
    Some(bytes)
}

/// Appends what the first frame holds, and returns its size.
fn unpack_frame(frames: &mut &[u8], unpacked: &mut Vec<u8>, decompressor: &mut Decompressor<'_>) -> Option<usize> {
    let length = frames.try_get_u32_le().ok()?;
    let frame = decompressor.decompress(frames.split_off(..length as usize)?, FRAME_BYTES_MAX).ok()?;
    let bytes = frame.len();
    if unpacked.is_empty() {
        *unpacked = frame
    } else {
        unpacked.extend(frame)
    }
    Some(bytes)
}

fn split(unpacked: Vec<u8>) -> Option<Sections> {
    let (mut rest, mut sections) = (Bytes::from(unpacked), Vec::new());
    let small = LINK_BYTES.max(rest.len() / 2);
    while !rest.is_empty() {
        let (vnode, epoch) = (Vnode(rest.try_get_u16_le().ok()?), Epoch(rest.try_get_u64_le().ok()?));
        let length = rest.try_get_u32_le().ok()? as usize;
        let bytes = (length <= rest.len()).then(|| rest.split_to(length))?;
        // A small section must not keep those of others in memory.
        let bytes = if length < small { Bytes::copy_from_slice(&bytes) } else { bytes };
        sections.push((vnode, Section { epoch, bytes }));
    }
    Some(sections)
}

/// There each section is `epoch u64, length u32, packed length u32, lz4`.
fn unpack_format_2(mut link: &[u8], vnode: Vnode) -> Option<Sections> {
    let mut sections = Vec::new();
    while !link.is_empty() {
        let mut head = link.split_off(..16)?;
        let (epoch, length, packed_length) = (Epoch(head.get_u64_le()), head.get_u32_le(), head.get_u32_le());
        let bytes = lz4::decompress(link.split_off(..packed_length as usize)?, length as usize)?;
        sections.push((vnode, Section { epoch, bytes }));
    }
    Some(sections)
}

/// What some links hold of one vnode.
#[derive(Default)]
pub struct Found {
    /// Oldest first.
    pub sections: Vec<Section>,
    /// Their share of the links' size in the store.
    pub stored_bytes: usize,
}

/// The links that a vnode's sections are to be taken from.
#[derive(Clone, Copy)]
pub struct Wanted<'a> {
    pub vnode: Vnode,
    /// In the store.
    pub links: &'a [Extent],
    /// What comes after those.
    pub tail: &'a [Link],
}

/// Gives the sections of one vnode after another. A link is read and unpacked once, however many want it, and unpacked
/// only shortly before the first of them is due. So the engine can begin long before the last link has been unpacked.
pub struct Unpacker {
    /// The vnodes that are still to come, each with its links.
    wanted: VecDeque<(Vnode, Vec<Extent>)>,
    /// The links that `unpacking` has yet to give. It gives them in the order in which they are wanted.
    awaited: HashSet<Extent>,
    unpacking: BoxStream<'static, (Extent, usize, Option<Sections>)>,
    /// What the links that have been unpacked hold of those vnodes.
    unpacked: HashMap<Vnode, HashMap<Extent, Found>>,
}

impl Unpacker {
    pub async fn read(shelf: &Shelf, wanted: &[Wanted<'_>], bulk: &Bulk) -> Result<Unpacker, StoreError> {
        let stored = shelf.read(distinct(wanted.iter().flat_map(|wanted| wanted.links)), bulk).await?;
        Ok(Unpacker::new(wanted.iter().copied(), stored, shelf.threads))
    }

    /// For vnodes that want nothing of the store.
    pub fn of_tails<'a>(wanted: impl Iterator<Item = Wanted<'a>>) -> Unpacker {
        Unpacker::new(wanted, HashMap::default(), 0)
    }

    fn new<'a>(wanted: impl Iterator<Item = Wanted<'a>>, stored: HashMap<Extent, Bytes>, threads: usize) -> Unpacker {
        let (mut awaited, mut packed) = (HashSet::default(), Vec::new());
        let mut plan = |Wanted { vnode, links, tail }: Wanted| {
            let all = links.iter().map(|name| (*name, &stored[name])).chain(tail.iter().map(|it| (it.name, &it.bytes)));
            let new = all.clone().filter(|(name, _)| awaited.insert(*name));
            packed.extend(new.map(|(name, link)| (name, vnode, link.clone())));
            (vnode, Vec::from_iter(all.map(|(name, _)| name)))
        };
        let wanted = VecDeque::from_iter(wanted.map(&mut plan));
        let batches = batches(packed, if threads > 0 { THREAD_BYTES } else { LINK_BYTES });
        let batches = stream::iter(batches).map(move |links| aside::briefly(threads > 0, unpack_all(links)));
        Unpacker {
            unpacked: wanted.iter().map(|(vnode, _)| (*vnode, HashMap::default())).collect(),
            wanted,
            awaited,
            unpacking: batches.buffered(threads.max(1)).flat_map(stream::iter).boxed(),
        }
    }

    /// What its links hold of the next vnode.
    pub async fn next(&mut self) -> Result<Found, StoreError> {
        let (vnode, links) = self.wanted.pop_front().expect("a vnode is still to come");
        for link in &links {
            while self.awaited.contains(link) {
                let (name, packed_bytes, sections) = self.unpacking.next().await.expect("a link is awaited");
                self.awaited.remove(&name);
                // A link may have a section of every vnode, and filing those is slow in a worker that swaps.
                breathe(LINK_BYTES).await;
                self.file(name, packed_bytes, sections)?;
            }
        }
        let (mut by_link, mut all) = (self.unpacked.remove(&vnode).unwrap_or_default(), Found::default());
        for extent in links {
            let found = by_link.remove(&extent).ok_or_else(|| StoreError::senseless(extent.object))?;
            all.sections.extend(found.sections);
            all.stored_bytes += found.stored_bytes;
        }
        Ok(all)
    }

    /// Keeps the wanted sections of a link that had this size.
    fn file(&mut self, extent: Extent, packed_bytes: usize, sections: Option<Sections>) -> Result<(), StoreError> {
        let sections = sections.ok_or_else(|| StoreError::senseless(extent.object))?;
        let unpacked_bytes: usize = sections.iter().map(|(_, section)| HEAD_BYTES + section.bytes.len()).sum();
        for (vnode, section) in sections {
            let Some(by_link) = self.unpacked.get_mut(&vnode) else { continue };
            let found = by_link.entry(extent).or_default();
            found.stored_bytes += (packed_bytes * (HEAD_BYTES + section.bytes.len())).div_ceil(unpacked_bytes);
            found.sections.push(section);
        }
        Ok(())
    }
}

/// Reads each vnode's sections out of these of its links, and gives them in the order of `wanted`.
pub async fn read(store: &Store, wanted: &[(Vnode, &[Extent])]) -> Result<Vec<Found>, StoreError> {
    let wanted = Vec::from_iter(wanted.iter().map(|&(vnode, links)| Wanted { vnode, links, tail: &[] }));
    let (mut unpacker, mut found) =
        (Unpacker::read(&Shelf::new(store.clone(), 0), &wanted, &Bulk::default()).await?, Vec::new());
    for _ in wanted {
        found.push(unpacker.next().await?);
    }
    Ok(found)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use freshet_protocol::{Kind, ObjectKey};
    use object_store::memory::InMemory;

    use super::*;

    fn section(epoch: u64, bytes: &[u8]) -> Section {
        Section { epoch: Epoch(epoch), bytes: Bytes::copy_from_slice(bytes) }
    }

    async fn unpacker(shelf: &Shelf, wanted: &[(Vnode, Vec<Extent>)]) -> Unpacker {
        let wanted = Vec::from_iter(wanted.iter().map(|(vnode, links)| Wanted { vnode: *vnode, links, tail: &[] }));
        Unpacker::read(shelf, &wanted, &Bulk::default()).await.unwrap()
    }

    #[tokio::test]
    async fn each_vnode_gets_only_its_own_sections_and_one_that_has_none_is_an_error() {
        let (store, mut packer) = (Store::over(Arc::new(InMemory::new()), 0), Packer::new(0));
        let large = Vec::from_iter((0..3 * FRAME_BYTES_MAX).map(|at| (at * at % 251) as u8));
        let (first, last) = ([section(3, b"old"), section(5, b"")], [section(5, &large)]);
        packer.add(Vnode(9), &first).await;
        packer.add(Vnode(2), &[section(5, b"unwanted")]).await;
        packer.add(Vnode::SHARED, &last).await;
        let mut object = store.object(Kind::State, Epoch(5));
        let link = &[object.push(packer.take().await.0)][..];
        store.put(object).await;
        let found = read(&store, &[(Vnode::SHARED, link), (Vnode(9), link)]).await.unwrap();
        assert!(found[0].sections == last && found[1].sections == first);
        assert!(read(&store, &[(Vnode(9), link), (Vnode(1), link)]).await.is_err());
    }

    #[tokio::test]
    async fn several_threads_unpack_what_one_does_and_the_shelf_spares_the_store() {
        let (store, mut packer) = (Store::over(Arc::new(InMemory::new()), 0), Packer::new(0));
        let (mut object, mut wanted, mut sections) = (store.object(Kind::State, Epoch(5)), Vec::new(), Vec::new());
        for vnode in (0..60).map(Vnode) {
            let words = if vnode.0 == 20 { THREAD_BYTES / 4 } else { 12_000 };
            sections.push(section(5, &Vec::from_iter((0..words).flat_map(|_| store.nonce().to_le_bytes()))));
            packer.add(vnode, &sections[vnode.index()..]).await;
            wanted.push((vnode, vec![object.push(packer.take().await.0)]));
        }
        let (shelf, key) = (Shelf::new(store.clone(), 3), object.key());
        store.put(object).await;
        shelf.clone().stock(wanted.iter().map(|(_, links)| links[0]).collect()).await.unwrap();
        store.delete(vec![key.to_string()]).await;
        let mut unpacker = unpacker(&shelf, &wanted).await;
        for section in sections {
            assert!(unpacker.next().await.unwrap().sections == [section]);
        }
    }

    #[tokio::test]
    async fn heartbeats_get_through_between_the_links_that_threads_have_unpacked() {
        let (store, mut packer) = (Store::over(Arc::new(InMemory::new()), 0), Packer::new(0));
        let (mut object, mut links) = (store.object(Kind::State, Epoch(50)), Vec::new());
        for epoch in 1..=50 {
            packer.add(Vnode(1), &[section(epoch, b"freight")]).await;
            links.push(object.push(packer.take().await.0));
        }
        store.put(object).await;
        let mut unpacker = unpacker(&Shelf::new(store, 4), &[(Vnode(1), links)]).await;
        let (mut next, mut turns) = (std::pin::pin!(unpacker.next()), 0);
        while futures::poll!(&mut next).is_pending() {
            turns += 1;
        }
        assert!(turns >= 50, "{turns}");
    }

    #[tokio::test]
    async fn threads_unpack_little_at_a_time_however_well_it_is_packed() {
        let mut packer = Packer::new(0);
        packer.add(Vnode(1), &[section(5, &vec![7; THREAD_BYTES / 8])]).await;
        let name = Extent { object: ObjectKey { kind: Kind::State, born: Epoch(5), nonce: 0 }, offset: 0, len: 0 };
        let link = (name, Vnode(1), packer.take_frames().await.0.concat().into());
        assert_eq!(Vec::from_iter(batches(vec![link; 20], THREAD_BYTES).iter().map(Vec::len)), [8, 8, 4]);
    }

    #[tokio::test]
    async fn no_flipped_bit_or_cut_makes_it_panic() {
        let (mut packer, mut decompressor) = (Packer::new(0), Decompressor::new().unwrap());
        packer.add(Vnode(1), &[section(3, &[7; 500]), section(5, b"freight freight freight")]).await;
        packer.end_frame().await;
        let mut of_format_2 = lz4::compress(16, &[7; 500]);
        let head = [3, 0, 500, of_format_2.len() as u32 - 16].map(u32::to_le_bytes);
        of_format_2[..16].copy_from_slice(head.as_flattened());
        for link in [packer.frames.concat(), of_format_2] {
            let sections = unpack(&link, Vnode(1), &mut decompressor).await.unwrap();
            assert_eq!(sections[0], (Vnode(1), section(3, &[7; 500])));
            assert_eq!(unpack(&link[..link.len() - 1], Vnode(1), &mut decompressor).await, None);
            for bit in 0..link.len() * 8 {
                let mut damaged = link.clone();
                damaged[bit / 8] ^= 1 << (bit % 8);
                unpack(&damaged, Vnode(1), &mut decompressor).await;
                unpack(&link[..bit / 8], Vnode(1), &mut decompressor).await;
            }
        }
    }
}
