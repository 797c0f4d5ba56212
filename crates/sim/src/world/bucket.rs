//! An object store in memory, with all the faults that a strongly consistent one may have.
//!
//! A request takes effect at one instant, or never. That may be after its caller was told of a failure, gave up or died.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_protocol::runs::{RunError, RunReader};
use freshet_protocol::{Extent, Kind};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::references::References;
use super::{Dice, Host, Panic};
use crate::trace;

/// The longest that a request can linger before it takes effect. It outlasts the simulated horizons of collection.
pub const LATE_MAX: Duration = Duration::from_secs(16);

#[derive(Clone)]
pub struct Bucket {
    objects: Arc<InMemory>,
    health: Arc<Mutex<Health>>,
    references: Arc<Mutex<References>>,
    panics: mpsc::Sender<Panic>,
}

pub struct Health {
    dice: Dice,
    latency: Duration,
    pub ailments: Vec<Ailment>,
    /// The most bytes of state that it takes. As in a directory, the log has room beyond that.
    pub capacity: Option<usize>,
}

/// Affects a share of the requests of some hosts.
#[derive(Clone, Debug, PartialEq)]
pub struct Ailment {
    pub symptom: Symptom,
    pub hosts: BTreeSet<Host>,
    pub share: f64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Symptom {
    /// By up to this much, before or after the effect.
    Slow(Duration),
    Failing,
    /// No effect, and no answer for a long time.
    Hanging,
    /// It takes effect, and is reported as failed.
    LosingAnswers,
    /// It is reported as failed, and takes effect much later.
    LandingLate,
    /// Puts fail.
    Full,
    /// Reads have a flipped bit.
    Damaged,
}

/// What becomes of one request.
struct Fate {
    /// `None` if it never takes effect.
    effect_after: Option<Duration>,
    answer_after: Duration,
    fails: bool,
    damage: Option<u64>,
}

impl Bucket {
    /// The run is ended through `panics` as soon as a checkpoint lacks an object.
    pub fn new(dice: Dice, latency: Duration, panics: mpsc::Sender<Panic>) -> Bucket {
        let health = Arc::new(Mutex::new(Health { dice, latency, ailments: Vec::new(), capacity: None }));
        Bucket { objects: Arc::default(), health, references: Arc::default(), panics }
    }

    /// Another bucket, with the objects that this one has now.
    pub fn copy(&self, dice: Dice) -> Bucket {
        let (objects, references) = (Arc::new(self.objects.fork()), Arc::new(self.references().clone().into()));
        Bucket { objects, references, ..Bucket::new(dice, self.health().latency, self.panics.clone()) }
    }

    pub fn references(&self) -> MutexGuard<'_, References> {
        self.references.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }

    fn note(&self, change: impl FnOnce(&mut References) -> Result<(), String>) {
        if let Err(breach) = change(&mut self.references()) {
            _ = self.panics.try_send(Box::new(breach));
        }
    }

    fn has_room(&self, path: &Path, bytes: usize) -> bool {
        let capacity = self.health().capacity.filter(|_| path.as_ref().starts_with(Kind::State.folder()));
        capacity.is_none_or(|capacity| self.references().state_bytes() + bytes <= capacity)
    }

    pub fn health(&self) -> MutexGuard<'_, Health> {
        self.health.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }

    /// The bucket as one host reaches it.
    pub fn client(&self, host: Host) -> Arc<dyn ObjectStore> {
        Arc::new(Client { bucket: self.clone(), host })
    }

    /// A range of an object, at once and without faults.
    pub fn read(&self, extent: Extent) -> Option<Bytes> {
        let (path, range) =
            (Path::from(extent.object.to_string()), extent.offset..extent.offset + u64::from(extent.len));
        self.objects.get_range(&path, range).now_or_never().expect("memory never waits").ok()
    }

    /// The paths of all that is in a folder.
    pub fn paths(&self, folder: &str) -> Vec<String> {
        let listing = self.objects.list(Some(&folder.into())).map_ok(|meta| meta.location.into()).try_collect();
        listing.now_or_never().and_then(Result::ok).expect("memory neither waits nor fails")
    }
}

/// The real engine has no local disk here, and reads its sorted runs straight from the bucket.
impl RunReader for Bucket {
    fn read(&self, extents: &[Extent], accept: &mut dyn FnMut(usize, &[u8]) -> bool) -> Result<(), RunError> {
        for (number, extent) in extents.iter().enumerate() {
            if !Bucket::read(self, *extent).is_some_and(|bytes| accept(number, &bytes)) {
                return Err(RunError(format!("the object {} is missing", extent.object)));
            }
        }
        Ok(())
    }
}

