//! Makes a checkpoint's links of the vnodes' tails and sections, beside the worker's own thread.

use freshet_protocol::Vnode;
use freshet_protocol::engine::Summation;
use freshet_protocol::relay::Link;
use freshet_protocol::runs::RunError;
use freshet_store::Block;

use super::Arrangement;
use super::link::{self, Packer, Section, Unpacker, Wanted};

/// What one vnode's new link consists of, in this order.
#[derive(Default)]
pub struct Piece {
    /// Out of the links that it replaces.
    pub older: Vec<Section>,
    pub tail: Vec<Link>,
    pub newer: Vec<Section>,
}

#[derive(Default)]
pub struct Packed {
    /// Each with its vnodes.
    pub links: Vec<(Block, Vec<Vnode>)>,
    /// What each vnode's tail has come to, unpacked.
    pub tail_bytes: Vec<(Vnode, u64)>,
}

/// Packs the pieces in this order. A tail becomes one section if the engine can sum it, and that ends where the tail does.
pub async fn pack(
    mut packer: Packer,
    pieces: Vec<(Vnode, Piece)>,
    summation: Option<Summation>,
    arrangement: Arrangement,
) -> Result<Packed, RunError> {
    let mut tails =
        Unpacker::of_tails(pieces.iter().map(|(vnode, piece)| Wanted { vnode: *vnode, links: &[], tail: &piece.tail }));
    let (mut packed, mut pieces) = (Packed::default(), pieces.into_iter().peekable());
    while let Some((vnode, Piece { older, newer, .. })) = pieces.next() {
        let senseless = || RunError(format!("the tail of vnode {vnode} makes no sense"));
        let mut tail = tails.next().await.map_err(|_| senseless())?.sections;
        if let (Some(sum), [.., _, last]) = (summation, &tail[..]) {
            let bytes = sum(&Vec::from_iter(tail.iter().map(|it| it.bytes.clone()))).ok_or_else(senseless)?;
            tail = vec![Section { epoch: last.epoch, bytes }];
        }
        packed.tail_bytes.push((vnode, tail.iter().map(|it| (link::HEAD_BYTES + it.bytes.len()) as u64).sum()));
        packer.add(vnode, &[older, tail, newer].concat()).await;
        let ends_group = |next: Vnode| arrangement.group_of(next) != arrangement.group_of(vnode);
        if pieces.peek().is_none_or(|(next, _)| packer.is_full(ends_group(*next))) {
            packed.links.push(packer.take().await);
        }
    }
    Ok(packed)
}
