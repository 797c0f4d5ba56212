//! The tutorial's own code, with a real OpenID provider and Chromium.

use std::os::unix::fs::symlink;
use std::{env, fs, path::Path, process::Command};

use freshet_launch::free_address;

use crate::support::{BINARY, eventually, in_repository, spawn, succeeds};

#[test]
fn each_dispatcher_logs_in_and_sees_her_own_live_page() {
    let mut text = fs::read_to_string(in_repository("docs/tutorial/live-page.md")).unwrap();
    let ports = ["7878", "8000", "9400"].map(|usual| (usual, free_address().unwrap().port()));
    // In two steps, since a free port's number may contain a usual one.
    for (usual, _) in ports {
        text = text.replace(usual, &format!("<{usual}>"));
    }
    for (usual, free) in ports {
        text = text.replace(&format!("<{usual}>"), &free.to_string());
    }
    let blocks: Vec<_> = text.split("```").skip(1).step_by(2).map(|block| block.split_once('\n').unwrap().1).collect();
    let [install, provider, start, define, page, change] = blocks[..] else { panic!("the tutorial has other steps") };

    let directory = tempfile::tempdir().unwrap();
    let modules = env::var("NODE_PATH").expect("scripts/test installs the packages, and sets NODE_PATH");
    symlink(modules, directory.path().join("node_modules")).unwrap();
    // The tokens of `eve` soon expire, but not before her page has had time to load and to subscribe.
    let lifetime = r#"ttl: { IdToken: (ctx) => (ctx.oidc.account.accountId === "eve" ? 15 : 3600) }, clientBasedCORS"#;
    fs::write(directory.path().join("provider.mjs"), provider.replace("clientBasedCORS", lifetime)).unwrap();
    let path = format!("{}:{}", Path::new(BINARY).parent().unwrap().display(), env::var("PATH").unwrap());
    let shell = |script: &str| {
        let mut shell = Command::new("bash");
        shell.args(["-euc", script]).current_dir(&directory).env("PATH", &path);
        shell
    };
    succeeds(&mut shell(install.split_once('\n').expect("npm comes first").1));
    // The page reaches its gateway through a proxy of the script's.
    let (gateway, proxy) = (ports[0].1.to_string(), free_address().unwrap().port().to_string());
    let page = page.replace(&format!("127.0.0.1:{gateway}"), &format!("127.0.0.1:{proxy}"));
    fs::write(directory.path().join("public/index.html"), page).unwrap();
    // Each server takes the place of its shell, so that it ends with its handle.
    let (servers, cluster): (Vec<_>, Vec<_>) = start.lines().partition(|line| line.ends_with('&'));
    let servers = servers.iter().map(|line| format!("exec {} > /dev/null 2>&1", line.trim_end_matches('&')));
    let cluster = cluster.join("\n").replace("freshet up", "exec freshet up") + " > up.log";
    let _running: Vec<_> = servers.chain([cluster]).map(|script| spawn(shell(&script))).collect();
    eventually("all is up", || {
        let listens = |(_, port): &(_, u16)| std::net::TcpStream::connect(("localhost", *port)).is_ok();
        let log = fs::read_to_string(directory.path().join("up.log")).ok()?;
        (log.contains("is up") && ports.iter().all(listens)).then_some(())
    });
    succeeds(&mut shell(define));

    let mut visit = Command::new("node");
    visit.arg(in_repository("crates/freshet/tests/it/scripts/tutorial.cjs")).env("PATH", &path);
    visit.arg(format!("http://localhost:{}/", ports[1].1)).arg(format!("{}\n{change}", define.lines().next().unwrap()));
    succeeds(visit.args([gateway, proxy]));
}
