//! A connection to PostgreSQL that takes both SQL and the commands of replication.
//!
//! The usual client, `tokio-postgres`, has no replication, so this drives that client's own message library.

use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use freshet_plan::PostgresDatabase;
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::frontend;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::stream::SENDER_TIMEOUT;
use super::tls::{Failure, Socket, secure};
use crate::Context;

const CONNECT_WAIT_MAX: Duration = Duration::from_secs(10);
/// The TCP keepalive interval, so that a server which has vanished is noticed within a minute, even during a long
/// query.
const KEEPALIVE: Duration = Duration::from_secs(5);
const READ_BYTES: usize = 256 * 1024;
/// The largest message, which is PostgreSQL's own limit.
const MESSAGE_BYTES_MAX: usize = 1 << 30;

/// These settings make values come as text in the forms that Freshet reads, whatever the user's defaults are. They also
/// make a copy fail if row-level security would filter it, since the stream is never filtered.
///
/// A database in `SQL_ASCII` holds any bytes. If the server checked them for UTF-8, one bad value would end the stream at
/// the same place for ever, so they are checked here.
const SESSION_SETTINGS: &str = "SET DateStyle = 'ISO'; SET IntervalStyle = 'postgres'; SET TimeZone = 'UTC'; \
    SET extra_float_digits = 3; SET bytea_output = 'hex'; SET standard_conforming_strings = on; \
    SET row_security = off; SET jit = off; SET search_path = pg_catalog; SET quote_all_identifiers = off; \
    SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('statement_timeout', 'transaction_timeout', \
        'lock_timeout', 'idle_in_transaction_session_timeout', 'idle_session_timeout'); \
    SELECT set_config('client_encoding', 'SQL_ASCII', false) WHERE current_setting('server_encoding') = 'SQL_ASCII'";

pub(super) const LOCK_NOT_AVAILABLE: &str = "55P03";
pub(super) const CLOSED: &str = "it has closed the connection";

/// Opens a socket to the database, with TLS as its `sslmode` asks.
pub async fn connect(database: &PostgresDatabase) -> Result<Box<dyn Socket>, Failure> {
    let socket = TcpStream::connect((&*database.host, database.port)).await?;
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE))?;
    secure(socket, database).await
}

pub(super) struct Connection {
    socket: Box<dyn Socket>,
    input: BytesMut,
    output: BytesMut,
    /// The most that one message, or all rows of [`Connection::rows`], may take of the gateway's memory.
    room_bytes: usize,
    /// The server's major version.
    pub version: u32,
}

/// One row of a result, as the server sent it.
pub(super) struct Row(Bytes);

impl Row {
    /// The size of the row's message.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// The text of each value, or `None` for NULL. It ends early if the row is malformed, or a value is not UTF-8.
    pub fn values(&self) -> impl Iterator<Item = Option<&str>> {
        let mut rest = self.0.get(2..).unwrap_or_default();
        std::iter::from_fn(move || match usize::try_from(rest.try_get_i32().ok()?) {
            Ok(length) => Some(Some(str::from_utf8(rest.split_off(..length)?).ok()?)),
            Err(_) => Some(None),
        })
    }
}

impl Connection {
    pub async fn open(context: &Context, database: &PostgresDatabase) -> Result<Connection, String> {
        Connection::open_as(context, database, "database").await
    }

    /// One that takes no commands of replication, and so does not count towards `max_wal_senders`.
    pub async fn open_for_sql(context: &Context, database: &PostgresDatabase) -> Result<Connection, String> {
        Connection::open_as(context, database, "off").await
    }

    /// Whether the server can publish stored generated columns.
    pub fn sends_generated_columns(&self) -> bool {
        self.version >= 18
    }

