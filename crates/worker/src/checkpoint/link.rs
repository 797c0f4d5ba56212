//! What a link holds: sections of neighbouring vnodes, compressed together.
//!
//! One vnode's changes are often a few kilobytes in a hundred tables, which hardly compress by themselves. So a link is
//! shared by the chains of all vnodes that have a section in it, and a reader passes over the sections of the others.
//!
//! A link is [`MARK`] and then frames, each as `length u32, zstd`. Unpacked and joined, those are sections, each as
//! `vnode u16, epoch u64, length u32, bytes`. All numbers are little-endian.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut, Bytes};
use freshet_protocol::{Epoch, Extent, Vnode};
use freshet_store::{Block, Store, StoreError, lz4};
use zstd::bulk::{Compressor, Decompressor};

use crate::node::breathe;

pub const HEAD_BYTES: usize = 14;
/// A link of format 2 begins with the epoch of a checkpoint, which is never zero.
const MARK: [u8; 8] = [0; 8];
/// A link ends with the vnode that takes it past this size, unpacked. Ten times as much would save 5% of the stored
/// bytes, and whoever wants one vnode would have to unpack it all.
const LINK_BYTES: usize = 128 << 10;
/// A frame holds at most this much, so that packing it keeps heartbeats waiting for only about a millisecond.
const FRAME_BYTES_MAX: usize = 256 << 10;
const ZSTD_LEVEL: i32 = 3;

/// What the checkpoint at `epoch` says of one vnode.
#[derive(Clone, Debug, PartialEq)]
pub struct Section {
    pub epoch: Epoch,
    pub bytes: Bytes,
}

/// Gathers sections into one link after another.
pub struct Packer {
    compressor: Compressor<'static>,
    frames: Vec<Vec<u8>>,
    unpacked: Vec<u8>,
    vnodes: Vec<Vnode>,
    bytes: usize,
}

