//! What a server as a whole must be like for Freshet to follow it.

use super::connection::Connection;

const ANY_STANDBY: &str = "its synchronous_standby_names has a *, so it would take Freshet for a synchronous standby, and its \
    commits would wait for Freshet; list the standbys by their names";

/// Why the server can't be followed, or not without harm to it.
pub(super) async fn obstacle(connection: &mut Connection) -> Result<Option<String>, String> {
    let query =
        "SELECT pg_is_in_recovery(), current_setting('wal_level'), current_setting('synchronous_standby_names')";
    let [is_standby, wal_level, standbys] = connection.rows(query).await?.pop().ok_or("it has no settings")?;
    Ok(if is_standby == "t" {
        Some("the server is a standby, and only a primary can be followed".to_owned())
    } else if wal_level != "logical" {
        Some(format!("its wal_level is {wal_level}, and must be logical"))
    } else {
        standbys.contains('*').then(|| ANY_STANDBY.to_owned())
    })
}
