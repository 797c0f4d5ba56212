//! Who a client is, and what it may do.
//!
//! A gateway is either open or has a root token, given at its start. Either way an administrator can make further
//! tokens with narrower rights, which hold on every gateway. A token that is shown is always checked, also where none
//! is needed. Secrets are compared by their digests, so the time that it takes tells nothing about them.
//!
//! A JWT stands for one of those tokens, which it names as its role, and adds claims for policies to read.

mod filter_id;
mod jwt;

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use freshet_delivery::Version;
use freshet_plan::{Catalog, Expr, Members, Reader, Relation, Rights, Token, Type, Value, cut_name};
use freshet_protocol::gateway::TOKEN_PREFIX;
use freshet_protocol::results::Source;
use freshet_protocol::{CatalogVersion, Epoch, TableId, Timestamp};
use freshet_sql::LiveSelect;
use freshet_uplink::ClusterClock;
use sha2::{Digest as _, Sha256};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

pub use self::jwt::JwtOptions;
use self::jwt::{Claims, Verifier};
use crate::sql::{Planner, QUERIES_MAX, Shares};
use crate::{Destination, Error, Gateway, Kind, Result};

/// Lets a secret that has strayed into a log or a repository be recognized.
const SECRET_PREFIX: &str = "freshet_";
const NAME_BYTES_MAX: usize = 64;
/// Every version of the catalog holds them all.
const TOKENS_MAX: usize = 10_000;
/// Between attempts to read a catalog that may revoke a token.
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// A client is cut off this long after its token was revoked or expired. Until then it is refused every request, and can
/// read the rest of a message, and why its subscriptions have ended.
const REVOKED_GRACE: Duration = Duration::from_secs(10);

/// A token's limits on one gateway, unless it was made with others.
const CONNECTIONS_DEFAULT: u32 = 65_536;
const QUERIES_DEFAULT: u32 = 64;
/// For each so many bytes of `--memory`, a subject may have one HTTP request under way. A waiting one takes about 30 kB.
const MEMORY_PER_REQUEST: usize = 64 << 10;
/// So many of a subject's PostgreSQL connections may take one of the spare seats.
const FIRST_SEATS: usize = 4;
/// How often an open stream looks whether the clocks have been set past its token's expiry.
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(5);

type Digest = [u8; 32];
/// Gives the newest catalog that this gateway has read, which is never older than one that a request is using.
type HeldCatalog = Arc<dyn Fn() -> Arc<Version> + Send + Sync>;

pub(crate) struct Access {
    root: Option<Digest>,
    catalog: HeldCatalog,
    clock: ClusterClock,
    jwt: Option<Verifier>,
    /// The most HTTP requests of one subject that may wait for their replies.
    requests_max: usize,
    /// The catalog's tokens by their digests, as of this version.
    tokens: Mutex<(CatalogVersion, HashMap<Digest, Arc<Bearer>>)>,
}

struct Bearer {
    name: String,
    /// As the token was first seen. `GRANT` and `REVOKE` change its names, so those are looked up in the `catalog`.
    rights: Rights,
    catalog: HeldCatalog,
    expires: Option<Timestamp>,
    clock: ClusterClock,
    created: CatalogVersion,
    revoked: CancellationToken,
    requests_max: usize,
    /// For the open requests of all its subjects, since one client may have JWTs for many. One leaves a third to the others.
    requests: Arc<Semaphore>,
    /// Of whoever shows the token itself. A JWT has its own.
    row_filters: RowFilters,
    /// By subject: who it is that uses the token. The empty one is whoever shows the token itself.
    quotas: Mutex<HashMap<String, Weak<Quota>>>,
}

/// One reader's row filters, as of one version of the catalog. Binding a policy costs more than a lookup does.
#[derive(Default)]
struct RowFilters(Mutex<(CatalogVersion, BTreeMap<Relation, Expr>)>);

