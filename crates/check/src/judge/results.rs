//! Compares what subscribers held and what `SELECT`s returned with the model, at the same epoch.
//!
//! The acknowledgements say which batches each epoch has. So if a batch was lost, applied twice, applied in part or
//! shown in the wrong epoch, some result differs from the model.

use std::collections::BTreeMap;

use freshet_client::{Epoch, Message, Replica, Row};

use super::{Promise, Verdict};
use crate::{History, Model, Sent, Stream, VIEWS};

/// The right answers at every epoch.
struct Truth {
    /// The rows of all views, for each epoch that has a batch. They hold until the next such epoch.
    views: BTreeMap<Epoch, [Vec<Vec<i64>>; VIEWS.len()]>,
    /// The first epoch that might include a batch that was never acknowledged. The right answers from there on are
    /// unknown.
    unknown_from: Epoch,
}

pub fn judge(histories: &[History], verdict: &mut Verdict) {
    let truth = Truth::new(histories.iter().flat_map(|history| &history.producers));
    for history in histories {
        let last_ack = history.producers.iter().flatten().filter_map(Sent::ack).map(|ack| ack.epoch).max();
        for stream in &history.streams {
            let held = judge_stream(stream, &history.options.prefix, &truth, verdict);
            let is_whole = stream.failure.is_none() && (!stream.lasting || held >= last_ack);
            verdict.check(Promise::Delivered, is_whole, || match &stream.failure {
                Some(failure) => format!("{} failed: {failure}", stream.name),
                None => format!("{} got to epoch {} of {}", stream.name, held.unwrap_or(0), last_ack.unwrap_or(0)),
            });
        }
        for read in &history.reads {
            let wrong = match &read.reply {
                Err(error) => Some(error.clone()),
                Ok(reply) if reply.epoch < read.min_epoch => {
                    Some(format!("epoch {} is below {}", reply.epoch, read.min_epoch))
                }
                Ok(reply) if reply.epoch >= truth.unknown_from => continue,
                Ok(reply) => truth.difference(read.view, reply.epoch, reply.rows.iter()),
            };
            verdict.check(Promise::Consistent, wrong.is_none(), || wrong.unwrap_or_default());
        }
    }
}

/// Returns the last epoch that the stream delivered.
fn judge_stream(stream: &Stream, prefix: &str, truth: &Truth, verdict: &mut Verdict) -> Option<Epoch> {
    let mut replica = Replica::default();
    for message in stream.messages.iter().map(|received| &received.message) {
        verdict.extra_snapshots += u64::from(replica.epoch().is_some() && matches!(message, Message::Snapshot { .. }));
        let breach = match message {
            Message::End { reason, .. } => Some(format!("it was ended: {reason}")),
            _ => replica.apply(message).err().map(|breach| breach.0),
        };
        verdict.check(Promise::Gapless, breach.is_none(), || {
            format!("{}: {}", stream.name, breach.as_deref().unwrap_or(""))
        });
        if breach.is_some() {
            break;
        }
        if message.epoch() < truth.unknown_from {
            let wrong =
                (0..VIEWS.len()).find_map(|view| match replica.views().get(&format!("{prefix}{}", VIEWS[view].0)) {
                    Some(held) => truth.difference(view, message.epoch(), held.rows()),
                    None => Some(format!("{} is missing", VIEWS[view].0)),
                });
            verdict
                .check(Promise::Exact, wrong.is_none(), || format!("{}: {}", stream.name, wrong.unwrap_or_default()));
        }
    }
    stream.messages.last().map(|received| received.message.epoch())
}

impl Truth {
    fn new<'a>(producers: impl Iterator<Item = &'a Vec<Sent>>) -> Truth {
        let (mut epochs, mut unknown_from) = (BTreeMap::from([(0, Vec::new())]), Epoch::MAX);
        for batches in producers {
            let mut previous = 0;
            for sent in batches {
                match sent.ack() {
                    Some(ack) => {
                        epochs.entry(ack.epoch).or_default().push(&sent.change);
                        previous = ack.epoch;
                    }
                    None => unknown_from = unknown_from.min(previous + 1),
                }
            }
        }
        let mut model = Model::default();
        let views = epochs.into_iter().map(|(epoch, changes)| {
            for change in changes {
                model.apply(change);
            }
            (epoch, model.views())
        });
        Truth { views: views.collect(), unknown_from }
    }

    fn difference<'a>(&self, view: usize, epoch: Epoch, rows: impl Iterator<Item = &'a Row>) -> Option<String> {
        let name = VIEWS[view].0;
        let expected = &self.views.range(..=epoch).next_back().expect("epoch zero is there").1[view];
        let integer = |value: &serde_json::Value| value.as_i64().or_else(|| value.as_str()?.parse().ok());
        let Some(mut actual) = rows.map(|row| row.iter().map(integer).collect()).collect::<Option<Vec<Vec<i64>>>>()
        else {
            return Some(format!("{name} at epoch {epoch} has a value that is no integer"));
        };
        actual.sort_unstable();
        let at = expected.iter().zip(&actual).take_while(|(a, b)| a == b).count();
        let show = |rows: &[Vec<i64>]| rows.get(at).map_or("nothing".to_owned(), |row| format!("{row:?}"));
        (*expected != actual)
            .then(|| format!("{name} at epoch {epoch} has {} in place of {}", show(&actual), show(expected)))
    }
}
