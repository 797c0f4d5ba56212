//! What a link holds: sections of one vnode, oldest first, each compressed by itself, so that links concatenate.
//!
//! A section is stored as `epoch u64, length u32, packed length u32, lz4`, little-endian.

use bytes::{Buf, BufMut, Bytes};
use freshet_protocol::Epoch;
use freshet_store::lz4;

pub const HEAD_BYTES: usize = 16;

/// A link of one section, which is part of the checkpoint at `epoch`.
pub fn pack(epoch: Epoch, section: &[u8]) -> Bytes {
    let length = |bytes: usize| u32::try_from(bytes).expect("a section is under 4 GiB");
    let mut link = lz4::compress(HEAD_BYTES, section);
    let (mut head, packed) = link.split_at_mut(HEAD_BYTES);
    head.put_u64_le(epoch.0);
    head.put_u32_le(length(section.len()));
    head.put_u32_le(length(packed.len()));
    // The room for the worst case would stay allocated until the upload ends.
    link.shrink_to_fit();
    link.into()
}

/// Adds the sections of the checkpoints after `after`. `None` if this is no link.
pub fn unpack(mut link: &[u8], after: Epoch, sections: &mut Vec<Bytes>) -> Option<()> {
    while !link.is_empty() {
        let mut head = link.split_off(..HEAD_BYTES)?;
        let (epoch, length, packed_length) = (Epoch(head.get_u64_le()), head.get_u32_le(), head.get_u32_le());
        let packed = link.split_off(..packed_length as usize)?;
        if epoch > after {
            sections.push(lz4::decompress(packed, length as usize)?);
        }
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_concatenate_and_old_sections_are_skipped() {
        let link = [pack(Epoch(3), b"old"), pack(Epoch(5), b"newer newer newer"), pack(Epoch(9), b"")].concat();
        let mut sections = Vec::new();
        unpack(&link, Epoch(3), &mut sections).unwrap();
        assert_eq!(sections, [&b"newer newer newer"[..], b""]);
        assert_eq!(unpack(&link[..link.len() - 1], Epoch(0), &mut sections), None);
    }

    #[test]
    fn no_flipped_bit_makes_it_panic() {
        let link = [pack(Epoch(3), &[7; 500]), pack(Epoch(5), b"freight freight freight")].concat();
        for bit in 0..link.len() * 8 {
            let mut damaged = link.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            unpack(&damaged, Epoch(0), &mut Vec::new());
        }
    }
}