impl RowFilters {
    fn get(&self, catalog: &Catalog, relation: Relation, reader: Reader) -> Option<Expr> {
        let lock = || self.0.lock().expect("its holders do not panic");
        if let (version, filters) = &*lock()
            && *version == catalog.version
            && let Some(filter) = filters.get(&relation)
        {
            return Some(filter.clone());
        }
        let filter = freshet_sql::row_filter(catalog, relation, reader)?;
        let (version, filters) = &mut *lock();
        if std::mem::replace(version, catalog.version) != catalog.version {
            filters.clear();
        }
        filters.insert(relation, filter.clone());
        Some(filter)
    }
}

/// What is left of one subject's limits on this gateway.
struct Quota {
    connections: Arc<Semaphore>,
    queries: Arc<Semaphore>,
    requests: Arc<Semaphore>,
    /// Its share of the turns to read from the workers.
    turns: Arc<Semaphore>,
    first_seats: Arc<Semaphore>,
    shares: Shares,
}

/// One of a subject's connections.
struct Seat {
    quota: Arc<Quota>,
    _connection: OwnedSemaphorePermit,
}

/// One of a subject's running statements. An administrator's holds nothing.
pub(crate) type QuerySlot = Option<OwnedSemaphorePermit>;

/// What one client may do. It counts as one of its token's connections until its last clone is dropped.
#[derive(Clone, Default)]
pub struct Grant {
    /// Without one it may do everything, for good.
    bearer: Option<Arc<Bearer>>,
    /// Administrators need none.
    seat: Option<Arc<Seat>>,
    /// If it came with a JWT.
    claims: Option<Arc<Claims>>,
    policy_inputs: PolicyInputs,
}

/// What a grant knows of the subqueries in its policies.
#[derive(Clone, Default)]
pub(crate) enum PolicyInputs {
    /// A policy that has a subquery passes no rows.
    #[default]
    Unread,
    /// The grant is for running those subqueries, which see all rows of their tables, as their author does. The checks of
    /// her writes read in the same way.
    BeingRead,
    Read(Arc<Members>),
}

impl Bearer {
    /// Lets one more connection in, of whoever shows the token itself or of a JWT's subject.
    fn admit(self: Arc<Self>, claims: Option<Arc<Claims>>) -> Result<Grant> {
        let grant = Grant { bearer: Some(self.clone()), claims, ..Grant::default() };
        grant.is_valid()?;
        if self.rights.admin {
            return Ok(grant);
        }
        let quota = self.quota(grant.claims.as_ref().map_or("", |claims| &claims.subject));
        let _connection = quota.connections.clone().try_acquire_owned().map_err(|_| self.over_limit("connections"))?;
        Ok(Grant { seat: Some(Seat { quota, _connection }.into()), ..grant })
    }

    fn quota(&self, subject: &str) -> Arc<Quota> {
        let mut quotas = self.quotas.lock().expect("its holders do not panic");
        if let Some(quota) = quotas.get(subject).and_then(Weak::upgrade) {
            return quota;
        }
        // Subjects that have left are swept whenever the map is about to grow.
        if quotas.len() == quotas.capacity() {
            quotas.retain(|_, quota| quota.strong_count() > 0);
            let remaining = quotas.len();
            quotas.reserve(remaining);
        }
        let permits = |limit: Option<u32>, default| Semaphore::new(limit.unwrap_or(default) as usize).into();
        let quota = Arc::new(Quota {
            connections: permits(self.rights.max_connections, CONNECTIONS_DEFAULT),
            queries: permits(self.rights.max_queries, QUERIES_DEFAULT),
            requests: Semaphore::new(self.requests_max).into(),
            turns: Semaphore::new(QUERIES_MAX / 2).into(),
            first_seats: Semaphore::new(FIRST_SEATS).into(),
            shares: Shares::default(),
        });
        quotas.insert(subject.to_owned(), Arc::downgrade(&quota));
        quota
    }

    fn over_limit(&self, what: &str) -> Error {
        let message = format!("the token \"{}\" has all the {what} that it may have on this gateway", self.name);
        Error { sqlstate: "53300", ..Error::new(Kind::Overloaded, "token_limit_exceeded", message) }
            .hint("Wait until some have ended, or ask an administrator for a token with a higher limit.")
    }
}

