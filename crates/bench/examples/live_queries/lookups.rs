//! Lookups by key and by index at a fixed rate, over bare sockets. A late one counts from when it was due.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep_until};

use crate::Latencies;
use crate::data::{Data, late_s};

/// A gateway with 20,000 open files takes about 290 of PostgreSQL's protocol.
const CONNECTIONS: u32 = 256;
const BY_KEY: &str = "SELECT id, desk, late_s, batch FROM late WHERE id = $1";
const BY_INDEX: &str = "SELECT id, desk, late_s, batch FROM late WHERE desk = $1 ORDER BY late_s DESC LIMIT 1";

type Socket = BufReader<TcpStream>;
type Row = [u64; 4];

/// Every other lookup is by key. Returns the latencies in tenths of a millisecond, of those that were made in time.
pub async fn run(
    data: Data,
    address: SocketAddr,
    is_postgres: bool,
    rate: u32,
    duration: Duration,
) -> Result<Latencies> {
    let (start, gap) = (Instant::now() + Duration::from_millis(200), Duration::from_secs(1) / rate);
    let connection = |number: u32| async move {
        let (mut socket, mut latencies) = (BufReader::new(TcpStream::connect(address).await?), Latencies::default());
        socket.get_ref().set_nodelay(true)?;
        if is_postgres {
            greet_postgres(&mut socket).await?;
        }
        for turn in 0.. {
            let due = start + gap * (turn * CONNECTIONS + number);
            if due.max(Instant::now()) > start + duration {
                break;
            }
            sleep_until(due).await;
            let by_key = turn % 2 == 0;
            let wanted = rand::random_range(0..if by_key { data.rows } else { data.desks });
            let rows = match is_postgres {
                true => ask_postgres(&mut socket, by_key, wanted).await?,
                false => ask_http(&mut socket, by_key, wanted).await?,
            };
            latencies.record(due.elapsed().as_micros() as u64 / 100);
            let [[id, desk, late, batch]] = rows[..] else { bail!("a lookup gave {rows:?}") };
            let is_right =
                wanted == if by_key { id } else { desk } && desk == data.desk(id) && late == late_s(id, batch);
            ensure!(is_right, "the lookup of {wanted} gave {rows:?}");
        }
        Ok(latencies)
    };
    let mut all = Latencies::default();
    for connection in (0..CONNECTIONS).map(|number| tokio::spawn(connection(number))).collect::<Vec<_>>() {
        all.add(&connection.await??);
    }
    Ok(all)
}

async fn ask_http(socket: &mut Socket, by_key: bool, wanted: u64) -> Result<Vec<Row>> {
    #[derive(serde::Deserialize)]
    struct Reply {
        rows: Vec<Row>,
    }
    let sql = if by_key { BY_KEY } else { BY_INDEX }.replace("$1", &wanted.to_string());
    socket.write_all(format!("POST /v1/sql HTTP/1.1\r\ncontent-length: {}\r\n\r\n{sql}", sql.len()).as_bytes()).await?;
    let (mut line, mut length) = (String::new(), 0);
    while line != "\r\n" {
        line.clear();
        ensure!(socket.read_line(&mut line).await? > 0, "the gateway hung up");
        if let Some(value) = line.strip_prefix("content-length:") {
            length = value.trim().parse()?;
        }
    }
    let mut body = vec![0; length];
    socket.read_exact(&mut body).await?;
    let Ok(Reply { rows }) = serde_json::from_slice(&body) else { bail!("{}", String::from_utf8_lossy(&body)) };
    Ok(rows)
}

fn message(tag: &[u8], body: &str) -> Vec<u8> {
    [tag, &(body.len() as u32 + 4).to_be_bytes(), body.as_bytes()].concat()
}

/// Starts a session, and prepares the statements `k` and `i`.
async fn greet_postgres(socket: &mut Socket) -> Result<()> {
    socket.write_all(&message(b"", "\0\x03\0\0user\0bench\0\0")).await?;
    read_until_ready(socket).await?;
    let parse = |name, sql| message(b"P", &format!("{name}\0{sql}\0\0\0"));
    socket.write_all(&[parse("k", BY_KEY), parse("i", BY_INDEX), message(b"S", "")].concat()).await?;
    read_until_ready(socket).await.map(drop)
}

async fn ask_postgres(socket: &mut Socket, by_key: bool, wanted: u64) -> Result<Vec<Row>> {
    let (name, value) = (if by_key { "k" } else { "i" }, wanted.to_string());
    let bind = format!("\0{name}\0\0\0\0\x01\0\0\0{}{value}\0\0", char::from(value.len() as u8));
    socket.write_all(&[message(b"B", &bind), message(b"E", "\0\0\0\0\0"), message(b"S", "")].concat()).await?;
    read_until_ready(socket).await
}

async fn read_until_ready(socket: &mut Socket) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    loop {
        let tag = socket.read_u8().await?;
        let mut body = vec![0; socket.read_u32().await? as usize - 4];
        socket.read_exact(&mut body).await?;
        match tag {
            b'Z' => return Ok(rows),
            b'E' => bail!("{}", String::from_utf8_lossy(&body)),
            b'D' => {
                let (mut row, mut rest) = (Row::default(), &body[2..]);
                for value in &mut row {
                    let text;
                    (text, rest) = rest[4..].split_at(rest[3].into());
                    *value = str::from_utf8(text)?.parse()?;
                }
                rows.push(row);
            }
            _ => {}
        }
    }
}
