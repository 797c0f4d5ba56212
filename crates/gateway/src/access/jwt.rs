//! JSON Web Tokens, checked against an identity provider's public keys (a JWKS).
//!
//! The key decides which algorithms are allowed, never the token, and symmetric keys are not used at all. So neither an
//! unsigned token passes, nor one that is signed with a public key for a secret.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, RwLock};
use std::time::Duration;

use freshet_protocol::Timestamp;
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::{Jwk, PublicKeyUse};
use jsonwebtoken::{Algorithm, AlgorithmFamily, DecodingKey, Header, Validation};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::time::{Instant, sleep};

use super::{Digest, RowFilters, digest};
use crate::{Error, Kind, Result};

/// How soon a key that the provider has withdrawn is refused.
const RELOAD_INTERVAL: Duration = Duration::from_secs(60);
/// A token of an unknown key has the keys read again, since they may have been rotated, but no more often than this.
const RELOAD_GAP_MIN: Duration = Duration::from_secs(1);
const FETCH_WAIT_MAX: Duration = Duration::from_secs(5);
/// For `nbf`, since the provider's clock may be ahead. `exp` gets none.
const CLOCK_SKEW: Duration = Duration::from_secs(30);
/// A reader's claims are held for as long as she is connected.
const TOKEN_BYTES_MAX: usize = 16 * 1024;
/// Of the tokens that are remembered as valid. When they reach it, all are forgotten.
const REMEMBERED_BYTES_MAX: usize = 16 * 1024 * 1024;
/// What a remembered token takes beside its claims, with the row filters that are made of them.
const REMEMBERED_OVERHEAD_BYTES: usize = 1024;

/// Which JWTs a gateway accepts.
#[derive(Clone, Debug)]
pub struct JwtOptions {
    /// A file or a URL that has a JWKS.
    pub keys: String,
    /// If set, `iss` must be this.
    pub issuer: Option<String>,
    /// `aud` must have this, since a provider signs the JWTs of all its applications with the same keys.
    pub audience: String,
    /// The name of the claim that has the role or a list of roles, or else the path to it, with dots.
    pub role_claim: String,
}

/// What a valid token says.
pub(super) struct Claims {
    pub roles: Vec<String>,
    /// The one that counts. It never changes, since the row filters depend on it.
    pub role: std::sync::OnceLock<String>,
    /// Empty if it has no `sub`.
    pub subject: String,
    pub expires: Timestamp,
    /// All of its claims, as they were signed.
    pub json: Box<str>,
    pub row_filters: RowFilters,
}

pub(super) struct Verifier {
    options: JwtOptions,
    keys: RwLock<Arc<KeySet>>,
    /// When the last attempt to read the keys ended. It is locked during one.
    reloaded: tokio::sync::Mutex<Option<Instant>>,
    /// Why that attempt failed.
    problem: RwLock<Option<String>>,
}

/// The keys as they were read once, and the tokens that they were found to have signed.
#[derive(Default)]
struct KeySet {
    keys: Vec<Key>,
    /// With their size. Checking a signature costs more than the lookup that its request may ask for.
    remembered: Mutex<(HashMap<Digest, Arc<Claims>>, usize)>,
}

impl KeySet {
    fn recall(&self, token: &str) -> Option<Arc<Claims>> {
        let digest = digest(token);
        self.remembered.lock().expect("its holders do not panic").0.get(&digest).cloned()
    }

    fn remember(&self, token: &str, claims: Arc<Claims>) {
        let (tokens, bytes) = &mut *self.remembered.lock().expect("its holders do not panic");
        if *bytes > REMEMBERED_BYTES_MAX {
            tokens.clear();
            *bytes = 0;
        }
        *bytes += claims.json.len() + REMEMBERED_OVERHEAD_BYTES;
        tokens.insert(digest(token), claims);
    }
}

struct Key {
    id: Option<String>,
    algorithms: Vec<Algorithm>,
    key: DecodingKey,
}

