//! Gives a member's state objects their keys, by which the collector knows them. See [`freshet_protocol::author`].

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use freshet_protocol::author::{Author, Pending};
use freshet_protocol::{Epoch, Kind, ObjectKey};
use freshet_store::{Object, Store};

/// A member's count of its objects.
#[derive(Clone)]
pub struct Keys {
    author: Author,
    next_nonce: Arc<AtomicU64>,
}

/// The objects of one part of a checkpoint, or of one round of merges.
#[derive(Clone)]
pub struct Draft {
    keys: Keys,
    begun: Arc<Mutex<Vec<ObjectKey>>>,
}

impl Keys {
    pub fn new(author: Author, store: &Store) -> Keys {
        Keys { author, next_nonce: Arc::new(author.first_nonce(store.nonce()).into()) }
    }

    /// Covers every object that is begun from now on.
    pub fn pending(&self) -> Pending {
        Pending { author: self.author, first_nonce: self.next_nonce.load(SeqCst) }
    }

    pub fn draft(&self) -> Draft {
        Draft { keys: self.clone(), begun: Arc::default() }
    }
}

impl Draft {
    pub fn object(&self, born: Epoch) -> Object {
        let key = ObjectKey { kind: Kind::State, born, nonce: self.keys.next_nonce.fetch_add(1, SeqCst) };
        assert!(self.keys.author.nonces().contains(&key.nonce), "a member has used up its keys");
        self.begun.lock().expect("noting a key can't panic").push(key);
        Object::new(key)
    }

    /// All that it has begun so far. They may or may not be in the store.
    pub fn objects(&self) -> Vec<ObjectKey> {
        self.begun.lock().expect("noting a key can't panic").clone()
    }
}