    async fn open_as(context: &Context, database: &PostgresDatabase, replication: &str) -> Result<Connection, String> {
        let password = match &database.password_secret {
            Some(secret) => Some(context.secret(secret).await?),
            None => None,
        };
        let connect = async {
            let socket = connect(database).await?;
            let room_bytes = context.gateway.memory.source_message_bytes;
            let mut connection =
                Connection { socket, input: BytesMut::new(), output: BytesMut::new(), room_bytes, version: 0 };
            connection.log_in(database, replication, password.as_deref()).await?;
            connection
                .run(&format!("{SESSION_SETTINGS}; SET wal_sender_timeout = {}", SENDER_TIMEOUT.as_millis()))
                .await?;
            Ok::<_, Failure>(connection)
        };
        timeout(CONNECT_WAIT_MAX, connect).await.map_err(|_| "it does not answer")?.map_err(|why| why.to_string())
    }

    async fn log_in(
        &mut self,
        database: &PostgresDatabase,
        replication: &str,
        password: Option<&str>,
    ) -> Result<(), Failure> {
        let user = &*database.settings["user"];
        let own = [("replication", replication), ("application_name", "freshet"), ("client_encoding", "UTF8")];
        frontend::startup_message(
            [("user", user), ("database", &database.name)].into_iter().chain(own),
            &mut self.output,
        )?;
        let password =
            password.map(str::as_bytes).ok_or("it asks for a password; name one with postgres_password_secret");
        let mut scram = None;
        loop {
            self.flush().await?;
            let mut request = match self.receive().await? {
                (b'R', request) => request,
                (b'Z', _) if scram.is_none() => return Ok(()),
                (b'Z', _) => return Err("it did not prove that it knows the password".into()),
                (b'S', ref setting) if let Some(version) = setting.strip_prefix(b"server_version\0") => {
                    let major = version.split(|byte| !byte.is_ascii_digit()).next().unwrap_or_default();
                    self.version = String::from_utf8_lossy(major).parse().unwrap_or_default();
                    continue;
                }
                _ => continue,
            };
            match (request.try_get_i32()?, &mut scram) {
                (0, _) => {}
                (3, _) => frontend::password_message(password?, &mut self.output)?,
                (5, _) => {
                    let hash = md5_hash(user.as_bytes(), password?, request.try_get_u32()?.to_be_bytes());
                    frontend::password_message(hash.as_bytes(), &mut self.output)?;
                }
                (10, _) => {
                    let scram = scram.insert(ScramSha256::new(password?, ChannelBinding::unsupported()));
                    frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), &mut self.output)?;
                }
                (11, Some(scram)) => {
                    scram.update(&request)?;
                    frontend::sasl_response(scram.message(), &mut self.output)?;
                }
                (12, Some(exchange)) => {
                    exchange.finish(&request)?;
                    scram = None;
                }
                _ => return Err("it asks for a way of logging in that is not a password".into()),
            }
        }
    }

    async fn flush(&mut self) -> Result<(), String> {
        self.socket.write_all_buf(&mut self.output).await.map_err(|error| error.to_string())?;
        self.socket.flush().await.map_err(|error| error.to_string())
    }

    /// The next message's tag and body. An error message from the server becomes an `Err`, with its SQLSTATE. It is
    /// safe to cancel.
    pub async fn receive(&mut self) -> Result<(u8, Bytes), String> {
        loop {
            if let Some(&[tag, a, b, c, d]) = self.input.first_chunk() {
                let length = u32::from_be_bytes([a, b, c, d]) as usize;
                if !(4..=MESSAGE_BYTES_MAX).contains(&length) {
                    return Err("it does not speak PostgreSQL's protocol".to_owned());
                }
                self.check_room(length)?;
                if self.input.len() > length {
                    // A slice would keep the whole buffer alive, whatever else that holds.
                    let body = Bytes::copy_from_slice(&self.input[5..=length]);
                    self.input.advance(1 + length);
                    return if tag == b'E' { Err(describe_error(&body)) } else { Ok((tag, body)) };
                }
            }
            if self.input.capacity() - self.input.len() < READ_BYTES / 4 {
                self.input.reserve(READ_BYTES);
            }
            if self.socket.read_buf(&mut self.input).await.map_err(|error| error.to_string())? == 0 {
                return Err(CLOSED.to_owned());
            }
        }
    }

    fn check_room(&self, bytes: usize) -> Result<(), String> {
        if bytes <= self.room_bytes {
            return Ok(());
        }
        Err(format!("it sends over {} MiB at once, for which this gateway needs more --memory", self.room_bytes >> 20))
    }

    /// Sends one message of a replication stream.
    pub async fn send_copy_data(&mut self, data: &[u8]) -> Result<(), String> {
        frontend::CopyData::new(data).map_err(|error| error.to_string())?.write(&mut self.output);
        self.flush().await
    }

    /// Sends statements. [`Connection::next_row`] must then be called until it gives no row.
    pub async fn start(&mut self, sql: &str) -> Result<(), String> {
        frontend::query(sql, &mut self.output).map_err(|error| error.to_string())?;
        self.flush().await
    }

    /// `None` once the statements are done, or have started a replication stream.
    pub async fn next_row(&mut self) -> Result<Option<Row>, String> {
        loop {
            match self.receive().await {
                Ok((b'D', row)) => return Ok(Some(Row(row))),
                Ok((b'Z' | b'W', _)) => return Ok(None),
                Ok(_) => {}
                Err(error) => {
                    // After an error, the connection can be used again once the server has sent ReadyForQuery.
                    while self.receive().await.is_ok_and(|(tag, _)| tag != b'Z') {}
                    return Err(error);
                }
            }
        }
    }

    pub async fn run(&mut self, sql: &str) -> Result<(), String> {
        self.rows::<0>(sql).await.map(drop)
    }

    /// The first `N` columns of a query's rows. NULL is the empty string.
    pub async fn rows<const N: usize>(&mut self, sql: &str) -> Result<Vec<[String; N]>, String> {
        self.start(sql).await?;
        let (mut rows, mut bytes) = (Vec::new(), 0);
        while let Some(row) = self.next_row().await? {
            // The vector may be twice as large as its rows.
            bytes += row.bytes() + 2 * size_of::<[String; N]>();
            if let Err(error) = self.check_room(bytes) {
                // The rest of this answer must not pass for the next one.
                (self.socket, self.input) = (Box::new(tokio::io::empty()), BytesMut::new());
                return Err(error);
            }
            let mut values = row.values();
            rows.push(std::array::from_fn(|_| values.next().flatten().unwrap_or_default().to_owned()));
        }
        Ok(rows)
    }
}

