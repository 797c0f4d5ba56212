//! How the client commands reach a cluster.

use freshet_client::Client;

/// Where `freshet up` listens, and so where clients look first.
pub const DEFAULT_ADDRESS: &str = "127.0.0.1:7878";

#[derive(clap::Args)]
#[group(id = "connection")]
#[command(next_help_heading = "Connection")]
pub struct Flags {
    /// The gateways' addresses, separated by commas. When one fails, the next is used
    #[arg(long, short, default_value = DEFAULT_ADDRESS, value_delimiter = ',', value_name = "HOST:PORT")]
    gateway: Vec<String>,
    /// Needed unless the gateway is on loopback
    #[arg(long)]
    token: Option<String>,
}

impl Flags {
    pub fn client(&self) -> anyhow::Result<Client> {
        Ok(Client::new(&self.gateway, self.token.clone())?)
    }
}
