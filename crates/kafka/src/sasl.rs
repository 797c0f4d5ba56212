//! Logs in to a broker, by PLAIN (RFC 4616), by SCRAM (RFC 5802) or by OAUTHBEARER (RFC 7628).

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use openssl::hash::{MessageDigest, hash};
use openssl::pkey::PKey;
use openssl::sign::Signer;

use crate::connection::{Connection, SHORT_ANSWER_BYTES_MAX};
use crate::messages::{SASL_AUTHENTICATE, SASL_HANDSHAKE, explain};
use crate::wire::Writer;
use crate::{Error, Result};

/// The most times that a broker may have the password hashed, which takes some tens of milliseconds. Kafka allows 16,384.
const ITERATIONS_MAX: usize = 65_536;

const AUTHENTICATION_FAILED: i16 = 58;

pub(crate) struct Login {
    mechanism: String,
    user: String,
    /// For OAUTHBEARER, it is the token.
    password: String,
    /// What OAUTHBEARER sends beside that, as in `a=1,b=2`.
    extensions: String,
}

impl Login {
    pub fn new(settings: &BTreeMap<String, String>) -> Option<Login> {
        let get = |setting| settings.get(setting).cloned();
        Some(Login {
            mechanism: get("sasl.mechanism")?,
            user: get("sasl.username")?,
            password: get("sasl.password")?,
            extensions: get("sasl.oauthbearer.extensions").unwrap_or_default(),
        })
    }

    pub async fn authenticate(&self, connection: &mut Connection) -> Result<()> {
        let mechanism = |body: &mut Writer| _ = body.string(&self.mechanism);
        connection.call(&SASL_HANDSHAKE, 1, mechanism, SHORT_ANSWER_BYTES_MAX).await?.success()?;
        if self.mechanism == "PLAIN" {
            return exchange(connection, &format!("\0{}\0{}", self.user, self.password)).await.map(drop);
        }
        if self.mechanism == "OAUTHBEARER" {
            let extensions =
                Vec::from_iter(self.extensions.split_terminator(',').map(|pair| format!("{}\x01", pair.trim())));
            let answer =
                exchange(connection, &format!("n,,\x01auth=Bearer {}\x01{}\x01", self.password, extensions.concat()))
                    .await?;
            // A broker refuses a token with a challenge that says why.
            return if answer.is_empty() {
                Ok(())
            } else {
                Err(Error::Other(format!("{}: {answer}", explain(AUTHENTICATION_FAILED))))
            };
        }
        let mut random = [0; 24];
        openssl::rand::rand_bytes(&mut random)?;
        let nonce = BASE64.encode(random);
        let challenge = exchange(connection, &format!("n,,{}", self.greeting(&nonce))).await?;
        let (proof, signature) = self.prove(&nonce, &challenge)?;
        if exchange(connection, &proof).await?.split(',').next() == Some(&signature) {
            Ok(())
        } else {
            Err(Error::Other("authentication has failed: the broker does not know the password".to_owned()))
        }
    }

    fn greeting(&self, nonce: &str) -> String {
        format!("n={},r={nonce}", self.user.replace('=', "=3D").replace(',', "=2C"))
    }

    /// Returns the answer to SCRAM's challenge, and what the broker must then say to show that it knows the password.
    fn prove(&self, nonce: &str, challenge: &str) -> Result<(String, String)> {
        let attribute = |name| challenge.split(',').find_map(|attribute| attribute.strip_prefix(name));
        let nonces = attribute("r=").filter(|nonces| nonces.starts_with(nonce)).ok_or(Error::Damaged)?;
        let salt = attribute("s=").and_then(|salt| BASE64.decode(salt).ok()).ok_or(Error::Damaged)?;
        let iterations = attribute("i=").and_then(|count| count.parse().ok());
        let iterations = iterations.filter(|count| (1..=ITERATIONS_MAX).contains(count)).ok_or(Error::Damaged)?;

        let digest = if self.mechanism == "SCRAM-SHA-256" { MessageDigest::sha256() } else { MessageDigest::sha512() };
        let hmac = |key: &[u8], text: &str| {
            let key = PKey::hmac(key)?;
            Signer::new(digest, &key)?.sign_oneshot_to_vec(text.as_bytes())
        };
        let mut salted = vec![0; digest.size()];
        openssl::pkcs5::pbkdf2_hmac(self.password.as_bytes(), &salt, iterations, digest, &mut salted)?;
        let answer = format!("c=biws,r={nonces}");
        let transcript = format!("{},{challenge},{answer}", self.greeting(nonce));
        let key = hmac(&salted, "Client Key")?;
        let mask = hmac(&hash(digest, &key)?, &transcript)?;
        let proof: Vec<u8> = key.iter().zip(mask).map(|(key, mask)| key ^ mask).collect();
        let signature = hmac(&hmac(&salted, "Server Key")?, &transcript)?;
        Ok((format!("{answer},p={}", BASE64.encode(proof)), format!("v={}", BASE64.encode(signature))))
    }
}

async fn exchange(connection: &mut Connection, message: &str) -> Result<String> {
    let write = |body: &mut Writer| _ = body.count(message.len()).put(message);
    let mut answer = connection.call(&SASL_AUTHENTICATE, 0, write, SHORT_ANSWER_BYTES_MAX).await?;
    match (answer.short()?, answer.string()?) {
        (0, _) => Ok(String::from_utf8_lossy(&answer.blob()?).into_owned()),
        (code, why) => Err(Error::Other(format!("{}: {why}", explain(code)))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scram_agrees_with_the_example_of_rfc_7677() {
        let login = Login {
            extensions: String::new(),
            mechanism: "SCRAM-SHA-256".into(),
            user: "user".into(),
            password: "pencil".into(),
        };
        let nonces = "r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
        let prove =
            |count| login.prove("rOprNGfwEbeRWgbNEkqO", &format!("{nonces},s=W22ZaJ0SNY7soEsUEjb6gQ==,i={count}"));
        let (proof, signature) = prove(4096).unwrap();
        assert_eq!(proof, format!("c=biws,{nonces},p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ="));
        assert_eq!(signature, "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
        assert!(prove(i32::MAX).is_err());
    }
}
