//! Brings vnodes into a lane. All results wait for that, so the machine's spare cores help to decode their sections.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use freshet_protocol::Vnode;
use freshet_protocol::engine::{Halt, Load, Prepared};
use freshet_state::Decoded;

use crate::crew::waiting;
use crate::history::CheckedSections;
use crate::lane::{Lane, split_sections};
use crate::unfinished::changes::CopySizes;

/// The worker decompresses sections on one thread, which keeps about this many decoding threads busy.
const THREADS_MAX: usize = 4;
/// A further thread is started only for this many bytes of sections, which take it a few milliseconds.
const THREAD_BYTES_MIN: usize = 512 << 10;

/// How many threads each of so many lanes may decode on, its own included.
pub fn threads_for_each(lanes: usize) -> usize {
    (std::thread::available_parallelism().map_or(1, usize::from).min(THREADS_MAX) / lanes).max(1)
}

/// Maps the items on this thread and some others, and returns the results in order.
///
/// The others end with the call. An idle thread of a pool would keep its allocator's pages, which nobody could fill again
/// as the shards in them grow and move out.
fn map_on_threads<'a, T: Sync, U: Send>(threads: usize, items: &'a [T], map: impl Fn(&'a T) -> U + Sync) -> Vec<U> {
    let next = AtomicUsize::new(0);
    let work = || {
        let positions = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        Vec::from_iter(positions.map_while(|position| Some((position, map(items.get(position)?)))))
    };
    let mut results = std::thread::scope(|scope| {
        let spawn = |_| std::thread::Builder::new().name("load".into()).spawn_scoped(scope, work).ok();
        let helpers: Vec<_> = (1..threads.min(items.len())).filter_map(spawn).collect();
        let mut results = work();
        for helper in helpers {
            results.extend(waiting(|| helper.join()).expect("decoding does not panic"));
        }
        results
    });
    results.sort_unstable_by_key(|(position, _)| *position);
    results.into_iter().map(|(_, result)| result).collect()
}

fn malformed(vnode: Vnode, reason: impl std::fmt::Display) -> Halt {
    Halt::Malformed(format!("vnode {vnode}: {reason}"))
}

/// As [`freshet_protocol::engine::Prepare`], for a vnode that is only preloaded. One may take seconds, for which it would otherwise
/// keep a lane from all stages. Sections that are malformed are left to [`Lane::load`], which reports them.
pub fn prepare(load: &Load) -> Prepared {
    let prepared = || {
        let (state, history) = split_sections(load.vnode, &load.sections).ok()?;
        let state = Decoded::new(load.vnode, load.fresh, &state, |_| true).ok()?.warmed()?;
        Some(Prepared::new((state, CheckedSections::new(&history).ok()?)))
    };
    prepared().unwrap_or_default()
}

impl Lane {
    pub fn load(&mut self, loads: &[&Load], threads: usize) -> Result<(), Halt> {
        self.stirred = true;
        self.state.clear(&Vec::from_iter(loads.iter().filter(|load| load.fresh).map(|load| load.vnode)));
        let (owned, needed) = (&self.owned, &self.needed);
        let is_owned = |vnode: Vnode| owned.get(vnode.index()) == Some(&true);
        if loads.iter().any(|load| is_owned(load.vnode)) {
            self.copy_sizes = CopySizes::default();
        }
        let parts = loads.iter().map(|load| Ok((*load, split_sections(load.vnode, &load.sections)?)));
        let parts = parts.collect::<Result<Vec<_>, Halt>>()?;
        let bytes: usize = loads.iter().flat_map(|load| &load.sections).map(Bytes::len).sum();
        let decoded = map_on_threads(threads.min(bytes / THREAD_BYTES_MIN), &parts, |(load, (state, history))| {
            if !is_owned(load.vnode)
                && let Some((state, history)) = load.prepared.take::<(Decoded<'static>, CheckedSections)>()
            {
                return (Ok(state), Ok(history));
            }
            let is_wanted = |node| !is_owned(load.vnode) || needed.includes(node);
            (Decoded::new(load.vnode, load.fresh, state, is_wanted), CheckedSections::new(history))
        });
        for (&&Load { vnode, fresh, .. }, (state, history)) in loads.iter().zip(decoded) {
            state.and_then(|state| self.state.install(state)).map_err(|error| malformed(vnode, error))?;
            self.history.load(vnode, fresh, history.map_err(|error| malformed(vnode, error))?);
        }
        Ok(())
    }
}
