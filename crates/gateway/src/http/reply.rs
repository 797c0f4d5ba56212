//! The body of a reply that is too large to send at once.

use axum::body::Body;
use freshet_limits::Budget;
use futures::{Stream, StreamExt, stream};
use tokio::sync::mpsc;

use crate::{Error, Grant, Result};

/// Makes each piece when the client has taken the one before. `memory` is the budget that `rest` has claims on.
///
/// The HTTP library does not poll a body while its socket is full, so the pieces are made by a task of their own, which
/// can let go of them when others need the memory, or the `grant` has ended. The reply is then cut short, as it is by an
/// error in `rest`: its connection closes in the middle of JSON that no client takes for whole.
pub(super) fn in_pieces(
    first: Vec<u8>,
    rest: impl Stream<Item = Result<Vec<u8>>> + Send + 'static,
    memory: Budget,
    grant: Grant,
) -> Body {
    // `None` marks the end.
    let (pieces, receiver) = mpsc::channel::<Option<Vec<u8>>>(1);
    let make = async move {
        let mut rest = std::pin::pin!(rest);
        loop {
            let place = tokio::select! {
                biased;
                place = pieces.reserve() => place,
                () = memory.eviction() => return,
            };
            let piece = tokio::select! {
                piece = rest.next() => piece.transpose(),
                () = pieces.closed() => return,
            };
            let (Ok(place), Ok(piece)) = (place, piece) else { return };
            let is_last = piece.is_none();
            place.send(piece);
            if is_last {
                return;
            }
            tokio::task::yield_now().await;
        }
    };
    tokio::spawn(async move {
        tokio::select! {
            () = make => {}
            () = grant.cut_off() => {}
        }
    });
    let rest = stream::try_unfold(receiver, |mut receiver| async move {
        let piece = receiver.recv().await.ok_or_else(|| Error::unavailable("the reply was cut short"))?;
        Result::<_>::Ok(piece.map(|piece| (piece, receiver)))
    });
    Body::from_stream(stream::iter([Ok(first)]).chain(rest))
}
