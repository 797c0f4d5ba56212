//! Requests to a cluster's gateways. A client uses one gateway until that is unavailable, and then moves to the next.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use reqwest::{Method, RequestBuilder, Response, Url};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::value::RawValue;

use crate::patience::CONNECT_WAIT_MAX;
use crate::{Column, Epoch, Error, Message, Placement, Row, Status};

/// The time limit for a status request. A gateway answers it even during faults, so one that takes longer is itself at
/// fault.
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

/// A client of one cluster's HTTP API, which fails over between its gateways.
#[derive(Debug)]
pub struct Client {
    http: reqwest::Client,
    gateways: Vec<Url>,
    token: Option<String>,
    current: AtomicUsize,
}

/// The result of a SQL statement, and the epoch at which it was read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rows {
    pub epoch: Epoch,
    pub columns: Vec<Column>,
    pub rows: Vec<Row>,
}

impl Client {
    /// Creates a client without connecting. Each gateway is given as `HOST:PORT` or as a URL.
    pub fn new(gateways: &[impl AsRef<str>], token: Option<String>) -> Result<Client, Error> {
        let parse = |address: &str| {
            let scheme = if address.contains("://") { "" } else { "http://" };
            let url = Url::parse(&format!("{scheme}{address}")).ok();
            url.filter(|url| matches!(url.scheme(), "http" | "https")).ok_or_else(|| Error::Address(address.to_owned()))
        };
        let gateways = gateways.iter().map(|address| parse(address.as_ref())).collect::<Result<Vec<_>, _>>()?;
        let first = gateways.first().ok_or_else(|| Error::Address(String::new()))?;
        let mut http = reqwest::Client::builder().connect_timeout(CONNECT_WAIT_MAX).no_proxy();
        if gateways.iter().all(|url| url.scheme() == "http") {
            // Loading the system's certificates is slow, and fails on a machine that has none.
            http = http.tls_certs_only([]);
        }
        let http = http.build().map_err(|error| Error::unavailable(first, &error))?;
        Ok(Client { http, gateways, token, current: AtomicUsize::new(0) })
    }

    /// A client of the same cluster that starts with the gateway at `index`, modulo their number.
    pub fn preferring(&self, index: usize) -> Client {
        let Client { http, gateways, token, .. } = self;
        Client { http: http.clone(), gateways: gateways.clone(), token: token.clone(), current: index.into() }
    }

    /// One client for each gateway. Each of them uses only that gateway, and never fails over.
    pub fn each_gateway(&self) -> impl Iterator<Item = Client> {
        self.gateways.iter().map(|url| Client { gateways: vec![url.clone()], ..self.clone() })
    }

    /// The URLs of all gateways.
    pub fn gateways(&self) -> &[Url] {
        &self.gateways
    }

    /// The token that is sent with each request, if any.
    pub fn token(&self) -> Option<&str> {
        self.token.as_deref()
    }

    /// Runs SQL statements. The request is not retried, since the statements may not be safe to repeat.
    pub async fn sql(&self, statements: &str) -> Result<Rows, Error> {
        self.json(Method::POST, &["sql"], &[], |request| request.body(statements.to_owned())).await
    }

    /// Runs a `SELECT` at `min_epoch` or later, on the first gateway that is available.
    pub async fn select(&self, query: &str, min_epoch: Epoch) -> Result<Rows, Error> {
        let parameters = [("min_epoch", min_epoch.to_string())];
        self.any_gateway(|| self.json(Method::POST, &["sql"], &parameters, |request| request.body(query.to_owned())))
            .await
    }

    /// As [`Client::sql`], at `min_epoch` or later, and returns the reply as it came.
    pub async fn sql_json(&self, statements: &str, min_epoch: Option<Epoch>) -> Result<Box<RawValue>, Error> {
        let parameters = Vec::from_iter(min_epoch.map(|epoch| ("min_epoch", epoch.to_string())));
        self.json(Method::POST, &["sql"], &parameters, |request| request.body(statements.to_owned())).await
    }

    /// Polls for the messages since `after`. It returns as soon as there are any, or with none once `wait` has passed.
    pub async fn fetch(&self, views: &[String], after: Option<Epoch>, wait: Duration) -> Result<Vec<Message>, Error> {
        #[derive(Deserialize)]
        struct Fetched {
            messages: Vec<Message>,
        }
        let mut parameters = vec![("views", views.join(",")), ("wait_ms", wait.as_millis().to_string())];
        parameters.extend(after.map(|epoch| ("after", epoch.to_string())));
        let fetched = self.json(Method::GET, &["fetch"], &parameters, |request| request.timeout(wait + STATUS_TIMEOUT));
        fetched.await.map(|Fetched { messages }| messages)
    }