impl Packer {
    pub fn new() -> Packer {
        let compressor = Compressor::new(ZSTD_LEVEL).expect("the level exists");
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

    pub fn is_full(&self) -> bool {
        self.bytes >= LINK_BYTES
    }

    /// Ends the link, and gives it with the vnodes that it has sections of.
    pub async fn take(&mut self) -> (Block, Vec<Vnode>) {
        self.end_frame().await;
        let link = Block::plain(&self.frames);
        self.frames.truncate(1);
        self.bytes = 0;
        (link, std::mem::take(&mut self.vnodes))
    }
}

/// Every section of a link. One of format 2 does not say whose they are, and is only in the chain of `holder`.
async fn unpack(link: &[u8], holder: Vnode, decompressor: &mut Decompressor<'_>) -> Option<Vec<(Vnode, Section)>> {
    let Some(mut frames) = link.strip_prefix(&MARK) else { return unpack_format_2(link, holder) };
    let mut unpacked = Vec::new();
    while !frames.is_empty() {
        let length = frames.try_get_u32_le().ok()?;
        let frame = decompressor.decompress(frames.split_off(..length as usize)?, FRAME_BYTES_MAX).ok()?;
        breathe(frame.len()).await;
        if unpacked.is_empty() { unpacked = frame } else { unpacked.extend(frame) }
    }
    let (mut rest, mut sections) = (Bytes::from(unpacked), Vec::new());
    while !rest.is_empty() {
        let (vnode, epoch) = (Vnode(rest.try_get_u16_le().ok()?), Epoch(rest.try_get_u64_le().ok()?));
        let length = rest.try_get_u32_le().ok()? as usize;
        let bytes = (length <= rest.len()).then(|| rest.split_to(length))?;
        sections.push((vnode, Section { epoch, bytes }));
    }
    Some(sections)
}

/// There each section is `epoch u64, length u32, packed length u32, lz4`.
fn unpack_format_2(mut link: &[u8], vnode: Vnode) -> Option<Vec<(Vnode, Section)>> {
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

/// Reads each vnode's sections out of these of its links, and gives them in the order of `wanted`. A link is read once,
/// however many want it. `note_progress` is called whenever that has got further.
pub async fn read(
    store: &Store,
    wanted: &[(Vnode, &[Extent])],
    note_progress: impl Fn(),
) -> Result<Vec<Found>, StoreError> {
    // Each reader is a vnode, its position in `wanted`, and the link's position among its links.
    let mut readers: BTreeMap<Extent, Vec<(Vnode, usize, usize)>> = BTreeMap::new();
    for (position, &(vnode, links)) in wanted.iter().enumerate() {
        for (number, link) in links.iter().enumerate() {
            readers.entry(*link).or_default().push((vnode, position, number));
        }
    }
    let links = store.read_noting(&Vec::from_iter(readers.keys().copied()), &note_progress).await?;
    let mut decompressor = Decompressor::new().expect("it needs no dictionary");
    let mut found = Vec::from_iter(wanted.iter().map(|(_, links)| (Vec::with_capacity(links.len()), 0)));
    for ((extent, mut readers), link) in readers.into_iter().zip(links) {
        let senseless = || StoreError::senseless(extent.object);
        readers.sort_unstable();
        let sections = unpack(&link, readers[0].0, &mut decompressor).await.ok_or_else(senseless)?;
        let unpacked_bytes: usize = sections.iter().map(|(_, section)| HEAD_BYTES + section.bytes.len()).sum();
        let mut is_served = vec![false; readers.len()];
        for (vnode, mut section) in sections {
            let Ok(reader) = readers.binary_search_by_key(&vnode, |(vnode, ..)| *vnode) else { continue };
            is_served[reader] = true;
            // A small section must not keep those of others in memory.
            if section.bytes.len() < LINK_BYTES.max(unpacked_bytes / 2) {
                section.bytes = Bytes::copy_from_slice(&section.bytes);
            }
            let (_, position, number) = readers[reader];
            let (sections, stored_bytes) = &mut found[position];
            *stored_bytes += (link.len() * (HEAD_BYTES + section.bytes.len())).div_ceil(unpacked_bytes);
            sections.push((number, section));
        }
        if is_served.contains(&false) {
            return Err(senseless());
        }
        note_progress();
    }
    let in_order = |(mut sections, stored_bytes): (Vec<(usize, Section)>, usize)| {
        sections.sort_by_key(|(number, _)| *number);
        Found { sections: sections.into_iter().map(|(_, section)| section).collect(), stored_bytes }
    };
    Ok(found.into_iter().map(in_order).collect())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use freshet_protocol::Kind;
    use object_store::memory::InMemory;

    use super::*;

    fn section(epoch: u64, bytes: &[u8]) -> Section {
        Section { epoch: Epoch(epoch), bytes: Bytes::copy_from_slice(bytes) }
    }

    #[tokio::test]
    async fn each_vnode_gets_only_its_own_sections_and_one_that_has_none_is_an_error() {
        let (store, mut packer) = (Store::over(Arc::new(InMemory::new()), 0), Packer::new());
        let large = Vec::from_iter((0..3 * FRAME_BYTES_MAX).map(|at| (at * at % 251) as u8));
        let (first, last) = ([section(3, b"old"), section(5, b"")], [section(5, &large)]);
        packer.add(Vnode(9), &first).await;
        packer.add(Vnode(2), &[section(5, b"unwanted")]).await;
        packer.add(Vnode::SHARED, &last).await;
        let mut object = store.object(Kind::State, Epoch(5));
        let link = &[object.push(packer.take().await.0)][..];
        store.put(object).await;
        let found = read(&store, &[(Vnode::SHARED, link), (Vnode(9), link)], || ()).await.unwrap();
        assert!(found[0].sections == last && found[1].sections == first);
        assert!(read(&store, &[(Vnode(9), link), (Vnode(1), link)], || ()).await.is_err());
    }

    #[tokio::test]
    async fn no_flipped_bit_or_cut_makes_it_panic() {
        let (mut packer, mut decompressor) = (Packer::new(), Decompressor::new().unwrap());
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