impl Access {
    pub fn new(
        root: Option<&str>,
        jwt: Option<JwtOptions>,
        memory_bytes: usize,
        clock: ClusterClock,
        catalog: HeldCatalog,
    ) -> Access {
        let requests_max = memory_bytes / MEMORY_PER_REQUEST;
        Access {
            root: root.map(digest),
            catalog,
            clock,
            jwt: jwt.map(Verifier::new),
            requests_max,
            tokens: Mutex::default(),
        }
    }

    /// Why the keys for JWTs can't be read.
    pub fn problem(&self) -> Option<String> {
        self.jwt.as_ref()?.problem()
    }

    /// Catches up with a catalog, revoking what it lacks, and then looks a token up.
    fn find(&self, version: &Version, wanted: Option<&Digest>) -> Option<Arc<Bearer>> {
        let (known, bearers) = &mut *self.tokens.lock().expect("its holders do not panic");
        if version.catalog.version > *known {
            let mut old = std::mem::take(bearers);
            for (name, Token { digest, rights, expires, created }) in &version.catalog.tokens {
                let new = || {
                    Bearer {
                        name: name.clone(),
                        rights: rights.clone(),
                        catalog: self.catalog.clone(),
                        expires: *expires,
                        clock: self.clock.clone(),
                        created: *created,
                        revoked: Default::default(),
                        requests_max: self.requests_max,
                        requests: Semaphore::new(self.requests_max / 2 * 3).into(),
                        row_filters: RowFilters::default(),
                        quotas: Mutex::default(),
                    }
                    .into()
                };
                bearers.insert(*digest, old.remove(digest).unwrap_or_else(new));
            }
            old.values().for_each(|bearer| bearer.revoked.cancel());
            *known = version.catalog.version;
        }
        bearers.get(wanted?).cloned()
    }
}

impl Gateway {
    pub async fn authenticate(&self, secret: Option<&str>) -> Result<Grant> {
        let given = secret.map(digest);
        if given == self.access.root {
            return Ok(Grant::default());
        }
        let given =
            given.ok_or_else(|| Error::new(Kind::Unauthorized, "unauthorized", "this gateway needs a token"))?;
        if let (Some(verifier), Some(token)) = (&self.access.jwt, secret.filter(|secret| secret.contains('.'))) {
            return self.authenticate_claims(verifier.verify(token, self.calendar().await?).await?).await;
        }
        let mut bearer = None;
        if secret.is_some_and(|secret| secret.starts_with(SECRET_PREFIX)) {
            bearer = self.access.find(&*self.delivery.catalogs().newest().await?, Some(&given));
            if bearer.is_none() {
                bearer = self.access.find(&*self.delivery.catalogs().certain().await?, Some(&given));
            }
        }
        let wrong = || Error::new(Kind::Unauthorized, "unauthorized", "the token is wrong, or has been revoked");
        let bearer = bearer.ok_or_else(wrong)?;
        if bearer.expires.is_some() {
            self.calendar().await?;
        }
        bearer.admit(None)
    }

    /// The time by which tokens expire, once it no longer rests on this machine's clock alone.
    async fn calendar(&self) -> Result<Timestamp> {
        self.stamp().await.map(|_| self.access.clock.calendar())
    }

    async fn authenticate_claims(&self, claims: Arc<Claims>) -> Result<Grant> {
        let find = |version: Arc<Version>| {
            let tokens = &version.catalog.tokens;
            let mut known = claims.roles.iter().filter(|role| tokens.contains_key(*role));
            let only = known.next().filter(|first| known.all(|other| other == *first))?;
            self.access.find(&version, Some(&tokens.get(claims.role.get_or_init(|| only.clone()))?.digest))
        };
        let bearer = match find(self.delivery.catalogs().newest().await?) {
            Some(bearer) => Some(bearer),
            None => find(self.delivery.catalogs().certain().await?),
        };
        let Some(bearer) = bearer.filter(|bearer| !bearer.rights.admin) else {
            let message = match &claims.roles[..] {
                [role] => format!("the JWT's role, \"{role}\", is no token's name, or is an administrator's"),
                roles => format!(
                    "exactly one of the JWT's roles, {roles:?}, must be a token's name, and not an administrator's"
                ),
            };
            return Err(Error::new(Kind::Unauthorized, "unauthorized", message)
                .hint("An administrator makes a role with `freshet token create NAME --subscribe VIEWS`."));
        };
        bearer.admit(Some(claims))
    }

