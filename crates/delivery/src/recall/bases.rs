//! Reads views' contents, for snapshots.
//!
//! Nearly all views that people watch are small, and what costs is the question to every worker. So all that are wanted
//! are first asked for together, and only those that this leaves out are read one by one, in pages.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use freshet_protocol::results::{Question, Reply, Source};
use freshet_protocol::{Epoch, ViewId};
use freshet_uplink::Unread;
use futures::{FutureExt, StreamExt, stream};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::{Queue, Recaller, rounds};
use crate::Shared;
use crate::channel::{Channel, Unheld};
use crate::snapshot::Base;
use crate::teams::Visible;

/// Keeps a question to a few milliseconds of a worker's time, which it takes from the epochs.
const VIEWS_A_QUESTION_MAX: usize = 256;
const QUESTIONS_IN_FLIGHT_MAX: usize = 4;
/// Each holds a page from every worker.
const PAGED_READS_MAX: usize = 16;

struct Reader<'a> {
    shared: &'a Shared,
    recaller: &'a Recaller<'a>,
    /// Holds a watched view at most once. It closes when the recaller's queue has run out.
    left_out: mpsc::WeakUnboundedSender<Arc<Channel>>,
}

pub(super) async fn serve(recaller: &Recaller<'_>, queue: Queue) {
    let (left_out, mut large) = mpsc::unbounded_channel();
    let reader = Reader { shared: recaller.shared, recaller, left_out: left_out.downgrade() };
    let cut =
        |channels: Vec<Arc<Channel>>| channels.chunks(VIEWS_A_QUESTION_MAX).map(<[_]>::to_vec).collect::<Vec<_>>();
    let groups = rounds(queue).flat_map(move |channels| stream::iter(cut(channels))).boxed();
    let large = stream::poll_fn(|cx| large.poll_recv(cx));
    futures::join!(
        groups
            .for_each_concurrent(QUESTIONS_IN_FLIGHT_MAX, |channels| reader.read(channels, true))
            .map(|()| drop(left_out))
            .boxed(),
        large.for_each_concurrent(PAGED_READS_MAX, |channel| reader.read(vec![channel], false)).boxed(),
    );
}

impl Reader<'_> {
    async fn read(&self, channels: Vec<Arc<Channel>>, together: bool) {
        let work = async {
            if together {
                self.read_together(channels.clone()).await
            } else {
                self.read_alone(channels[0].clone()).await
            }
        };
        if self.recaller.unless_rerouted(&channels, work).await.is_none() {
            channels.iter().for_each(|channel| give_up(channel));
        }
    }

    async fn read_together(&self, channels: Vec<Arc<Channel>>) {
        let mut epoch = Epoch(0);
        let (mut pages, left_out) = loop {
            epoch = self.visible_after(epoch).await;
            let question = Question::SmallViews { views: channels.iter().map(|channel| channel.id).collect(), epoch };
            let answers = self.recaller.uplink.ask(question).await.answers;
            if let Some(gathered) = gather(answers.into_iter().map(|answer| answer.reply)) {
                break gathered;
            }
        };
        for channel in channels {
            if left_out.contains(&channel.id) {
                self.left_out.upgrade().expect("the queue is being served").send(channel).ok();
            } else {
                let pages = pages.remove(&channel.id).unwrap_or_default();
                // It is small, and it is here already.
                let mut memory = self.shared.memory.main.claim();
                memory.force(pages.iter().map(Bytes::len).sum());
                deliver(&channel, Ok(Base::new(epoch, pages, memory)));
            }
        }
    }

    async fn read_alone(&self, channel: Arc<Channel>) {
        let mut epoch = Epoch(0);
        loop {
            epoch = self.visible_after(epoch).await;
            match self.read_pages(&channel, epoch).await {
                Ok(Some(base)) => return deliver(&channel, base),
                Ok(None) => return give_up(&channel),
                Err(Unread::Failed(failure)) => return deliver(&channel, Err(Unheld::Failed(failure))),
                Err(Unread::InError(error)) => {
                    return deliver(&channel, Ok(Base::in_error(epoch, error, self.shared.memory.main.claim())));
                }
                Err(Unread::TooOld) => {}
            }
        }
    }

    /// `None` if there is no room for them at the moment.
    async fn read_pages(&self, channel: &Channel, epoch: Epoch) -> Result<Option<Result<Base, Unheld>>, Unread> {
        let mut contents =
            self.recaller.uplink.contents(Source::View(channel.id), epoch).up_to(self.shared.memory.page_bytes_max());
        let (mut pages, mut memory) = (Vec::new(), self.shared.memory.main.claim());
        while let Some(more) = contents.next().await? {
            let (bytes, main) = (more.iter().map(Bytes::len).sum::<usize>(), &self.shared.memory.main);
            if memory.bytes() + bytes > main.capacity() {
                return Ok(Some(Err(Unheld::TooLarge)));
            }
            if main.claimed() + bytes > main.capacity() {
                self.shared.channels.forget_idle_bases();
            }
            if !self.shared.memory.grow_for_view(&mut memory, bytes).await {
                // Others hold the memory, and may be waiting for ours.
                return Ok(None);
            }
            pages.extend(more);
        }
        channel.state().unserved_base_bytes = memory.bytes();
        Ok(Some(Ok(Base::new(epoch, pages, memory))))
    }

    async fn visible_after(&self, tried: Epoch) -> Epoch {
        let foremost =
            |visible: &Visible| self.recaller.teams.iter().filter_map(|team| Some(visible.of(team)?.epoch)).max();
        self.shared.until(|visible| foremost(visible).filter(|epoch| *epoch > tried)).await
    }
}

type Pages = BTreeMap<ViewId, Vec<Bytes>>;

/// Each view's pages, and the views that any worker left out. `None` if the epoch was too old.
fn gather(replies: impl Iterator<Item = Reply>) -> Option<(Pages, BTreeSet<ViewId>)> {
    let (mut pages, mut all_left_out) = (Pages::new(), BTreeSet::new());
    for reply in replies {
        let Reply::SmallViews { rows, left_out } = reply else { return None };
        rows.into_iter().for_each(|(view, page)| pages.entry(view).or_default().push(page));
        all_left_out.extend(left_out);
    }
    Some((pages, all_left_out))
}

/// The subscribers who are still waiting will ask again.
fn give_up(channel: &Channel) {
    channel.state().base_wanted = false;
    channel.recalled.send_replace(());
}

fn deliver(channel: &Channel, base: Result<Base, Unheld>) {
    let mut state = channel.state();
    (state.base, state.base_wanted) = (Some((base.map(Arc::new), Instant::now())), false);
    drop(state);
    channel.recalled.send_replace(());
}