impl Key {
    /// `None` unless it is a public key for signatures, of a kind that is known.
    fn parse(json: serde_json::Value) -> Option<Key> {
        let named = json.get("alg").map(|name| name.as_str()?.parse::<Algorithm>().ok());
        let jwk: Jwk = serde_json::from_value(json).ok()?;
        let key = DecodingKey::from_jwk(&jwk).ok().filter(|key| key.family() != AlgorithmFamily::Hmac)?;
        let mut algorithms = key.family().algorithms().to_vec();
        algorithms.retain(|algorithm| named.is_none_or(|named| named == Some(*algorithm)));
        let signs = jwk.common.public_key_use.is_none_or(|purpose| purpose == PublicKeyUse::Signature);
        (signs && !algorithms.is_empty()).then_some(Key { id: jwk.common.key_id, algorithms, key })
    }

    fn may_have_signed(&self, header: &Header) -> bool {
        self.algorithms.contains(&header.alg) && (self.id.is_none() || header.kid.is_none() || self.id == header.kid)
    }
}

/// Where the keys are, as every client may be told it. A URL's user, password, path and query may each be a secret.
fn without_secrets(place: &str) -> String {
    match reqwest::Url::parse(place) {
        Ok(url) if url.has_host() => url.origin().ascii_serialization(),
        _ if place.contains("://") => "the URL of --jwt-keys".into(),
        _ => place.into(),
    }
}

fn refusal(why: impl std::fmt::Display) -> Error {
    Error::new(Kind::Unauthorized, "unauthorized", format!("the JWT is refused: {why}")).hint("Log in again.")
}

impl Verifier {
    pub fn new(options: JwtOptions) -> Verifier {
        Verifier { options, keys: RwLock::default(), reloaded: Default::default(), problem: RwLock::default() }
    }

    /// Why the keys can't be read. The last that could be stay in use meanwhile.
    pub fn problem(&self) -> Option<String> {
        self.problem.read().expect("its holders do not panic").clone()
    }

    /// Keeps the keys fresh, for as long as it is polled.
    pub async fn run(&self) {
        loop {
            self.reload().await;
            sleep(if self.problem().is_some() { FETCH_WAIT_MAX } else { RELOAD_INTERVAL }).await;
        }
    }

    /// Returns once an attempt that ended after the call has been made. A crowd shares one.
    async fn reload(&self) {
        let asked = Instant::now();
        let mut reloaded = self.reloaded.lock().await;
        if let Some(last) = *reloaded {
            if last > asked {
                return;
            }
            tokio::time::sleep_until(last + RELOAD_GAP_MIN).await;
        }
        // Also set here, in case the caller hangs up during the attempt.
        *reloaded = Some(Instant::now());
        let problem = match self.fetch().await {
            Ok(keys) => {
                *self.keys.write().expect("its holders do not panic") = Arc::new(KeySet { keys, ..KeySet::default() });
                None
            }
            Err(why) => {
                Some(format!("the keys for JWTs can't be read from {}: {why}", without_secrets(&self.options.keys)))
            }
        };
        *reloaded = Some(Instant::now());
        if let Some(new) = problem.as_ref().filter(|_| problem != self.problem()) {
            tracing::warn!("{new}");
        }
        *self.problem.write().expect("its holders do not panic") = problem;
    }

    async fn fetch(&self) -> Result<Vec<Key>, Box<dyn std::error::Error + Send + Sync>> {
        #[derive(Deserialize)]
        struct Document {
            keys: Vec<serde_json::Value>,
        }
        let place = &self.options.keys;
        let bytes = if place.starts_with("https://") || place.starts_with("http://") {
            let request = reqwest::Client::builder().timeout(FETCH_WAIT_MAX).build()?.get(place);
            let get = async { request.send().await?.error_for_status()?.bytes().await };
            get.await.map_err(reqwest::Error::without_url)?
        } else {
            tokio::fs::read(place).await?.into()
        };
        Ok(serde_json::from_slice::<Document>(&bytes)?.keys.into_iter().filter_map(Key::parse).collect())
    }

