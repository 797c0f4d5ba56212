//! The passwords and keys that tables refer to by name. Each is a file in one folder that the operator gives a gateway.

use std::path::Path;

use freshet_plan::KafkaSource;

/// All of the client's settings. The secrets are read anew for each client, so a changed one needs no restart.
pub(super) async fn settings(source: &KafkaSource, folder: Option<&Path>) -> Result<Vec<(String, String)>, String> {
    let mut settings: Vec<_> = source.settings.clone().into_iter().collect();
    for (setting, name) in &source.secrets {
        let missing = |why: &dyn std::fmt::Display| format!("this gateway has no secret \"{name}\": {why}");
        let folder = folder.ok_or_else(|| missing(&"start it with --secrets"))?;
        let secret = tokio::fs::read_to_string(folder.join(name)).await.map_err(|error| missing(&error))?;
        settings.push((setting.clone(), secret.trim_end_matches(['\r', '\n']).to_owned()));
    }
    Ok(settings)
}
