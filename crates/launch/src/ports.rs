//! Loopback ports for nodes that have yet to start.
//!
//! A node binds its port some time after it was chosen, and again after each restart. So that no other launcher chooses
//! it meanwhile, this process holds the UDP port of the same number until it exits.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    ops::Range,
};

use anyhow::{Context, Result};
use tokio::net::TcpSocket;

/// Below the ephemeral range, so that no client takes one while its node is down.
const PORTS: Range<u16> = 10_000..32_000;

/// An address that nobody listens on, and that no launcher on this machine hands out again while this process lives.
pub fn free_address() -> Result<SocketAddr> {
    let first = rand::random_range(PORTS);
    (first..PORTS.end)
        .chain(PORTS.start..first)
        .map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)))
        .find(|address| claim(*address).is_ok())
        .context("no loopback port is free")
}

/// This address if it is as free as one from [`free_address`], or else such a one.
pub fn address_or_free(preferred: SocketAddr) -> Result<SocketAddr> {
    claim(preferred).map(|()| preferred).or_else(|_| free_address())
}

fn claim(address: SocketAddr) -> io::Result<()> {
    let claim = UdpSocket::bind(address)?;
    // The probe never listens: a child that another thread forks right now would keep the port until its exec.
    let probe = TcpSocket::new_v4()?;
    probe.set_reuseaddr(true)?;
    probe.bind(address)?;
    std::mem::forget(claim);
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_port_is_claimed_before_its_node_listens() {
        let address = free_address().unwrap();
        assert!(claim(address).is_err());
        TcpListener::bind(address).unwrap();
    }

    #[test]
    fn a_port_that_somebody_listens_on_is_not_free() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        assert!(claim(listener.local_addr().unwrap()).is_err());
    }
}
