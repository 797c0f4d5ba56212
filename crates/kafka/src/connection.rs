//! A connection to one broker, on which one request is under way at a time.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::time::Duration;

use openssl::error::ErrorStack;
use openssl::pkey::PKey;
use openssl::ssl::{SslConnector, SslConnectorBuilder, SslMethod};
use openssl::x509::store::X509StoreBuilder;
use openssl::x509::{X509, X509VerifyResult};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_openssl::SslStream;

use crate::messages::{API_VERSIONS, Api, UNSUPPORTED_VERSION};
use crate::sasl::Login;
use crate::wire::{Parser, Writer};
use crate::{Error, Result};

/// The largest answer that does not grow with the topic.
pub(crate) const SHORT_ANSWER_BYTES_MAX: usize = 64 << 10;
const DEFAULT_PORT: u16 = 9092;
const CLIENT_NAME: &str = "freshet";

/// A host and a port.
pub(crate) type Address = (String, u16);

/// Reads a list such as `a:9092, SSL://b, [::1]:9093`.
pub(crate) fn addresses(list: &str) -> Vec<Address> {
    let address = |text: &str| {
        let text = text.rsplit("://").next().unwrap_or(text).trim_end_matches('/');
        let split = text.rsplit_once(':').filter(|(host, _)| !host.contains(':') || host.ends_with(']'));
        let split = split.and_then(|(host, port)| Some((host, port.parse().ok()?)));
        let (host, port) = split.unwrap_or((text, DEFAULT_PORT));
        (if host.is_empty() { "localhost" } else { host.trim_matches(['[', ']']) }.to_owned(), port)
    };
    list.split([',', ' ']).filter(|text| !text.is_empty()).map(address).collect()
}

/// Fails if the work takes longer than this.
pub(crate) async fn within<T>(wait: Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
    let silent = |_| Error::Other(format!("there was no answer in {} s", wait.as_secs()));
    tokio::time::timeout(wait, work).await.map_err(silent)?
}

/// How connections are encrypted and authenticated.
pub(crate) struct Security {
    /// This is OpenSSL, since rustls refuses certificates that are common among brokers, such as one that is its own
    /// authority.
    tls: Option<SslConnector>,
    login: Option<Login>,
}

impl Security {
    pub fn new(settings: &BTreeMap<String, String>) -> Result<Security> {
        let uses_tls = settings.get("security.protocol").is_some_and(|protocol| protocol.ends_with("SSL"));
        Ok(Security { tls: uses_tls.then(|| tls(settings)).transpose()?, login: Login::new(settings) })
    }
}

/// Begins a TLS client that trusts only these authorities, or else those of the machine.
pub fn trusting(authorities: Option<Vec<X509>>) -> Result<SslConnectorBuilder, ErrorStack> {
    let mut builder = SslConnector::builder(SslMethod::tls_client())?;
    if let Some(authorities) = authorities {
        let mut store = X509StoreBuilder::new()?;
        authorities.into_iter().try_for_each(|authority| store.add_cert(authority))?;
        builder.set_cert_store(store.build());
    } else {
        // OpenSSL is built in, so it does not know where this machine keeps its certificates.
        let found = openssl_probe::probe();
        found.cert_file.iter().try_for_each(|file| builder.load_verify_locations(Some(file), None))?;
        found.cert_dir.iter().try_for_each(|folder| builder.load_verify_locations(None, Some(folder)))?;
    }
    Ok(builder)
}

fn tls(settings: &BTreeMap<String, String>) -> Result<SslConnector> {
    let invalid = |setting: &str| Error::Other(format!("the setting {setting} is not valid"));
    let certificates = |setting: &str| {
        let read = |pem: &String| X509::stack_from_pem(pem.as_bytes()).ok().filter(|stack| !stack.is_empty());
        settings.get(setting).map(|pem| read(pem).ok_or_else(|| invalid(setting))).transpose()
    };
    let mut builder = trusting(certificates("ssl.ca.pem")?)?;
    if let Some(chain) = certificates("ssl.certificate.pem")? {
        builder.set_certificate(&chain[0])?;
        chain.into_iter().skip(1).try_for_each(|issuer| builder.add_extra_chain_cert(issuer))?;
    }
    if let Some(pem) = settings.get("ssl.key.pem") {
        // Without a callback, OpenSSL would ask the terminal for the passphrase of an encrypted key.
        let key = PKey::private_key_from_pem_callback(pem.as_bytes(), |_| Ok::<_, ErrorStack>(0));
        key.and_then(|key| builder.set_private_key(&key)).map_err(|_| invalid("ssl.key.pem"))?;
    }
    Ok(builder.build())
}

trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Socket for S {}

async fn encrypt<S: Socket>(socket: S, tls: &SslConnector, host: &str) -> Result<SslStream<S>> {
    // A full name may end with a dot, which a certificate leaves out.
    let mut stream = SslStream::new(tls.configure()?.into_ssl(host.trim_end_matches('.'))?, socket)?;
    match Pin::new(&mut stream).connect().await {
        Ok(()) => Ok(stream),
        Err(error) => Err(Error::Other(match stream.ssl().verify_result() {
            X509VerifyResult::OK => format!("TLS has failed: {error}"),
            why => format!("its certificate is not trusted: {why}"),
        })),
    }
}

/// It must be dropped after an error, and if a call is cancelled. No call has a time limit of its own.
pub(crate) struct Connection {
    socket: Box<dyn Socket>,
    /// The oldest and the newest version of each request that the broker speaks.
    versions: BTreeMap<i16, (i16, i16)>,
    /// The number of the last request, which its answer must repeat.
    correlation: i32,
}

