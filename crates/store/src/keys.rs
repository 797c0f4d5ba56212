//! Renews a bucket's temporary keys in the background.
//!
//! The bucket's client renews them some minutes before they expire, within a request, and fails that if the issuer does. Here
//! requests go on with the keys that they have, so an issuer that is slow or away holds nothing up while those are valid.

use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use async_trait::async_trait;
use object_store::CredentialProvider;
use tokio::time::{Instant, timeout};

/// The client does not tell when keys expire, but gives none as they are that have under four minutes left.
const VALID_FOR: Duration = Duration::from_secs(200);
/// It is asked again after one to three times this long. That is random, since nodes that started together would ask together.
const ASK_INTERVAL: Duration = Duration::from_secs(2);
const ASK_TIMEOUT: Duration = Duration::from_secs(30);

type Provider<Keys> = Arc<dyn CredentialProvider<Credential = Keys>>;

struct Renewing<Keys> {
    client: Provider<Keys>,
    held: Arc<Mutex<Option<Held<Keys>>>>,
}

struct Held<Keys> {
    keys: Arc<Keys>,
    valid_until: Instant,
    ask_at: Instant,
}

/// Wraps the provider that a bucket's client has made for itself.
pub(crate) fn renewing<Keys: Send + Sync + 'static>(client: &Provider<Keys>) -> Provider<Keys> {
    Arc::new(Renewing { client: Arc::clone(client), held: Arc::default() })
}

fn next_ask() -> Instant {
    Instant::now() + ASK_INTERVAL.mul_f64(rand::random_range(1.0..3.0))
}

impl<Keys: Send + Sync + 'static> Renewing<Keys> {
    fn held(&self) -> MutexGuard<'_, Option<Held<Keys>>> {
        self.held.lock().expect("bookkeeping can't panic")
    }

    async fn ask(&self) -> object_store::Result<Arc<Keys>> {
        let keys = self.client.get_credential().await?;
        *self.held() =
            Some(Held { keys: Arc::clone(&keys), valid_until: Instant::now() + VALID_FOR, ask_at: next_ask() });
        Ok(keys)
    }

    async fn renew(self) {
        let outcome = timeout(ASK_TIMEOUT, self.ask()).await;
        if let Err(error) = outcome.map_err(|error| error.to_string()).and_then(|it| it.map_err(|it| it.to_string())) {
            tracing::warn!(error, "can't renew the keys to the bucket; going on with the present ones");
            self.held().iter_mut().for_each(|held| held.ask_at = next_ask());
        }
    }
}

#[async_trait]
impl<Keys: Send + Sync + 'static> CredentialProvider for Renewing<Keys> {
    type Credential = Keys;

    async fn get_credential(&self) -> object_store::Result<Arc<Keys>> {
        let now = Instant::now();
        if let Some(held) = self.held().as_mut().filter(|held| now < held.valid_until) {
            if held.ask_at <= now {
                held.ask_at = now + ASK_TIMEOUT;
                tokio::spawn(Renewing { client: Arc::clone(&self.client), held: Arc::clone(&self.held) }.renew());
            }
            return Ok(Arc::clone(&held.keys));
        }
        self.ask().await
    }
}

impl<Keys> fmt::Debug for Renewing<Keys> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Renewing").field(&self.client).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its keys are the second in which they were issued. It fails from second 10 on, and hangs from 50 to 100 and after 200.
    #[derive(Debug)]
    struct Issuer(Instant);

    #[async_trait]
    impl CredentialProvider for Issuer {
        type Credential = u64;

        async fn get_credential(&self) -> object_store::Result<Arc<u64>> {
            match self.0.elapsed().as_secs() {
                10..50 => Err(object_store::Error::Generic { store: "test", source: "away".into() }),
                50..100 | 200.. => std::future::pending().await,
                second => Ok(Arc::new(second)),
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn failed_renewal_stops_cluster_with_valid_keys() {
        let began = Instant::now();
        let provider = renewing(&(Arc::new(Issuer(began)) as Provider<u64>));
        for second in 0..500 {
            tokio::time::sleep_until(began + Duration::from_secs(second)).await;
            let keys =
                timeout(Duration::from_millis(1), provider.get_credential()).await.ok().map(|keys| *keys.unwrap());
            match second {
                0..100 => assert!(keys.is_some_and(|issued| issued < 10)),
                140..390 => assert!(keys.is_some_and(|issued| issued + 8 > second.min(200))),
                400.. => assert_eq!(keys, None, "they may have expired"),
                _ => {}
            }
        }
    }
}