    /// Keeps the keys for JWTs fresh, if there are any.
    pub(crate) async fn watch_jwt_keys(self) {
        if let Some(verifier) = &self.access.jwt {
            verifier.run().await;
        }
    }

    /// Gives its secret, which can't be had again.
    pub(crate) async fn create_token(
        &self,
        name: String,
        rights: Rights,
        lifetime: Option<Duration>,
    ) -> Result<String> {
        let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte);
        // No URL could name such a token, to revoke it.
        let is_path_step = name == "." || name == "..";
        if !(1..=NAME_BYTES_MAX).contains(&name.len()) || !name.bytes().all(plain) || is_path_step {
            let message = format!(
                "a token's name is 1 to {NAME_BYTES_MAX} letters, digits, dots, dashes or underscores, and neither . nor .."
            );
            return Err(Error::new(Kind::Invalid, "invalid_name", message));
        }
        let secret = format!("{SECRET_PREFIX}{:032x}", rand::random::<u128>());
        let now = self.calendar().await?;
        // All clocks may be ahead for a while, and a deleted token would not come back with them.
        let surely_past = now.min(self.uplink.now());
        let (digest, expires) = (digest(&secret), lifetime.map(|lifetime| now + lifetime));
        let create = move |catalog: &mut freshet_plan::Catalog| {
            catalog.tokens.retain(|_, token| token.expires.is_none_or(|expires| expires > surely_past));
            if catalog.tokens.len() >= TOKENS_MAX {
                return Err(Error::new(Kind::Invalid, "program_limit_exceeded", "there are too many tokens"));
            }
            // A policy on a column of the type `name` could not tell two tokens apart whose names are cut alike.
            if let Some(taken) = catalog.tokens.keys().find(|other| cut_name(other) == cut_name(&name)) {
                let why = if *taken == name { "" } else { ", and names must differ within their first 63 bytes" };
                let message = format!("there is a token \"{taken}\" already{why}");
                return Err(Error::new(Kind::Invalid, "duplicate_object", message));
            }
            let token = Token { digest, rights: rights.clone(), expires, created: catalog.version };
            catalog.tokens.insert(name.clone(), token);
            Ok(true)
        };
        self.change_catalog(Planner::Own, create).await?;
        Ok(secret)
    }

    pub(crate) async fn revoke_token(&self, name: String) -> Result<Epoch> {
        let revoke = move |catalog: &mut freshet_plan::Catalog| {
            let missing = || Error::new(Kind::NotFound, "undefined_object", format!("there is no token \"{name}\""));
            catalog.tokens.remove(&name).map(|_| true).ok_or_else(missing)
        };
        self.change_catalog(Planner::Own, revoke).await
    }

    /// Follows the catalog, so that streams end when their token is revoked although no request comes.
    pub(crate) async fn watch_revocations(self) {
        let mut seen = CatalogVersion(0);
        loop {
            self.uplink.until(|cluster| cluster.newest().filter(|sealed| sealed.catalog.version > seen)).await;
            match self.delivery.catalogs().newest().await {
                Ok(version) => {
                    self.access.find(&version, None);
                    seen = version.catalog.version;
                }
                Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
            }
        }
    }
}

impl Grant {
    /// Counts an HTTP request until the permits are dropped. A stream counts only until it begins.
    pub(crate) fn begin_request(&self) -> Result<Option<[OwnedSemaphorePermit; 2]>> {
        let (Some(bearer), Some(seat)) = (&self.bearer, &self.seat) else { return Ok(None) };
        let take = |requests: &Arc<Semaphore>| {
            requests.clone().try_acquire_owned().map_err(|_| {
                bearer
                    .over_limit("open requests")
                    .hint("Wait until some have ended, or give the gateway more --memory.")
            })
        };
        Ok(Some([take(&seat.quota.requests)?, take(&bearer.requests)?]))
    }

    pub fn may_administer(&self) -> Result<()> {
        self.check(|_, _| false, format_args!("do this, which is for administrators"))
    }

