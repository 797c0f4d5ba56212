//! Creates, lists and revokes tokens. These requests need an administrator's token.

use reqwest::Method;
use serde::{Deserialize, Serialize};

use crate::{Client, Error};

/// A token's name and rights. In `ingest` and `subscribe`, a name that ends in `*` matches every name with that prefix.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Token {
    pub name: String,
    pub admin: bool,
    pub ingest: Vec<String>,
    pub subscribe: Vec<String>,
    /// The most streams, PostgreSQL connections and open requests that the token may have on one gateway. `None` means
    /// the default.
    pub max_connections: Option<u32>,
    /// The most statements that the token may run at once on one gateway. `None` means the default.
    pub max_queries: Option<u32>,
    /// The number of seconds until the token expires. `None` means that it is valid until it is revoked.
    pub expires_in: Option<f64>,
}

impl Client {
    /// Creates a token and returns its secret. The secret can't be retrieved later.
    pub async fn create_token(&self, token: &Token) -> Result<String, Error> {
        #[derive(Deserialize)]
        struct Created {
            token: String,
        }
        let body = serde_json::to_vec(token)?;
        self.json(Method::POST, &["tokens"], &[], |request| request.body(body)).await.map(|Created { token }| token)
    }

    /// Lists all tokens, without their secrets.
    pub async fn tokens(&self) -> Result<Vec<Token>, Error> {
        #[derive(Deserialize)]
        struct Listed {
            tokens: Vec<Token>,
        }
        self.json(Method::GET, &["tokens"], &[], |request| request).await.map(|Listed { tokens }| tokens)
    }

    /// Revokes a token, which also ends its streams.
    pub async fn revoke_token(&self, name: &str) -> Result<(), Error> {
        self.send(Method::DELETE, &["tokens", name], &[], |request| request).await.map(drop)
    }
}
