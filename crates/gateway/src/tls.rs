//! TLS towards clients, with the operator's certificate.

use std::path::Path;
use std::sync::Arc;

use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ServerConfig, crypto};

use crate::StartError;

/// Reads a certificate chain and its key, both in PEM.
pub fn load_tls(certificate: &Path, key: &Path) -> Result<Arc<ServerConfig>, StartError> {
    let unusable = |path: &Path, why: &dyn ToString| StartError::Tls(path.into(), why.to_string());
    let chain = CertificateDer::pem_file_iter(certificate).and_then(Iterator::collect);
    let chain = chain.map_err(|why| unusable(certificate, &why))?;
    let key = PrivateKeyDer::from_pem_file(key).map_err(|why| unusable(key, &why))?;
    ServerConfig::builder_with_provider(crypto::aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
        .map(Arc::new)
        .map_err(|why| unusable(certificate, &why))
}
