//! What a producer is told of a batch whose number is used.
//!
//! It is a duplicate if its id or its [running hash](freshet_protocol::replay) shows that it is the stored one. One that is too
//! old for that is acknowledged as unverified, but only if its sender has not asked for a proof, or one is still to come.

use std::sync::Arc;

use freshet_protocol::gateway::Sequence;
use freshet_protocol::replay::{Comparison, Likeness, Proof};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Parameters, invalid};
use crate::{Destination, Error, Gateway, Kind, Result, sources};

/// A batch with a `producer` and a `seq`.
pub(super) struct Numbered {
    pub sequence: Sequence,
    id: Option<u64>,
    /// Whether its sender carries the running hash on, and the one that it has told.
    is_replay: bool,
    after: Option<u64>,
    /// Of all that decides what the batch does, apart from its body.
    seed: u64,
    /// Of the text that its sender has given to stand for the batch.
    given_digest: Option<u64>,
}

/// What the acknowledgement of a numbered batch says.
#[derive(Default, serde::Serialize)]
pub(super) struct Standing {
    duplicate: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    unverified: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    hash: Option<String>,
}

impl Numbered {
    /// `None` if the batch has no number. Stored hashes depend on how the digest is made, so that must never change.
    pub fn new(
        Destination { table, sequence, .. }: &Destination,
        defaults: &[(String, Option<String>)],
        parameters: &Parameters,
    ) -> Result<Option<Numbered>> {
        let Some(sequence) = sequence.clone() else {
            let needless = ["batch", "replay", "digest"].into_iter().find(|name| parameters.text(name).is_some());
            return needless.map_or(Ok(None), |name| Err(invalid(format!("`{name}` needs `producer` and `seq`"))));
        };
        let (id, replay) = (parameters.number("batch")?, parameters.text("replay"));
        if id == Some(0) {
            return Err(invalid("`batch` is a number above 0"));
        }
        let after = replay.filter(|hash| !hash.is_empty()).map(|hash| u64::from_str_radix(hash, 16)).transpose();
        let after = after.map_err(|_| invalid("`replay` is empty, or the `hash` of the acknowledgement before"))?;

        let mut defaults = Vec::from_iter(defaults);
        defaults.sort();
        let deletes = parameters.text("op") == Some("delete");
        let seed = xxh3_64(&serde_json::to_vec(&(table, deletes, defaults)).expect("these are plain data"));
        let given_digest = parameters.text("digest").map(|text| xxh3_64(text.as_bytes()));
        Ok(Some(Numbered { sequence, id, is_replay: replay.is_some(), after, seed, given_digest }))
    }

    pub fn proof(&self, body: &[u8]) -> Proof {
        Proof { digest: self.given_digest.unwrap_or_else(|| xxh3_64_with_seed(body, self.seed)), after: self.after }
    }

    /// The mark in which the log keeps the id of a producer's newest batch, and this batch's id.
    pub fn mark(&self) -> Option<(Arc<str>, u64)> {
        Some((format!("{}batch:{}", sources::PRODUCER_PREFIX, self.sequence.producer).into(), self.id?))
    }

    /// Whether the batch counts as stored. `refusal` is why it could not be stored now, if it could not.
    ///
    /// That refusal is the answer unless an earlier attempt is stored, as before the table was altered. So a replay is refused
    /// what the first run was refused, and the next batch takes the number as it did then.
    pub async fn judge(&self, gateway: &Gateway, found: Comparison, refusal: Option<Error>) -> Result<Standing> {
        let tells_hash = self.id.is_some() || self.is_replay;
        let hash = found.hash.filter(|_| tells_hash).map(|hash| format!("{hash:016x}"));
        let stored = Standing { duplicate: found.likeness != Likeness::New, unverified: false, hash };
        // Without `replay`, an id says that no other attempt counts, whatever its bytes.
        let goes_by_id = self.id.is_some() && !self.is_replay;
        match found.likeness {
            Likeness::New => return Ok(stored),
            Likeness::Same if !goes_by_id => return Ok(stored),
            Likeness::Pending if self.is_replay && refusal.is_none() => {
                return Ok(Standing { unverified: true, ..stored });
            }
            Likeness::Pending | Likeness::Unknown if !tells_hash => return Ok(Standing { unverified: true, ..stored }),
            _ => {}
        }
        if let Some((mark, id)) = self.mark()
            && gateway.position(&mark).await? == id
        {
            return Ok(stored);
        }
        let is_unproven = self.is_replay && found.likeness == Likeness::Unknown;
        if let Some(refusal) = refusal.filter(|_| !goes_by_id && !is_unproven) {
            return Err(refusal);
        }
        // These have no `expected_seq`, since a program that went on from there would store the batch a second time.
        let (seq, last) = (self.sequence.last, gateway.position(&self.sequence.producer).await?);
        Err(if is_unproven {
            let message = format!("this producer has stored {last} batches, and batch {seq} is too old to be compared");
            Error::new(Kind::Conflict, "replay_unproven", message).hint(format!(
                "Give the `hash` that the batch before it was acknowledged with. Without one, or if an earlier release stored \
                 the batch, leave out the batches up to {last} once you know that they are the stored ones, and start after them."
            ))
        } else {
            let message = format!(
                "this producer has stored {last} batches, and up to `seq` {seq} they are not the ones sent now"
            );
            Error::new(Kind::Conflict, "seq_taken", message).hint(
                "Nothing was stored. Give each process a producer of its own. Send a batch again only with the same table and \
                 bytes, or with the same `digest`.",
            )
        })
    }
}
