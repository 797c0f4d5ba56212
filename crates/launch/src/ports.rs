//! Reserves loopback ports for nodes that have not started yet.
//!
//! A node binds its TCP port some time after the port was chosen, and again after each restart. To keep other launchers
//! from choosing the port meanwhile, this process binds the UDP port of the same number, and holds it until it exits.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    ops::Range,
};

use anyhow::{Context, Result};
use tokio::net::TcpSocket;

/// The ports to choose from. They are below the ephemeral range, so that no outgoing connection takes one while its
/// node is down.
const PORTS: Range<u16> = 10_000..32_000;

/// Reserves an address that nobody listens on. No launcher on this machine hands it out again while this process lives.
pub fn free_address() -> Result<SocketAddr> {
    let first = rand::random_range(PORTS);
    (first..PORTS.end)
        .chain(PORTS.start..first)
        .map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)))
        .find(|address| claim(*address).is_ok())
        .context("no loopback port is free")
}

/// Reserves the preferred address if it is free, and otherwise any free address.
pub fn address_or_free(preferred: SocketAddr) -> Result<SocketAddr> {
    claim(preferred).map(|()| preferred).or_else(|_| free_address())
}

fn claim(address: SocketAddr) -> io::Result<()> {
    let claim = UdpSocket::bind(address)?;
    check_free(address)?;
    std::mem::forget(claim);
    Ok(())
}

/// Fails if somebody listens on the address.
pub(crate) fn check_free(address: SocketAddr) -> io::Result<()> {
    // The probe only binds, and never listens. If it listened, a child that another thread forks at this moment would
    // inherit the socket, and block the port until it calls exec.
    let probe = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    probe.set_reuseaddr(true)?;
    probe.bind(address)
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