impl Health {
    fn fate(&mut self, host: Host, is_put: bool) -> Fate {
        let dice = &mut self.dice;
        let half = self.latency.as_millis() as u64 / 2;
        let before = dice.millis(1..=half.max(1));
        let answer_after = before + dice.millis(0..=half);
        let mut fate = Fate { effect_after: Some(before), answer_after, fails: false, damage: None };
        for ailment in self.ailments.iter().filter(|ailment| ailment.hosts.contains(&host)) {
            if !dice.chance(ailment.share) {
                continue;
            }
            match ailment.symptom {
                Symptom::Slow(most) => {
                    let before = dice.span(most);
                    fate.effect_after = fate.effect_after.map(|after| after + before);
                    fate.answer_after += before + dice.span(most);
                }
                Symptom::Full if !is_put => {}
                Symptom::Failing | Symptom::Full => (fate.effect_after, fate.fails) = (None, true),
                Symptom::Hanging => (fate.effect_after, fate.answer_after, fate.fails) = (None, LATE_MAX, true),
                Symptom::LosingAnswers => fate.fails = true,
                Symptom::LandingLate => (fate.effect_after, fate.fails) = (Some(dice.span(LATE_MAX)), true),
                Symptom::Damaged => fate.damage = Some(dice.seed()),
            }
        }
        fate
    }
}

#[derive(Clone)]
struct Client {
    bucket: Bucket,
    host: Host,
}

impl Client {
    fn fate(&self, is_put: bool) -> Fate {
        self.bucket.health().fate(self.host, is_put)
    }

    async fn request<T, F>(&self, fate: Fate, effect: impl FnOnce(Arc<InMemory>) -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let effect = effect(self.bucket.objects.clone());
        // A task of its own, so that it outlives the caller.
        let outcome = fate.effect_after.map(|after| tokio::spawn(sleep(after).then(|()| effect)));
        sleep(fate.answer_after).await;
        match outcome.filter(|_| !fate.fails) {
            Some(outcome) => outcome.await.expect("memory does not panic"),
            None => {
                Err(Error::Generic { store: "simulated", source: "the request failed with status code: 503".into() })
            }
        }
    }
}

fn unused<T>() -> Result<T> {
    Err(Error::NotSupported { source: "Freshet makes no such request".into() })
}

#[async_trait]
impl ObjectStore for Client {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        payload.iter().for_each(|bytes| trace::note_contents(|| bytes));
        let (path, bucket) = (path.clone(), self.bucket.clone());
        self.request(self.fate(true), |objects| async move {
            if !bucket.has_room(&path, payload.content_length()) {
                return Err(Error::Generic { store: "simulated", source: "No space left on device".into() });
            }
            let outcome = objects.put_opts(&path, payload.clone(), options).await;
            if outcome.is_ok() {
                bucket.note(|references| references.put(path.as_ref(), payload.into()));
            }
            tracing::trace!(%path, done = outcome.is_ok(), "put");
            outcome
        })
        .await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let (path, fate) = (path.clone(), self.fate(false));
        let damage = fate.damage;
        let mut found = self.request(fate, |objects| async move { objects.get_opts(&path, options).await }).await?;
        if let (Some(damage), GetResultPayload::Stream(chunks)) = (damage, &mut found.payload) {
            let mut bytes = chunks.try_collect::<Vec<_>>().await?.concat();
            let at = damage as usize % bytes.len().max(1);
            bytes.get_mut(at).into_iter().for_each(|byte| *byte ^= 1);
            *chunks = stream::iter([Ok(bytes.into())]).boxed();
        }
        Ok(found)
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let client = self.clone();
        let delete = move |path: Result<Path>| {
            let client = client.clone();
            async move {
                let (path, bucket) = (path?, client.bucket.clone());
                let effect = |objects: Arc<InMemory>| async move {
                    tracing::trace!(%path, "delete");
                    bucket.note(|references| references.delete(path.as_ref()));
                    objects.delete(&path).await.map(|()| path)
                };
                client.request(client.fate(false), effect).await
            }
        };
        // As in a bulk delete, they take effect in no particular order.
        paths.map(delete).buffered(1000).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (client, prefix) = (self.clone(), prefix.cloned());
        let list = |objects: Arc<InMemory>| async move { Ok(objects.list(prefix.as_ref())) };
        stream::once(async move { client.request(client.fate(false), list).await }).try_flatten().boxed()
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        unused()
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        unused()
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unused()
    }
}

impl fmt::Display for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the simulated bucket, from {:?}", self.host)
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
