//! Gives librdkafka's clients their tokens for OAUTHBEARER.
//!
//! The library's own way to fetch them needs libcurl, and its wrapper's callback can't pass extensions on.

use std::collections::BTreeMap;
use std::ffi::{CStr, CString};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use freshet_plan::KafkaSource;
use rdkafka::ClientContext;
use rdkafka::bindings::rd_kafka_oauthbearer_set_token;
use rdkafka::client::Client;
use rdkafka::types::RDKafkaRespErr;

#[derive(Clone)]
pub struct Token {
    value: CString,
    principal: CString,
    /// Names and values by turns.
    extensions: Vec<CString>,
    renew_at: SystemTime,
    expires_at: SystemTime,
}

impl Token {
    /// `None` unless these settings of a client, with their secrets, name a token endpoint.
    pub async fn fetch(mut settings: BTreeMap<String, String>) -> Result<Option<Token>> {
        let Some(url) = settings.remove(KafkaSource::TOKEN_URL) else { return Ok(None) };
        let now = SystemTime::now();
        let due = freshet_sources::exchange_password(&mut settings, &url).await.map_err(anyhow::Error::msg)?;
        let extensions = settings.get("sasl.oauthbearer.extensions").into_iter().flat_map(|all| all.split(','));
        let extensions = extensions.filter_map(|it| it.trim().split_once('=')).flat_map(<[&str; 2]>::from);
        Ok(Some(Token {
            value: CString::new(&*settings["sasl.password"]).map_err(|_| anyhow::anyhow!("the token has a NUL"))?,
            principal: CString::new(&*settings["sasl.username"])?,
            extensions: extensions.map(CString::new).collect::<Result<_, _>>()?,
            renew_at: now + due,
            // The next one is due after three quarters of its life.
            expires_at: now + due * 4 / 3,
        }))
    }

    pub fn is_due(&self) -> bool {
        SystemTime::now() >= self.renew_at
    }

    pub fn give_to(&self, client: &Client<impl ClientContext>) -> Result<()> {
        let expiry_ms = self.expires_at.duration_since(UNIX_EPOCH)?.as_millis() as i64;
        let (mut extensions, mut why) = (Vec::from_iter(self.extensions.iter().map(|it| it.as_ptr())), [0_u8; 512]);
        // SAFETY: the client, the strings and both arrays outlive the call, which copies what it keeps. The lengths are theirs.
        let outcome = unsafe {
            rd_kafka_oauthbearer_set_token(
                client.native_ptr(),
                self.value.as_ptr(),
                expiry_ms,
                self.principal.as_ptr(),
                extensions.as_mut_ptr(),
                extensions.len(),
                why.as_mut_ptr().cast(),
                why.len(),
            )
        };
        let why = CStr::from_bytes_until_nul(&why)?.to_string_lossy();
        ensure!(outcome == RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR, "the token can't be used: {why}");
        Ok(())
    }
}
