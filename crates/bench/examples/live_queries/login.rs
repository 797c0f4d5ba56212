//! Stands in for an OpenID provider: every subscriber has a JWT of her own, which names her desk.

use std::path::{Path, PathBuf};

use anyhow::Result;
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use serde_json::json;

use crate::data::Page;

pub const ROLE: &str = "dispatcher";
const PRIVATE_KEY_FILE: &str = "private.der";
const VALID_S: u64 = 3600;

pub struct Login(EncodingKey);

impl Login {
    /// Makes a key in a directory, and returns the file with its JWKS.
    pub fn create(directory: &Path) -> Result<PathBuf> {
        let private = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?.serialize_der();
        std::fs::write(directory.join(PRIVATE_KEY_FILE), &private)?;
        let public = Jwk::from_encoding_key(&EncodingKey::from_ec_der(&private), Algorithm::ES256)?;
        let jwks = directory.join("jwks.json");
        std::fs::write(&jwks, json!({"keys": [public]}).to_string())?;
        Ok(jwks)
    }

    pub fn open(directory: &Path) -> Result<Login> {
        Ok(Login(EncodingKey::from_ec_der(&std::fs::read(directory.join(PRIVATE_KEY_FILE))?)))
    }

    pub fn jwt(&self, subscriber: u64, page: Page) -> Result<String> {
        let expires = crate::now_ms() / 1000 + VALID_S;
        let claims =
            json!({"aud": "freshet", "role": ROLE, "sub": subscriber.to_string(), "desk": page.desk, "exp": expires});
        Ok(jsonwebtoken::encode(&Header::new(Algorithm::ES256), &claims, &self.0)?)
    }
}
