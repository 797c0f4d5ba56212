//! Mutual TLS between nodes, which needs no configuration.
//!
//! The store holds a secret. Every node derives the same certificate authority from it, and issues a certificate to
//! itself. So anyone who can read the store can act as a node, and nobody else can join the cluster, eavesdrop on it or
//! impersonate a node.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use freshet_protocol::version::{FORMAT, Format, revision};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::rustls::pki_types::{PrivateKeyDer, PrivatePkcs8KeyDer, ServerName};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::{self, AlertDescription, ClientConfig, RootCertStore, ServerConfig, crypto, version};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

/// The prefix of the ALPN protocol names. The number of a wire format follows it, and then a slash and its revision.
const PROTOCOL: &str = "freshet-format/";
/// The host name in every node's certificate. Nodes identify themselves in their messages, and not by their
/// certificates.
const NODE: &str = "node.freshet.invalid";
/// The PKCS #8 header that turns a 32-byte seed into an Ed25519 private key (RFC 8410).
const ED25519_PREFIX: [u8; 16] = *b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// The shortest time between two log lines about refused handshakes. A refused node retries several times a second.
const REPORT_INTERVAL: Duration = Duration::from_secs(10);

/// rustls asks for only 4 KiB at a time, which without a buffer would each be a system call.
const SOCKET_READ_BYTES: usize = 32 * 1024;

/// A connection after its handshake.
pub type Stream = TlsStream<BufReader<TcpStream>>;

#[derive(Clone)]
pub struct Tls {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Tls {
    pub fn new(secret: &[u8; 32]) -> Tls {
        Tls::of_format(secret, FORMAT)
    }

    /// As the nodes of a released format have it.
    pub fn of_format(secret: &[u8; 32], format: Format) -> Tls {
        Tls::derive(secret, format, revision(format)).expect("any 32 bytes are an Ed25519 key")
    }

    /// The certificates are valid from 1975 to 4096, so a wrong clock does no harm.
    fn derive(secret: &[u8; 32], format: Format, revision: &str) -> Result<Tls, Box<dyn std::error::Error>> {
        let seed = PrivatePkcs8KeyDer::from([&ED25519_PREFIX[..], secret].concat());
        let authority_key = KeyPair::from_pkcs8_der_and_sign_algo(&seed, &rcgen::PKCS_ED25519)?;
        let mut authority = CertificateParams::default();
        authority.distinguished_name.push(DnType::CommonName, "Freshet cluster");
        authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let mut roots = RootCertStore::empty();
        roots.add(authority.self_signed(&authority_key)?.into())?;
        let roots = Arc::new(roots);

        let key = KeyPair::generate_for(&rcgen::PKCS_ED25519)?;
        let issued =
            CertificateParams::new([NODE.to_owned()])?.signed_by(&key, &Issuer::new(authority, authority_key))?;
        let (chain, key) = (vec![issued.der().clone()], PrivateKeyDer::Pkcs8(key.serialize_der().into()));

        let provider = Arc::new(crypto::aws_lc_rs::default_provider());
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain.clone(), key.clone_key())?;
        let mut client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&version::TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        // The handshake fails unless both nodes have the same format.
        server.alpn_protocols = vec![format!("{PROTOCOL}{format}/{revision}").into_bytes()];
        client.alpn_protocols = server.alpn_protocols.clone();
        // All nodes have one name, so a ticket would nearly always be offered to a node that did not issue it.
        server.send_tls13_tickets = 0;
        Ok(Tls { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }

    pub async fn connect(&self, stream: TcpStream) -> io::Result<Stream> {
        let stream = BufReader::with_capacity(SOCKET_READ_BYTES, stream);
        let name = ServerName::try_from(NODE).expect("it is a valid name");
        Ok(self.connector.connect(name, stream).await.inspect_err(report_mismatch)?.into())
    }

    pub async fn accept(&self, stream: TcpStream) -> io::Result<Stream> {
        let stream = BufReader::with_capacity(SOCKET_READ_BYTES, stream);
        Ok(self.acceptor.accept(stream).await.inspect_err(report_mismatch)?.into())
    }
}

/// Tells the operator of a handshake that failed because the other node is of another version or another cluster.
fn report_mismatch(error: &io::Error) {
    static REPORTED: Mutex<Option<Instant>> = Mutex::new(None);
    let Some(mismatch) = mismatch(error) else { return };
    let mut reported = REPORTED.lock().expect("logging does not panic");
    if reported.is_none_or(|reported| reported.elapsed() > REPORT_INTERVAL) {
        *reported = Some(Instant::now());
        tracing::error!(format = FORMAT, "refusing to talk to {mismatch}");
    }
}

fn mismatch(error: &io::Error) -> Option<&'static str> {
    match error.get_ref()?.downcast_ref()? {
        rustls::Error::NoApplicationProtocol
        | rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol) => {
            Some("a node whose version of Freshet has another format than this one")
        }
        rustls::Error::InvalidCertificate(_) => Some("a node of another cluster"),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn connect([dialer, acceptor]: [Tls; 2]) -> [io::Result<()>; 2] {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (dialed, accepted) =
            tokio::join!(async { dialer.connect(TcpStream::connect(listener.local_addr()?).await?).await }, async {
                acceptor.accept(listener.accept().await?.0).await
            });
        [dialed, accepted].map(|stream| stream.map(drop))
    }

    #[tokio::test]
    async fn nodes_of_different_formats_or_revisions_refuse_each_other_and_know_why() {
        assert!(connect([Tls::new(&[1; 32]), Tls::new(&[1; 32])]).await.iter().all(Result::is_ok));
        for (format, revision) in [(FORMAT - 1, revision(FORMAT)), (FORMAT, "other")] {
            for outcome in connect([Tls::new(&[1; 32]), Tls::derive(&[1; 32], format, revision).unwrap()]).await {
                assert!(mismatch(&outcome.unwrap_err()).unwrap().contains("version"));
            }
        }
    }
}