impl Connection {
    pub async fn open((host, port): &Address, security: &Security) -> Result<Connection> {
        let socket = TcpStream::connect((host.as_str(), *port)).await?;
        socket.set_nodelay(true)?;
        let socket: Box<dyn Socket> = match &security.tls {
            None => Box::new(socket),
            Some(tls) => Box::new(encrypt(socket, tls, host).await?),
        };
        let mut connection = Connection { socket, versions: BTreeMap::new(), correlation: 0 };
        match connection.learn_versions(*API_VERSIONS.versions.end()).await {
            Err(Error::Refused(UNSUPPORTED_VERSION)) => connection.learn_versions(0).await?,
            outcome => outcome?,
        }
        if let Some(login) = &security.login {
            login.authenticate(&mut connection).await?;
        }
        Ok(connection)
    }

    async fn learn_versions(&mut self, version: i16) -> Result<()> {
        let software = |body: &mut Writer| {
            if body.is_flexible {
                body.string(CLIENT_NAME).string(env!("CARGO_PKG_VERSION")).end_structure();
            }
        };
        let mut answer = self.call(&API_VERSIONS, version, software, SHORT_ANSWER_BYTES_MAX).await?;
        answer.success()?;
        for _ in 0..answer.count()? {
            self.versions.insert(answer.short()?, (answer.short()?, answer.short()?));
            answer.end_structure()?;
        }
        Ok(())
    }

    /// The newest version of a request that both sides speak.
    pub fn version(&self, api: &Api) -> Result<i16> {
        let (oldest, newest) = self.versions.get(&api.key).copied().unwrap_or((0, -1));
        let version = api.versions.clone().rfind(|version| (oldest..=newest).contains(version));
        version.ok_or_else(|| Error::Other(format!("it speaks no version of request {} that Freshet does", api.key)))
    }

    pub async fn call(
        &mut self,
        api: &Api,
        version: i16,
        write: impl FnOnce(&mut Writer),
        bytes_max: usize,
    ) -> Result<Parser> {
        let bytes = self.send(api, version, write, bytes_max).await?;
        self.receive(api, version, bytes).await
    }

    /// Sends a request, and waits for the size of its answer.
    pub async fn send(
        &mut self,
        api: &Api,
        version: i16,
        write: impl FnOnce(&mut Writer),
        bytes_max: usize,
    ) -> Result<usize> {
        self.correlation = self.correlation.wrapping_add(1);
        let mut request = Writer::default();
        request.int(0).put(api.key.to_be_bytes()).put(version.to_be_bytes()).int(self.correlation).string(CLIENT_NAME);
        request.is_flexible = version >= api.first_flexible;
        write(request.end_structure());
        let size = request.bytes.len() as u32 - 4;
        request.bytes[..4].copy_from_slice(&size.to_be_bytes());
        self.socket.write_all(&request.bytes).await?;
        self.socket.flush().await?;
        let closed =
            |error| format!("the connection has ended ({error}); check the security protocol and the password");
        let bytes = self.socket.read_u32().await.map_err(|error| Error::Other(closed(error)))? as usize;
        match bytes {
            _ if bytes <= bytes_max => Ok(bytes),
            _ if self.versions.is_empty() => Err(Error::Other("it is no Kafka broker, or it expects TLS".to_owned())),
            _ => Err(Error::TooLarge("the broker's answer")),
        }
    }

    /// Reads the answer whose size [`Self::send`] has returned.
    pub async fn receive(&mut self, api: &Api, version: i16, bytes: usize) -> Result<Parser> {
        let mut frame = vec![0; bytes];
        self.socket.read_exact(&mut frame).await?;
        let mut answer = Parser { bytes: frame.into(), is_flexible: version >= api.first_flexible };
        if answer.int()? != self.correlation {
            return Err(Error::Damaged);
        }
        // This one answer has the same header in all versions, so that any client can read it.
        if api.key != API_VERSIONS.key {
            answer.end_structure()?;
        }
        Ok(answer)
    }
}

#[cfg(test)]
mod tests {
    use openssl::ssl::{Ssl, SslAcceptor};

    use super::*;

    #[tokio::test]
    async fn a_name_that_ends_with_a_dot_matches_its_certificate() {
        let made = rcgen::generate_simple_self_signed(["kafka.example".to_owned()]).unwrap();
        let mut broker = SslAcceptor::mozilla_intermediate_v5(SslMethod::tls_server()).unwrap();
        broker.set_certificate(&X509::from_der(made.cert.der()).unwrap()).unwrap();
        broker.set_private_key(&PKey::private_key_from_der(&made.signing_key.serialize_der()).unwrap()).unwrap();
        let (broker, tls) = (broker.build(), tls(&[("ssl.ca.pem".to_owned(), made.cert.pem())].into()).unwrap());
        for (host, is_trusted) in [("kafka.example", true), ("kafka.example.", true), ("other.example.", false)] {
            let (near, far) = tokio::io::duplex(SHORT_ANSWER_BYTES_MAX);
            let mut far = SslStream::new(Ssl::new(broker.context()).unwrap(), far).unwrap();
            let (stream, _) = tokio::join!(encrypt(near, &tls, host), Pin::new(&mut far).accept());
            assert_eq!(stream.is_ok(), is_trusted, "{host}");
        }
    }

    #[test]
    fn brokers_are_listed_in_several_ways() {
        let expected = [("a", 1), ("b", 9092), ("::1", 2), ("::1", 9092), ("localhost", 3)];
        assert_eq!(addresses("a:1, SSL://b,[::1]:2 ::1,:3"), expected.map(|(host, port)| (host.to_owned(), port)));
    }
}
