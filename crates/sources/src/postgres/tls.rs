//! TLS to PostgreSQL, by libpq's `sslmode`: `disable`, `prefer` (the default), `require` or `verify-full`.

use std::error::Error;
use std::sync::Arc;

use freshet_plan::PostgresDatabase;
use rustls_platform_verifier::BuilderVerifierExt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::{self, ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};

/// A socket, with or without TLS.
pub trait Socket: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Sync + Unpin> Socket for S {}

pub(super) type Failure = Box<dyn Error + Send + Sync>;

/// Asks the server for TLS, unless the mode forbids it.
pub(super) async fn secure(mut socket: TcpStream, database: &PostgresDatabase) -> Result<Box<dyn Socket>, Failure> {
    let mode = database.settings.get("sslmode").map_or("prefer", String::as_str);
    if mode == "disable" {
        return Ok(Box::new(socket));
    }
    let mut request = bytes::BytesMut::new();
    postgres_protocol::message::frontend::ssl_request(&mut request);
    socket.write_all(&request).await?;
    if socket.read_u8().await? != b'S' {
        return if mode == "prefer" { Ok(Box::new(socket)) } else { Err("the server does not offer TLS".into()) };
    }
    let builder =
        ClientConfig::builder_with_provider(Arc::new(default_provider())).with_safe_default_protocol_versions()?;
    let builder = match (database.settings.get("sslrootcert"), mode) {
        (Some(file), _) => {
            let mut roots = RootCertStore::empty();
            let pem = tokio::fs::read(file).await.map_err(|error| format!("can't read {file}: {error}"))?;
            roots.add_parsable_certificates(CertificateDer::pem_slice_iter(&pem).flatten());
            builder.with_root_certificates(roots)
        }
        (None, "verify-full") => builder.with_platform_verifier()?,
        (None, _) => {
            let verifier = AnyCertificate(builder.crypto_provider().signature_verification_algorithms);
            builder.dangerous().with_custom_certificate_verifier(Arc::new(verifier))
        }
    };
    let connector = TlsConnector::from(Arc::new(builder.with_no_client_auth()));
    Ok(Box::new(connector.connect(ServerName::try_from(database.host.clone())?, socket).await?))
}

/// As in libpq, `prefer` and `require` encrypt, but accept any certificate.
#[derive(Debug)]
struct AnyCertificate(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for AnyCertificate {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.0)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}