/// An error's fields are each a letter and a text that ends in NUL.
fn describe_error(body: &[u8]) -> String {
    let field = |letter| {
        let found = body.split(|byte| *byte == 0).find_map(|field| field.strip_prefix(&[letter]));
        String::from_utf8_lossy(found.unwrap_or_default())
    };
    format!("{} [{}]", field(b'M'), field(b'C'))
}

/// The SQLSTATE of an error that the server sent.
pub(super) fn sqlstate(error: &str) -> Option<&str> {
    Some(error.strip_suffix(']')?.rsplit_once('[')?.1)
}

/// Quotes an identifier.
pub(super) fn name(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Quotes a string.
pub(super) fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// Reads a position such as `16/B374D848`.
pub(super) fn lsn(text: &str) -> Result<u64, String> {
    pg_walstream::parse_lsn(text).map_err(|error| error.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answering(answer: &[u8]) -> Connection {
        let socket = Box::new(tokio::io::join(std::io::Cursor::new(answer.to_vec()), tokio::io::sink()));
        Connection { socket, input: BytesMut::new(), output: BytesMut::new(), room_bytes: 1 << 20, version: 0 }
    }

    #[tokio::test]
    async fn a_message_does_not_hold_on_to_the_buffer() {
        let mut connection = answering(b"d\0\0\0\x05xN\0\0\0\x04");
        assert!(connection.receive().await.unwrap().1.is_unique());
    }

    #[tokio::test]
    async fn hostile_postgres_fills_memory() {
        let rows = |count| [&b"D\0\0\0\x0b\0\x01\0\0\0\x01x".repeat(count)[..], b"Z\0\0\0\x05I"].concat();
        assert_eq!(answering(&rows(1000)).rows::<1>("").await.unwrap().len(), 1000);
        for answer in [&rows(100_000)[..], b"N\x20\0\0\0"] {
            let mut connection = answering(answer);
            assert!(connection.rows::<1>("").await.unwrap_err().contains("--memory"));
            assert!(connection.rows::<1>("").await.is_err());
        }
    }
}