    pub fn may_ingest(&self, table: &str) -> Result<()> {
        self.check(|rights, now| now.catalog.covers(&rights.ingest, table), format_args!("write to \"{table}\""))
    }

    /// Whether she may use a name for reading. Rows are shown to her only after [`Grant::may_read_relation`].
    pub fn may_read(&self, name: &str) -> Result<()> {
        self.check_reading(name, false)
    }

    /// Whether she may read a relation of this catalog, by whatever name or plain view she has come to it.
    pub(crate) fn may_read_relation(&self, catalog: &Catalog, relation: Relation) -> Result<()> {
        self.check_reading(catalog.describe(relation).0, catalog.is_withheld(relation))
    }

    fn check_reading(&self, name: &str, is_withheld: bool) -> Result<()> {
        self.check(|rights, now| now.catalog.covers(&rights.subscribe, name), format_args!("read \"{name}\""))?;
        let is_reached = |rights: &Rights, now: &Version| {
            !is_withheld && now.find(name).is_none_or(|it| !now.catalog.is_withheld(it))
                || rights.subscribe.iter().any(|right| right == name)
        };
        self.check(
            is_reached,
            format_args!("read \"{name}\" by a pattern, since it reads a protected relation and has no policy"),
        )
    }

    /// Whether her writes to a table must keep to the rows that she sees. A producer that may not read it may write all.
    pub(crate) fn is_confined(&self, catalog: &Catalog, id: TableId) -> Result<bool> {
        if catalog.tables[&id].key.is_none() || !self.has_row_filter(catalog, Source::Table(id)) {
            return Ok(false);
        }
        match self.may_read_relation(catalog, Relation::Table(id)) {
            Ok(()) => {
                Ok(self.row_filter(catalog, Source::Table(id)) != Some(Expr::literal(Value::Bool(true), Type::Bool)))
            }
            Err(error) if error.kind == Kind::Forbidden => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Whether she may see only some rows of a view or table, so that [`Grant::row_filter`] is worth asking. It is quick.
    pub(crate) fn has_row_filter(&self, catalog: &Catalog, source: Source) -> bool {
        self.reader().is_some() && catalog.is_protected(source.into())
    }

    /// Whether the offending value in a view's error must be kept from her, because it may come from a hidden row.
    pub(crate) fn hides_error_values(&self, catalog: &Catalog, source: Source) -> bool {
        self.reader().is_some() && catalog.derives_from_protected(source.into())
    }

    /// The rows of a view or table that she may see, as a predicate over its columns in which all else is folded to
    /// constants. Every way of reading applies it before any expression of hers, and hides a row on which it fails.
    /// Whatever changes its result must also be noted in [`Catalog::redefined`], so that open streams follow.
    pub(crate) fn row_filter(&self, catalog: &Catalog, source: Source) -> Option<Expr> {
        let bearer = self.limited().filter(|_| self.has_row_filter(catalog, source))?;
        match &self.policy_inputs {
            PolicyInputs::Unread => {}
            PolicyInputs::BeingRead => return None,
            PolicyInputs::Read(members) => {
                return freshet_sql::row_filter(
                    catalog,
                    source.into(),
                    Reader { members: Some(members), ..self.reader()? },
                );
            }
        }
        let filters = self.claims.as_ref().map_or(&bearer.row_filters, |claims| &claims.row_filters);
        filters.get(catalog, source.into(), self.reader()?)
    }

    /// The subqueries of her policies on these relations, each once. [`Grant::row_filter`] needs their values.
    pub(crate) fn policy_subqueries(
        &self,
        catalog: &Catalog,
        sources: impl IntoIterator<Item = Source>,
    ) -> Vec<LiveSelect> {
        let reader = self.reader().filter(|_| !matches!(self.policy_inputs, PolicyInputs::BeingRead));
        let (Some(reader), mut found) = (reader, Vec::<LiveSelect>::new()) else { return Vec::new() };
        for subquery in sources.into_iter().flat_map(|it| freshet_sql::policy_subqueries(catalog, it.into(), reader)) {
            if found.iter().all(|other| other.plan != subquery.plan) {
                found.push(subquery);
            }
        }
        found
    }

    pub(crate) fn with_policy_inputs(&self, policy_inputs: PolicyInputs) -> Grant {
        Grant { policy_inputs, ..self.clone() }
    }

    /// Checks a batch's destination, and gives a limited token producers of its own. If it could use another's name, it
    /// could have that producer's batches taken for duplicates, in any table.
    pub fn scope(&self, destination: &mut Destination) -> Result<()> {
        if let Some(sequence) = &mut destination.sequence {
            sequence.producer = self.qualify(&sequence.producer).into();
        }
        self.may_ingest(&destination.table)
    }

    /// Puts a producer's name, or the address of a client without one, in the token's namespace.
    pub fn qualify(&self, name: &str) -> String {
        let Some(bearer) = self.limited() else { return name.to_owned() };
        let subject = self.claims.as_ref().map_or(String::new(), |claims| format!(":{}", claims.subject));
        format!("{TOKEN_PREFIX}{}{subject}/{name}", bearer.name)
    }

    /// Who it is that policies apply to. `None` for an administrator, who sees all rows.
    pub fn reader(&self) -> Option<Reader<'_>> {
        Some(Reader {
            role: &self.limited()?.name,
            claims: self.claims.as_ref().map(|claims| &*claims.json),
            members: None,
        })
    }

    /// Resolves when the token is revoked or expires, which may be never.
    pub async fn revoked(&self) {
        let Some(bearer) = &self.bearer else { return std::future::pending().await };
        // The timer's clock is not the calendar's, and may ring early or late.
        while let Some(left) = self.time_left().map(|left| left.min(EXPIRY_CHECK_INTERVAL)) {
            if left.is_zero() || Box::pin(tokio::time::timeout(left, bearer.revoked.cancelled())).await.is_ok() {
                return;
            }
        }
        bearer.revoked.cancelled().await;
    }

    /// Resolves when nothing more may be sent to the client, not even the rest of a message.
    pub async fn cut_off(&self) {
        self.revoked().await;
        Box::pin(tokio::time::sleep(REVOKED_GRACE)).await;
    }

    /// Until the token or the JWT expires, if either does.
    fn time_left(&self) -> Option<Duration> {
        let bearer = self.bearer.as_ref()?;
        let ends = bearer.expires.into_iter().chain(self.claims.as_ref().map(|claims| claims.expires));
        Some(ends.min()?.since(bearer.clock.calendar()))
    }

    /// Fails once the token has been revoked or has expired.
    pub fn is_valid(&self) -> Result<()> {
        self.check(|_, _| true, format_args!(""))
    }

    pub(crate) fn take_query_slot(&self) -> Result<QuerySlot> {
        let (Some(bearer), Some(seat)) = (&self.bearer, &self.seat) else { return Ok(None) };
        seat.quota.queries.clone().try_acquire_owned().map(Some).map_err(|_| bearer.over_limit("running statements"))
    }

    pub(crate) async fn wait_for_query_slot(&self) -> QuerySlot {
        self.seat.as_ref()?.quota.queries.clone().acquire_owned().await.ok()
    }

    /// Waits until the subject has less than its share of the turns to read from the workers.
    pub(crate) async fn wait_for_turn(&self) -> Option<OwnedSemaphorePermit> {
        self.seat.as_ref()?.quota.turns.clone().acquire_owned().await.ok()
    }

    /// `None` for an administrator.
    pub(crate) fn shares(&self) -> Option<&Shares> {
        Some(&self.seat.as_ref()?.quota.shares)
    }

    /// Counts a PostgreSQL connection among the subject's first few, if it is one of them.
    pub fn take_first_seat(&self) -> Option<OwnedSemaphorePermit> {
        self.seat.as_ref()?.quota.first_seats.clone().try_acquire_owned().ok()
    }

    fn limited(&self) -> Option<&Bearer> {
        self.bearer.as_deref().filter(|bearer| !bearer.rights.admin)
    }

    /// All of it goes by one catalog, the newest that is held. That may lack the token before `revoked` has been told.
    fn check(&self, allows: impl FnOnce(&Rights, &Version) -> bool, what: std::fmt::Arguments) -> Result<()> {
        let Some(bearer) = &self.bearer else { return Ok(()) };
        let now = (bearer.catalog)();
        let Some(token) = now.catalog.tokens.get(&bearer.name).filter(|token| token.created == bearer.created) else {
            return Err(Error::new(Kind::Unauthorized, "unauthorized", "the token has been revoked"));
        };
        if self.time_left() == Some(Duration::ZERO) {
            return Err(Error::new(Kind::Unauthorized, "unauthorized", "the token has expired").hint("Get a new one."));
        }
        if token.rights.admin || allows(&token.rights, &now) {
            return Ok(());
        }
        Err(Error::new(Kind::Forbidden, "forbidden", format!("the token \"{}\" may not {what}", bearer.name)))
    }
}

fn digest(secret: &str) -> Digest {
    Sha256::digest(secret).into()
}

#[cfg(test)]
mod tests {
    use freshet_net::Clock;