    pub async fn verify(&self, token: &str, now: Timestamp) -> Result<Arc<Claims>> {
        let current = || self.keys.read().expect("its holders do not panic").clone();
        if let Some(claims) = current().recall(token) {
            return Ok(claims);
        }
        let header = jsonwebtoken::decode_header(token).ok().filter(|_| token.len() <= TOKEN_BYTES_MAX);
        let header = header.filter(|header| header.alg.family() != AlgorithmFamily::Hmac && header.crit.is_none());
        let header = header.ok_or_else(|| refusal("it is not a token that is signed with a public key"))?;
        if !current().keys.iter().any(|key| key.may_have_signed(&header)) {
            self.reload().await;
        }
        let (set, validation) = (current(), self.validation(header.alg));
        if set.keys.is_empty() && self.problem().is_some() {
            return Err(Error::unavailable("this gateway can't read the keys for JWTs"));
        }
        for Key { key, .. } in set.keys.iter().filter(|key| key.may_have_signed(&header)) {
            match jsonwebtoken::decode::<Box<RawValue>>(token, key, &validation).map_err(|error| error.into_kind()) {
                Ok(decoded) => {
                    let claims = Arc::new(Claims::parse(decoded.claims.get(), &self.options.role_claim, now)?);
                    set.remember(token, claims.clone());
                    return Ok(claims);
                }
                Err(ErrorKind::MissingRequiredClaim(claim)) => return Err(refusal(format!("it has no \"{claim}\""))),
                Err(ErrorKind::InvalidIssuer) => return Err(refusal("it is from another issuer")),
                Err(ErrorKind::InvalidAudience) => return Err(refusal("it is for another audience")),
                Err(_) => {}
            }
        }
        Err(refusal("none of the keys has signed it"))
    }

    /// Of all but the times, which the library would compare with this machine's clock. A [`Grant`](super::Grant) checks `exp` at each use.
    fn validation(&self, algorithm: Algorithm) -> Validation {
        let mut validation = Validation::new(algorithm);
        validation.validate_exp = false;
        validation.set_audience(&[&self.options.audience]);
        validation.required_spec_claims.insert("aud".to_owned());
        if let Some(issuer) = &self.options.issuer {
            validation.set_issuer(&[issuer]);
            validation.required_spec_claims.insert("iss".to_owned());
        }
        validation
    }
}

impl Claims {
    fn parse(json: &str, role_claim: &str, now: Timestamp) -> Result<Claims> {
        #[derive(Deserialize)]
        struct Known {
            sub: Option<serde_json::Value>,
            exp: f64,
            nbf: Option<f64>,
        }
        let Known { sub, exp, nbf } = serde_json::from_str(json).map_err(refusal)?;
        let time = |seconds| Duration::try_from_secs_f64(seconds).ok().map(|since| Timestamp(0) + since);
        if nbf.is_some_and(|nbf| time(nbf.max(0.0)).is_none_or(|begins| begins > now + CLOCK_SKEW)) {
            return Err(refusal("it is not valid yet"));
        }
        let all: serde_json::Value = serde_json::from_str(json).map_err(refusal)?;
        let roles = match all.get(role_claim).unwrap_or_else(|| role_claim.split('.').fold(&all, |it, name| &it[name]))
        {
            serde_json::Value::String(role) => vec![role.clone()],
            list => Vec::deserialize(list).map_err(|_| refusal(format!("it has no \"{role_claim}\"")))?,
        };
        Ok(Claims {
            roles,
            role: Default::default(),
            subject: sub.map(|subject| subject.to_string()).unwrap_or_default(),
            expires: time(exp).ok_or_else(|| refusal("its \"exp\" is not a time"))?,
            json: json.into(),
            row_filters: RowFilters::default(),
        })
    }
}
