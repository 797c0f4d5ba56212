//! Connections of PostgreSQL's protocol that a test drives step by step.

use std::time::Duration;

use freshet_client::Token;
use futures::SinkExt;
use tokio_postgres::{NoTls, SimpleQueryMessage};

use crate::cluster::Cluster;
use crate::postgres::{conninfo, listen};

const ROOT: &str = "the root token";

/// A cluster whose third gateway speaks PostgreSQL's protocol, and asks for a token.
pub struct Scene {
    pub cluster: Cluster,
    address: std::net::SocketAddr,
}

impl Scene {
    pub async fn start(ddl: &str) -> Scene {
        let mut cluster = Cluster::start(ddl).await;
        Scene { address: listen(&mut cluster, |options| options.token = Some(ROOT.into())).await, cluster }
    }

    pub async fn administrator(&self) -> Link {
        self.connect(ROOT).await
    }

    pub async fn connect(&self, secret: &str) -> Link {
        let conninfo = conninfo(self.address, &format!("password='{secret}'"));
        let (client, connection) = tokio_postgres::connect(&conninfo, NoTls).await.unwrap();
        tokio::spawn(connection);
        Link(client)
    }

    /// Gives the new token's secret.
    pub async fn token(&self, name: &str, subscribe: &[&str], ingest: &[&str]) -> String {
        let [subscribe, ingest] = [subscribe, ingest].map(|names| names.iter().map(|it| it.to_string()).collect());
        self.cluster
            .client(0)
            .create_token(&Token { name: name.into(), subscribe, ingest, ..Token::default() })
            .await
            .unwrap()
    }
}

pub struct Link(pub tokio_postgres::Client);

fn sqlstate(error: tokio_postgres::Error) -> String {
    error.code().map_or("closed", |code| code.code()).to_owned()
}

impl Link {
    /// The rows of all the statements, sorted and as in `1,a 2,b`, or else the SQLSTATE.
    pub async fn ask(&self, sql: &str) -> String {
        let text = |message| match message {
            SimpleQueryMessage::Row(row) => {
                Some(Vec::from_iter((0..row.len()).map(|at| row.get(at).unwrap_or("NULL"))).join(","))
            }
            _ => None,
        };
        self.0.simple_query(sql).await.map_or_else(sqlstate, |messages| {
            let mut rows = Vec::from_iter(messages.into_iter().filter_map(text));
            rows.sort();
            rows.join(" ")
        })
    }

    /// For statements that must succeed, and give no rows.
    pub async fn run(&self, sql: &str) {
        self.gets(sql, "").await;
    }

    pub async fn gets(&self, sql: &str, expected: &str) {
        assert_eq!(self.ask(sql).await, expected, "{sql}");
    }

    pub async fn comes_to_get(&self, sql: &str, expected: &str) {
        while self.ask(sql).await != expected {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// Gives the SQLSTATE if it fails, and otherwise nothing.
    pub async fn copy(&self, target: &str, data: &'static str) -> String {
        let copy = async {
            let mut sink = std::pin::pin!(self.0.copy_in(&format!("COPY {target} FROM STDIN")).await?);
            sink.send(data.as_bytes()).await?;
            sink.finish().await
        };
        copy.await.map_or_else(sqlstate, |_| String::new())
    }
}