    use super::*;

    #[test]
    fn many_subjects_do_not_multiply_the_open_requests() {
        let token =
            Token { digest: digest("role"), rights: Rights::default(), expires: None, created: CatalogVersion(1) };
        let catalog =
            Catalog { version: CatalogVersion(1), tokens: [("role".into(), token)].into(), ..Catalog::default() };
        let access =
            Access::new(None, None, 4 * MEMORY_PER_REQUEST, ClusterClock::new(Clock::System), Arc::new(Arc::default));
        let mut version = Version::default();
        version.catalog = catalog;
        let bearer = access.find(&version, Some(&digest("role"))).unwrap();
        let open_all = |subject: &str| {
            let quota = bearer.quota(subject);
            let _connection = quota.connections.clone().try_acquire_owned().unwrap();
            let grant = Grant {
                bearer: Some(bearer.clone()),
                seat: Some(Seat { quota, _connection }.into()),
                ..Grant::default()
            };
            Vec::from_iter(std::iter::from_fn(|| grant.begin_request().ok()))
        };
        assert_eq!(["a", "b", "c"].map(open_all).map(|open| open.len()), [4, 2, 0]);
        assert_eq!(open_all("c").len(), 4);
    }

    #[test]
    fn revoked_token_gets_403() {
        let rights = Rights { subscribe: vec!["v".into()], ..Rights::default() };
        let token = Token { digest: digest("role"), rights, expires: None, created: CatalogVersion(1) };
        let mut version = Version::default();
        version.catalog =
            Catalog { version: CatalogVersion(1), tokens: [("role".into(), token)].into(), ..Catalog::default() };
        // The held catalog lacks the token, and `find` has not met that catalog yet.
        let access = Access::new(None, None, 1 << 30, ClusterClock::new(Clock::System), Arc::new(Arc::default));
        let grant = Grant { bearer: access.find(&version, Some(&digest("role"))), ..Grant::default() };
        for check in [grant.may_read("v"), grant.may_ingest("t"), grant.is_valid()] {
            assert_eq!(check.unwrap_err().kind, Kind::Unauthorized);
        }
    }

    #[test]
    fn long_queries_take_all_turns_never_since_a_token_gets_half() {
        let token =
            Token { digest: digest("role"), rights: Rights::default(), expires: None, created: CatalogVersion(1) };
        let mut version = Version::default();
        version.catalog =
            Catalog { version: CatalogVersion(1), tokens: [("role".into(), token)].into(), ..Catalog::default() };
        let bearer = Access::new(None, None, 1 << 30, ClusterClock::new(Clock::System), Arc::new(Arc::default))
            .find(&version, Some(&digest("role")))
            .unwrap();
        let quota = bearer.quota("a");
        let _connection = quota.connections.clone().try_acquire_owned().unwrap();
        let grant = Grant { bearer: Some(bearer), seat: Some(Seat { quota, _connection }.into()), ..Grant::default() };
        let turns = (0..QUERIES_MAX).map_while(|_| futures::FutureExt::now_or_never(grant.wait_for_turn()));
        assert_eq!(Vec::from_iter(turns).len(), QUERIES_MAX / 2);
    }
}
