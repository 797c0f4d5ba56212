//! Mutual TLS between nodes, with nothing to set up.
//!
//! The store holds a secret, from which every node derives the same certificate authority and issues a certificate to
//! itself. So whoever can read the store is a node, and nobody else can join, listen in or pose as one.

use std::io;
use std::sync::Arc;

use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};
use tokio::net::TcpStream;
use tokio_rustls::rustls::pki_types::{PrivateKeyDer, PrivatePkcs8KeyDer, ServerName};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig, crypto, version};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

/// Changes whenever a message's encoding does, so that nodes which would misread each other can't connect.
const PROTOCOL: &[u8] = b"freshet/2";
/// In every node's certificate. Nodes are told apart by what they say, not by their names.
const NODE: &str = "node.freshet.invalid";
/// What makes 32 bytes an Ed25519 private key in PKCS #8 (RFC 8410).
const ED25519_PREFIX: [u8; 16] = *b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

#[derive(Clone)]
pub struct Tls {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Tls {
    pub fn new(secret: &[u8; 32]) -> Tls {
        Tls::derive(secret).expect("any 32 bytes are an Ed25519 key")
    }

    /// The certificates are valid from 1975 to 4096, so a wrong clock does no harm.
    fn derive(secret: &[u8; 32]) -> Result<Tls, Box<dyn std::error::Error>> {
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
        (server.alpn_protocols, client.alpn_protocols) = (vec![PROTOCOL.to_vec()], vec![PROTOCOL.to_vec()]);
        // All nodes have one name, so a ticket would nearly always be offered to a node that did not issue it.
        server.send_tls13_tickets = 0;
        Ok(Tls { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }

    pub async fn connect(&self, stream: TcpStream) -> io::Result<TlsStream<TcpStream>> {
        let name = ServerName::try_from(NODE).expect("it is a valid name");
        Ok(self.connector.connect(name, stream).await?.into())
    }

    pub async fn accept(&self, stream: TcpStream) -> io::Result<TlsStream<TcpStream>> {
        Ok(self.acceptor.accept(stream).await?.into())
    }
}
