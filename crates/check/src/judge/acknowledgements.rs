//! Checks the answers that producers got. Whether an acknowledged batch really took effect is checked in `results`.

use super::{Promise, Verdict};
use crate::{Answer, History, Sent};

pub fn judge(history: &History, verdict: &mut Verdict) {
    for sent in history.producers.iter().flatten() {
        judge_batch(sent, verdict);
    }

    // A batch that was first sent after another was acknowledged can't be in an earlier epoch than that one. Both times
    // are from this process's clock, so they can be compared.
    let acknowledged = || history.producers.iter().flatten().filter_map(|sent| Some((sent, sent.ack()?.epoch)));
    let mut newest: Vec<_> =
        acknowledged().map(|(sent, epoch)| (sent.attempts[sent.attempts.len() - 1].ended_ms, epoch)).collect();
    newest.sort_unstable();
    for at in 1..newest.len() {
        newest[at].1 = newest[at].1.max(newest[at - 1].1);
    }
    for batches in &history.producers {
        let mut previous = 1;
        for (sent, epoch) in batches.iter().filter_map(|sent| Some((sent, sent.ack()?.epoch))) {
            let before = newest.partition_point(|&(ended_ms, _)| ended_ms < sent.attempts[0].began_ms);
            let least = newest[..before].last().map_or(0, |&(_, epoch)| epoch).max(previous);
            let breach =
                || format!("{} is in epoch {epoch}, but was sent after an acknowledgement of {least}", name(sent));
            verdict.check(Promise::Ordered, epoch >= least, breach);
            previous = epoch;
        }
    }
}

fn judge_batch(sent: &Sent, verdict: &mut Verdict) {
    let breach = |what: &str, answer: &Answer| format!("{}, {what}, got {answer:?}", name(sent));
    for (answer, status, what) in [(&sent.spoiled, 400, "with a bad row"), (&sent.skipping, 409, "skipping ahead")] {
        if let Some(answer) = decided(answer) {
            verdict.check(Promise::Refused, *answer == Answer::Refused(status), || breach(what, answer));
        }
    }
    let Some(ack) = sent.ack() else {
        return verdict.check(Promise::Acknowledged, false, || format!("{} was never acknowledged", name(sent)));
    };
    let refusal =
        sent.attempts.iter().map(|attempt| &attempt.answer).find(|answer| matches!(answer, Answer::Refused(_)));
    let is_whole = ack.duplicate || ack.rows == sent.change.rows().len() as u64;
    let last = Answer::Ack(ack.clone());
    verdict
        .check(Promise::Acknowledged, refusal.is_none() && is_whole, || breach("in order", refusal.unwrap_or(&last)));

    let may_be_applied = sent.attempts.iter().any(|attempt| attempt.answer == Answer::Unknown);
    verdict.check(Promise::Idempotent, may_be_applied || !ack.duplicate, || breach("though new", &last));
    if let Some(answer) = decided(&sent.repeat) {
        let holds = matches!(answer, Answer::Ack(again) if again.duplicate && again.epoch == ack.epoch);
        verdict.check(Promise::Idempotent, holds, || breach(&format!("repeated after epoch {}", ack.epoch), answer));
    }
    if let Some(answer) = decided(&sent.stale_repeat) {
        let holds = matches!(answer, Answer::Ack(again) if again.duplicate);
        verdict.check(Promise::Idempotent, holds, || breach("repeated after the next", answer));
    }
}

fn decided(answer: &Option<Answer>) -> Option<&Answer> {
    answer.as_ref().filter(|answer| matches!(answer, Answer::Ack(_) | Answer::Refused(_)))
}

fn name(sent: &Sent) -> String {
    format!("batch {} of producer {}", sent.seq, sent.producer)
}
