//! From a connection's first byte until it is ready for a query. The password is a token; the user and the database are
//! ignored.

use freshet_gateway::{Error, Grant, Kind};
use freshet_limits::Budget;
use freshet_sql::Settings;
use pgwire::messages::startup::{
    Authentication, BackendKeyData, NegotiateProtocolVersion, ParameterStatus, SecretKey, Startup,
};
use pgwire::messages::{PgWireFrontendMessage as Request, ProtocolVersion, SslNegotiationMetaMessage as Negotiation};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;

use super::wire::{Fault, Result, Wire, violation};
use super::{Front, refusal};

/// The first byte of a TLS connection. No message of PostgreSQL's is so long that it could begin with it.
const TLS_HANDSHAKE: u8 = 0x16;

pub fn acceptor(config: &ServerConfig) -> TlsAcceptor {
    let mut config = config.clone();
    config.alpn_protocols = vec![b"postgresql".into()];
    std::sync::Arc::new(config).into()
}

pub struct Greeted {
    pub wire: Wire,
    pub grant: Grant,
    pub settings: Settings,
}

/// Runs the startup handshake, and gives the connection with its seat. `None` if the client was refused, or came only to cancel a statement.
pub async fn greet(front: &Front, socket: TcpStream, cancel_key: u64) -> Option<(Greeted, impl Sized + use<>)> {
    let mut first_byte = [0];
    let (mut wire, is_encrypted) = match &front.tls {
        // The client has `sslnegotiation=direct`.
        Some(tls) if socket.peek(&mut first_byte).await.is_ok() && first_byte == [TLS_HANDSHAKE] => {
            let socket = tls.accept(socket).await.ok()?;
            // One that names no protocol may have been led here on its way to the HTTP port.
            socket.get_ref().1.alpn_protocol()?;
            (Wire::new(socket), true)
        }
        _ => (Wire::new(socket), false),
    };
    wire.stage.awaiting_frontend_ssl = !is_encrypted;
    let greeting = async {
        // An unauthenticated client may send only small messages, and must not use the memory budget of authenticated
        // ones.
        let budget = Budget::new(0);
        let startup = startup(front, &mut wire, &budget, is_encrypted).await?;
        let grant = authenticate(front, &mut wire, &startup, &budget).await?;
        let first = grant.take_first_seat();
        let spare = first.as_ref().map(|_| &front.spare_seats);
        let reserved = grant.may_administer().ok().map(|()| &front.administrator_seats).or(spare);
        let seat = [&front.seats].into_iter().chain(reserved).find_map(|seats| seats.clone().try_acquire_owned().ok());
        let seat = seat.ok_or_else(|| {
            refusal("53300", "this gateway has too many PostgreSQL clients")
                .hint("Use another, or raise --max-connections.")
        })?;
        let settings = initial_settings(&startup)?;
        welcome(&mut wire, &settings, cancel_key).await?;
        Ok((grant, (seat, first), settings))
    };
    match greeting.await {
        Ok((grant, seat, settings)) => Some((Greeted { wire, grant, settings }, seat)),
        Err(Fault::Gone) => None,
        Err(Fault::Refused(error) | Fault::Fatal(error)) => {
            wire.send_error("FATAL", &error).await.ok();
            wire.flush().await.ok().and(None)
        }
    }
}

/// Asks for the password, unless the gateway needs no token. A client without a password would hang up if it were
/// asked.
async fn authenticate(front: &Front, wire: &mut Wire, startup: &Startup, budget: &Budget) -> Result<Grant> {
    let extensions: Vec<String> = startup.parameters.keys().filter(|name| name.starts_with("_pq_.")).cloned().collect();
    if startup.protocol_number_minor > 0 || !extensions.is_empty() {
        wire.send(NegotiateProtocolVersion::new(ProtocolVersion::PROTOCOL3_0.into(), extensions)).await?;
    }
    if let Ok(grant) = front.gateway.authenticate(None).await {
        return Ok(grant);
    }
    wire.send(Authentication::CleartextPassword).await?;
    let Request::PasswordMessageFamily(password) = wire.receive(budget).await? else {
        return Err(violation("a password must come next"));
    };
    let password = password.into_password().map_err(violation)?.password;
    Ok(front.gateway.authenticate(Some(&password)).await.map_err(|error| match error.kind {
        Kind::Unauthorized => Error { sqlstate: "28P01", ..error.hint("The password is a token.") },
        _ => error,
    })?)
}

/// Settings come as parameters, and in the parameter `options` as `-c name=value` or `--name=value`.
fn initial_settings(startup: &Startup) -> freshet_gateway::Result<Settings> {
    const ESCAPED_SPACE: &str = "\0";
    let mut settings = Settings::default();
    let options = startup.parameters.get("options").map(|options| options.replace("\\ ", ESCAPED_SPACE));
    for option in options.iter().flat_map(|options| options.split_whitespace()).filter(|word| *word != "-c") {
        let assignment = option.strip_prefix("--").or(option.strip_prefix("-c")).unwrap_or(option).split_once('=');
        let (name, value) = assignment.ok_or_else(|| refusal("42601", format!("the option {option} sets nothing")))?;
        settings.start_with(&name.replace('-', "_"), &value.replace(ESCAPED_SPACE, " "))?;
    }
    let is_setting = |name: &str| !["user", "database", "options"].contains(&name) && !name.starts_with("_pq_.");
    for (name, value) in startup.parameters.iter().filter(|(name, _)| is_setting(name)) {
        settings.start_with(name, value)?;
    }
    Ok(settings)
}

async fn welcome(wire: &mut Wire, settings: &Settings, cancel_key: u64) -> Result<()> {
    wire.send(Authentication::Ok).await?;
    for (name, value) in settings.reported() {
        wire.send(ParameterStatus::new(name.into(), value.into())).await?;
    }
    wire.send(BackendKeyData::new((cancel_key >> 32) as i32, SecretKey::I32(cancel_key as i32))).await
}

async fn startup(front: &Front, wire: &mut Wire, budget: &Budget, mut is_encrypted: bool) -> Result<Startup> {
    loop {
        match wire.receive(budget).await? {
            Request::SslNegotiation(Negotiation::PostgresGss(_)) => wire.encrypt(None).await?,
            Request::SslNegotiation(Negotiation::PostgresSsl(_)) => {
                wire.encrypt(front.tls.as_ref()).await?;
                is_encrypted = front.tls.is_some();
            }
            Request::SslNegotiation(Negotiation::None) => wire.stage.awaiting_frontend_ssl = false,
            Request::Startup(_) if front.tls.is_some() && !is_encrypted => {
                return Err(refusal("28000", "this gateway needs TLS")
                    .hint("Connect with sslmode=verify-full.")
                    .into());
            }
            Request::Startup(startup) => {
                wire.stage.awaiting_frontend_startup = false;
                return Ok(startup);
            }
            Request::CancelRequest(request) => {
                let key = request.secret_key.as_i32().map(|low| (request.pid as u64) << 32 | u64::from(low as u32));
                let cancel = key.and_then(|key| front.cancels().get(&key)?.upgrade());
                if let Some(cancel) = cancel {
                    cancel.notify_waiters();
                }
                return wire.close().await.and(Err(Fault::Gone));
            }
            _ => return Err(violation("a startup message must come first")),
        }
    }
}
