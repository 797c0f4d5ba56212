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
        Ok(Client::new(&self.gateway, self.token.as_deref().map(|token| trimmed(token).to_owned()))?)
    }
}

/// A value that comes from a file, as a Secret's often does, may end in a line break or begin with a byte order mark.
fn trimmed(value: &str) -> &str {
    value.trim_start_matches('\u{feff}').trim_ascii()
}

/// Parses a flag that requests must match.
pub fn credential(value: &str) -> Result<String, &'static str> {
    Some(trimmed(value).to_owned()).filter(|it| !it.is_empty()).ok_or("it is empty")
}