    /// The cluster's status, from the first gateway that is available.
    pub async fn status(&self) -> Result<Status, Error> {
        self.any_gateway(|| self.json(Method::GET, &["status"], &[], |request| request.timeout(STATUS_TIMEOUT))).await
    }

    /// The owner of each vnode, from the first gateway that is available.
    pub async fn placement(&self) -> Result<Placement, Error> {
        self.any_gateway(|| self.json(Method::GET, &["placement"], &[], |request| request.timeout(STATUS_TIMEOUT)))
            .await
    }

    /// The names of each table's key columns, by the table's name. An append-only table has none.
    pub async fn primary_keys(&self) -> Result<BTreeMap<String, Vec<String>>, Error> {
        #[derive(Deserialize)]
        struct Catalog {
            tables: Vec<Table>,
        }
        #[derive(Deserialize)]
        struct Table {
            name: String,
            columns: Vec<Column>,
            key: Option<Vec<usize>>,
        }
        let Catalog { tables } = self.any_gateway(|| self.json(Method::GET, &["catalog"], &[], |get| get)).await?;
        let key_of = |Table { name, columns, key }| {
            let key = key.into_iter().flatten().filter_map(|position| columns.get(position));
            (name, key.map(|column| column.name.clone()).collect())
        };
        Ok(tables.into_iter().map(key_of).collect())
    }

    /// Asks a worker to hand over its vnodes and leave. Returns without waiting for that.
    pub async fn drain(&self, worker: &str) -> Result<(), Error> {
        let path = ["workers", worker, "drain"];
        self.any_gateway(|| self.send(Method::POST, &path, &[], |request| request)).await.map(drop)
    }

    /// Repeats a request while gateways are unavailable, at most once for each gateway.
    async fn any_gateway<T, F>(&self, attempt: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        for _ in 1..self.gateways.len() {
            match attempt().await {
                Err(Error::Unavailable { .. }) => {}
                answer => return answer,
            }
        }
        attempt().await
    }

    pub(crate) async fn json<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &[&str],
        parameters: &[(&str, String)],
        finish: impl FnOnce(RequestBuilder) -> RequestBuilder,
    ) -> Result<T, Error> {
        let reply = self.send(method, path, parameters, finish).await?;
        let url = reply.url().clone();
        let body = reply.bytes().await.map_err(|error| Error::unavailable(&url, &error))?;
        Ok(serde_json::from_slice(&body)?)
    }

    pub(crate) async fn send(
        &self,
        method: Method,
        path: &[&str],
        parameters: &[(&str, String)],
        finish: impl FnOnce(RequestBuilder) -> RequestBuilder,
    ) -> Result<Response, Error> {
        let current = self.current.load(Relaxed);
        let mut url = self.gateways[current % self.gateways.len()].clone();
        url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().push("v1").extend(path);
        if !parameters.is_empty() {
            url.query_pairs_mut().extend_pairs(parameters);
        }
        let mut request = self.http.request(method, url.clone());
        if let Some(token) = &self.token {
            request = request.bearer_auth(token);
        }
        let error = match finish(request).send().await {
            Ok(reply) if reply.status().is_success() => return Ok(reply),
            Ok(reply) => Error::from_reply(reply).await,
            Err(error) => Error::unavailable(&url, &error),
        };
        if matches!(error, Error::Unavailable { .. }) {
            // If several requests fail at the same time, advance by only one gateway in all.
            let _ = self.current.compare_exchange(current, current + 1, Relaxed, Relaxed);
        }
        Err(error)
    }

    /// Moves to a random other gateway. If all subscribers of a dead gateway moved to the next one in the list, they
    /// would overload it.
    pub(crate) fn turn_to_any_other_gateway(&self) {
        self.current.fetch_add(rand::random_range(1..self.gateways.len().max(2)), Relaxed);
    }

    pub(crate) fn turn_to_next_gateway(&self) {
        self.current.fetch_add(1, Relaxed);
    }
}

impl Clone for Client {
    fn clone(&self) -> Client {
        self.preferring(self.current.load(Relaxed))
    }
}
