//! `freshet token`: creates, lists and revokes clients' access tokens.

use std::time::Duration;

use anyhow::Result;
use freshet_client::Token;

use crate::{gateways, process::print, table};

#[derive(clap::Args)]
pub struct Flags {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create a token and print its secret, which can't be retrieved later
    Create {
        /// A name for the token, by which policies and JWTs can refer to it
        name: String,
        /// It may do everything
        #[arg(long)]
        admin: bool,
        /// The tables that it may write. A name that ends in * is a prefix
        #[arg(long, value_delimiter = ',', value_name = "TABLES")]
        ingest: Vec<String>,
        /// The views that it may follow, and what it may select from. A name that ends in * is a prefix
        #[arg(long, value_delimiter = ',', value_name = "VIEWS")]
        subscribe: Vec<String>,
        /// Its streams, PostgreSQL connections and requests under way, on one gateway [default: 65536]
        #[arg(long, value_name = "COUNT", conflicts_with = "admin")]
        max_connections: Option<u32>,
        /// Its running statements, on one gateway [default: 64]
        #[arg(long, value_name = "COUNT", conflicts_with = "admin")]
        max_queries: Option<u32>,
        /// How long the token is valid, such as 12h [default: until it is revoked]
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        expires_in: Option<Duration>,
        #[command(flatten)]
        gateways: gateways::Flags,
    },
    /// Show each token's rights
    List {
        #[command(flatten)]
        gateways: gateways::Flags,
    },
    /// Refuse a token from now on, and end its streams
    Revoke {
        /// The name of the token
        name: String,
        #[command(flatten)]
        gateways: gateways::Flags,
    },
}

pub async fn run(flags: Flags) -> Result<()> {
    match flags.action {
        Action::Create { name, admin, ingest, subscribe, max_connections, max_queries, expires_in, gateways } => print(
            gateways
                .client()?
                .create_token(&Token {
                    name,
                    admin,
                    ingest,
                    subscribe,
                    max_connections,
                    max_queries,
                    expires_in: expires_in.map(|it| it.as_secs_f64()),
                })
                .await?,
        ),
        Action::List { gateways } => {
            let row = |token: Token| {
                vec![token.name, token.admin.to_string(), token.ingest.join(","), token.subscribe.join(",")]
            };
            let tokens = gateways.client()?.tokens().await?.into_iter().map(row);
            print(table::grid(["token", "admin", "ingest", "subscribe"], tokens, |_| false))
        }
        Action::Revoke { name, gateways } => {
            gateways.client()?.revoke_token(&name).await?;
            print(format_args!("{name} is revoked"))
        }
    }
}
