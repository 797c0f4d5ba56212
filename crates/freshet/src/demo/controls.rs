//! What the console's buttons do in the demo. The gateway relays each press to a socket that only the demo has.
//!
//! Each connection sends one fault to inject, or nothing. The answer is JSON with the board's panels and the running
//! workers.

use anyhow::{Result, bail, ensure};
use freshet_launch::{Cluster, Fault, Role};
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{UnixListener, UnixStream},
};

use super::BOARD;

/// The most workers that the buttons can start. Each is a process on this machine, and a button is easily pressed.
const WORKERS_MAX: usize = 32;

pub async fn serve(listener: UnixListener, cluster: &mut Cluster) -> Result<()> {
    loop {
        let (mut gateway, _) = listener.accept().await?;
        let reply = match obey(&mut gateway, cluster).await {
            Ok(()) => json!({"title": "Dispatch", "board": BOARD, "running": cluster.running(Role::Worker)}),
            Err(error) => json!({"refused": error.to_string()}),
        };
        gateway.write_all(reply.to_string().as_bytes()).await.ok();
    }
}

async fn obey(gateway: &mut UnixStream, cluster: &mut Cluster) -> Result<()> {
    let mut request = String::new();
    gateway.read_to_string(&mut request).await?;
    if request.is_empty() {
        return Ok(());
    }
    let (fault, running) = (request.parse()?, cluster.running(Role::Worker));
    match &fault {
        Fault::Join => ensure!(running.len() < WORKERS_MAX, "the demo runs at most {WORKERS_MAX} workers"),
        Fault::Drain(name) | Fault::Kill(name) | Fault::Slow(name, _) | Fault::Resume(name) => {
            ensure!(running.contains(name), "{name} is not a running worker");
        }
        _ => bail!("the demo can't {fault}"),
    }
    cluster.inflict(&fault).await
}
