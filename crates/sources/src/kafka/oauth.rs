//! Gets the token for OAUTHBEARER, with OAuth's grant for a client's own credentials (RFC 6749, section 4.4).

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Deserialize;

const ANSWER_WAIT_MAX: Duration = Duration::from_secs(10);
const ANSWER_BYTES_MAX: usize = 1 << 20;
/// Assumed of a token that does not say how long it lasts.
const LIFETIME_SECONDS: u32 = 300;

#[derive(Deserialize)]
struct Answer {
    access_token: String,
    expires_in: Option<u32>,
}

/// Replaces the password among a client's settings with a token. Returns after how long the next one is due.
pub async fn exchange_password(settings: &mut BTreeMap<String, String>, url: &str) -> Result<Duration, String> {
    let answer = ask(settings, url).await.map_err(|why| format!("the token endpoint at {url} fails: {why}"))?;
    settings.insert("sasl.password".to_owned(), answer.access_token);
    Ok(Duration::from_secs(answer.expires_in.unwrap_or(LIFETIME_SECONDS).max(1).into()) * 3 / 4)
}

async fn ask(settings: &BTreeMap<String, String>, url: &str) -> Result<Answer, String> {
    let failed = |error: reqwest::Error| error.without_url().to_string();
    let scope = settings.get(freshet_plan::KafkaSource::TOKEN_SCOPE).map(|scope| ("scope", scope));
    let form = url::form_urlencoded::Serializer::new(String::new())
        .append_pair("grant_type", "client_credentials")
        .extend_pairs(scope)
        .finish();
    let client = reqwest::Client::builder().timeout(ANSWER_WAIT_MAX).redirect(reqwest::redirect::Policy::none());
    let request =
        client.build().map_err(failed)?.post(url).basic_auth(&settings["sasl.username"], settings.get("sasl.password"));
    let request = request.header(reqwest::header::CONTENT_TYPE, "application/x-www-form-urlencoded").body(form);
    let (mut response, mut body) =
        (request.send().await.and_then(reqwest::Response::error_for_status).map_err(failed)?, Vec::new());
    while let Some(chunk) = response.chunk().await.map_err(failed)?.filter(|_| body.len() < ANSWER_BYTES_MAX) {
        body.extend_from_slice(&chunk);
    }
    // The library's error might quote a token.
    serde_json::from_slice(&body).map_err(|_| "its answer is not a token".to_owned())
}
