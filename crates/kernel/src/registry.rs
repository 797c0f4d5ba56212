//! Tells an operator how the plan has changed since its state was written.
//!
//! What is stored for a path begins with a small number. The registry lists the paths and their numbers, in the shared vnode.

use freshet_protocol::Vnode;
use freshet_state::{Key, Map};

/// See [`crate::shape::Path::id`].
pub type PathId = u128;

pub struct Registration {
    /// For each of the plan's paths, its number, and whether nothing is stored for it yet.
    pub numbers: Vec<u64>,
    pub is_new: Vec<bool>,
    /// The numbers of the paths that the plan no longer has. What is stored for those must be removed in this call.
    pub retired: Vec<u64>,
}

/// Makes these the current paths. The numbers depend only on the series of plans.
pub fn register(mut registry: Map, paths: &[PathId]) -> Registration {
    let key = Key::new(Vnode::SHARED, &[]);
    let read = |bytes| postcard::from_bytes(bytes).expect("a registry was stored");
    let known: Vec<(PathId, u64)> = registry.get(key).map(read).unwrap_or_default();
    let number_of = |path: &PathId| known.iter().find(|(id, _)| id == path).map(|(_, number)| *number);
    let mut unused = (0..).filter(|number| known.iter().all(|(_, used)| used != number));
    let numbers: Vec<u64> = paths.iter().filter_map(|path| number_of(path).or_else(|| unused.next())).collect();
    let current: Vec<(&PathId, &u64)> = paths.iter().zip(&numbers).collect();
    registry.put(key, &postcard::to_stdvec(&current).expect("it is plain data"));
    Registration {
        is_new: paths.iter().map(|path| number_of(path).is_none()).collect(),
        retired: known.iter().filter(|(id, _)| !paths.contains(id)).map(|(_, number)| *number).collect(),
        numbers,
    }
}
