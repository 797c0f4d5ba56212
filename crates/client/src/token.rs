//! Making and revoking tokens, which takes an administrator's.

use reqwest::Method;
use serde::{Deserialize, Serialize};

use crate::{Client, Error};

/// A token's name and rights. A name of a table or view that ends in `*` is a prefix.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Token {
    pub name: String,
    pub admin: bool,
    pub ingest: Vec<String>,
    pub subscribe: Vec<String>,
    /// Its streams, PostgreSQL connections and requests under way, on one gateway. `None` for the default.
    pub max_connections: Option<u32>,
    /// Its running statements, on one gateway. `None` for the default.
    pub max_queries: Option<u32>,
    /// The seconds from now for which it holds. `None` for as long as it is not revoked.
    pub expires_in: Option<f64>,
}

impl Client {
    /// Gives its secret, which can't be had again.
    pub async fn create_token(&self, token: &Token) -> Result<String, Error> {
        #[derive(Deserialize)]
        struct Created {
            token: String,
        }
        let body = serde_json::to_vec(token)?;
        self.json(Method::POST, &["tokens"], &[], |request| request.body(body)).await.map(|Created { token }| token)
    }

    pub async fn tokens(&self) -> Result<Vec<Token>, Error> {
        #[derive(Deserialize)]
        struct Listed {
            tokens: Vec<Token>,
        }
        self.json(Method::GET, &["tokens"], &[], |request| request).await.map(|Listed { tokens }| tokens)
    }

    pub async fn revoke_token(&self, name: &str) -> Result<(), Error> {
        self.send(Method::DELETE, &["tokens", name], &[], |request| request).await.map(drop)
    }
}
