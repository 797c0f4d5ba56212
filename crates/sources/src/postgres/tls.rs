//! TLS to PostgreSQL, by libpq's `sslmode`: `disable`, `prefer` (the default), `require`, `verify-ca` or `verify-full`.
//!
//! This is OpenSSL, since rustls refuses the certificates that the recipe in PostgreSQL's manual makes.

use std::error::Error;
use std::pin::Pin;

use freshet_plan::PostgresDatabase;
use openssl::ssl::SslVerifyMode;
use openssl::x509::verify::X509VerifyFlags;
use openssl::x509::{X509, X509VerifyResult};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_openssl::SslStream;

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
    let authorities = match database.settings.get("sslrootcert") {
        Some(file) => {
            let pem = tokio::fs::read(file).await.map_err(|error| format!("can't read {file}: {error}"))?;
            Some(X509::stack_from_pem(&pem)?)
        }
        None => None,
    };
    // As in libpq, any certificate will do without an authority. Unlike there, only `verify-ca` skips the name, since a
    // cloud's authority signs the certificates of all its customers.
    let verifies = mode == "verify-full" || authorities.is_some();
    let checks_name = verifies && mode != "verify-ca";
    // Reading the machine's authorities takes tens of milliseconds.
    let mut builder = tokio::task::spawn_blocking(|| freshet_kafka::trusting(authorities)).await??;
    builder.set_verify(if verifies { SslVerifyMode::PEER } else { SslVerifyMode::NONE });
    builder.verify_param_mut().set_flags(X509VerifyFlags::PARTIAL_CHAIN)?;
    let ssl =
        builder.build().configure()?.verify_hostname(checks_name).into_ssl(database.host.trim_end_matches('.'))?;
    let mut stream = SslStream::new(ssl, socket)?;
    match (Pin::new(&mut stream).connect().await, stream.ssl().verify_result()) {
        (Ok(()), _) => Ok(Box::new(stream)),
        (Err(_), why) if verifies && why != X509VerifyResult::OK => {
            Err(format!("its certificate is not trusted: {why}").into())
        }
        (Err(error), _) => Err(error.into()),
    }
}
