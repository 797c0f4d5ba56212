//! Tells what a sink of events can send of an error, and whether that leaves any event out.

use std::collections::BTreeMap;

use freshet_protocol::backlog::Gap;
use freshet_rows::Changes;

use super::{BacklogError, BacklogReader, Backlogs, Outstanding, Span, layout_of, write_key};

/// How a sink gets across the epochs of one error.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Crossing {
    /// Whether it can [send the certain events](Backlogs::read_certain). Otherwise it has only the net change.
    pub knows_certain_events: bool,
    pub missing: Missing,
}

/// The events that it does not send.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Missing {
    Nothing,
    OfFailedRows,
    PerhapsOfSoundRows,
}

impl Backlogs {
    /// Reads an error that has ended. If `only_inserts` is set, no other event counts.
    pub async fn examine(
        &self,
        view: usize,
        outstanding: &Outstanding,
        gap: Gap,
        only_inserts: bool,
    ) -> Result<Crossing, BacklogError> {
        let read = || self.read(view, outstanding, Span::of(gap));
        let each = read().through_gaps().count_events(only_inserts).await?;
        let missing = |sent, may_be_sound| match (sent == each, may_be_sound) {
            (true, _) => Missing::Nothing,
            (false, false) => Missing::OfFailedRows,
            (false, true) => Missing::PerhapsOfSoundRows,
        };
        if let Some(mut certain) = self.read_certain(view, outstanding, gap).await? {
            let sent = certain.count_events(only_inserts).await?;
            if let Some(sieve) = certain.sieve.filter(|sieve| !sieve.has_overflowed) {
                let missing = match missing(sent, sieve.has_netted_sound_rows) {
                    Missing::Nothing if sieve.has_doubted_all => Missing::OfFailedRows,
                    missing => missing,
                };
                return Ok(Crossing { knows_certain_events: true, missing });
            }
        }
        Ok(Crossing { knows_certain_events: false, missing: missing(read().count_events(only_inserts).await?, true) })
    }
}

impl BacklogReader<'_> {
    /// Reads all of its epochs, unless its sieve overflows.
    async fn count_events(&mut self, only_inserts: bool) -> Result<u128, BacklogError> {
        let (mut events, layout) = (0, layout_of(self.view));
        while self.sieve.as_ref().is_none_or(|sieve| !sieve.has_overflowed)
            && let Some(piece) = self.next().await?
        {
            // The copies that went and came. Only a view without a key has several.
            let mut by_key = BTreeMap::<Vec<u8>, [u128; 2]>::new();
            for (row, count) in piece.vnodes.iter().flat_map(|(_, rows)| Changes::read(rows)) {
                let mut key = Vec::new();
                write_key(self.view, &layout, row, &mut key);
                by_key.entry(key).or_default()[usize::from(count > 0)] += u128::from(count.unsigned_abs());
            }
            let of_key =
                |[went, came]: [u128; 2]| if only_inserts { came.saturating_sub(went) } else { came.max(went) };
            events += by_key.into_values().map(of_key).sum::<u128>();
        }
        Ok(events)
    }
}
