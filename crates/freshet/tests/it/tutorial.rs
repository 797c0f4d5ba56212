//! The tutorials' own code, with a real OpenID provider and Chromium.

use std::os::unix::fs::symlink;
use std::{env, fs, path::Path, process::Command};

use freshet_launch::free_address;

use crate::support::{BINARY, eventually, in_repository, spawn, succeeds};

/// A tutorial's blocks of code, with free ports in place of the usual ones.
fn blocks_of<'a, const N: usize>(page: &str, ports: [&'a str; N]) -> (Vec<String>, [(&'a str, u16); N]) {
    let mut text = fs::read_to_string(in_repository("docs/tutorial").join(page)).unwrap();
    let ports = ports.map(|usual| (usual, free_address().unwrap().port()));
    // In two steps, since a free port's number may contain a usual one.
    for (usual, _) in ports {
        text = text.replace(usual, &format!("<{usual}>"));
    }
    for (usual, free) in ports {
        text = text.replace(&format!("<{usual}>"), &free.to_string());
    }
    let blocks = text.split("```").skip(1).step_by(2).map(|block| block.split_once('\n').unwrap().1.to_owned());
    (blocks.collect(), ports)
}

fn path_with_freshet() -> String {
    format!("{}:{}", Path::new(BINARY).parent().unwrap().display(), env::var("PATH").unwrap())
}

fn shell_in(directory: &Path, script: &str) -> Command {
    let mut shell = Command::new("bash");
    shell.args(["-euc", script]).current_dir(directory).env("PATH", path_with_freshet());
    shell
}

fn until_up(directory: &Path, ports: &[(&str, u16)]) {
    eventually("all is up", || {
        let listens = |(_, port): &(_, u16)| std::net::TcpStream::connect(("localhost", *port)).is_ok();
        let log = fs::read_to_string(directory.join("up.log")).ok()?;
        (log.contains("is up") && ports.iter().all(listens)).then_some(())
    });
}

#[test]
fn trucks_move_on_a_map_that_is_dragged() {
    let ((blocks, ports), directory) = (blocks_of("live-map.md", ["7878", "8000"]), tempfile::tempdir().unwrap());
    let [start, tables, views, page, drive] = &blocks[..] else { panic!("the tutorial has other steps") };
    let shell = |script: &str| shell_in(directory.path(), script);
    let [folder, server, cluster] = Vec::from_iter(start.lines())[..] else { panic!("it starts other programs") };
    succeeds(&mut shell(folder));
    fs::write(directory.path().join("public/index.html"), page).unwrap();
    let _server = spawn(shell(&format!("exec {} > /dev/null 2>&1", server.trim_end_matches('&'))));
    let _cluster = spawn(shell(&(cluster.replace("freshet up", "exec freshet up") + " > up.log")));
    until_up(directory.path(), &ports);
    succeeds(&mut shell(&format!("{tables}{views}")));
    let _trucks = spawn(shell(&format!("{}\n{drive}", tables.lines().next().unwrap())));
    let script = in_repository("crates/freshet/tests/it/scripts/map.cjs");
    succeeds(Command::new("node").arg(script).arg(format!("http://localhost:{}/", ports[1].1)));
}

#[test]
fn each_dispatcher_logs_in_and_sees_her_own_live_page() {
    let (blocks, ports) = blocks_of("live-page.md", ["7878", "8000", "9400"]);
    let [install, provider, start, define, page, change] = &blocks[..] else { panic!("the tutorial has other steps") };

    let directory = tempfile::tempdir().unwrap();
    let modules = env::var("NODE_PATH").expect("scripts/test installs the packages, and sets NODE_PATH");
    symlink(modules, directory.path().join("node_modules")).unwrap();
    // The tokens of `eve` soon expire, but not before her page has had time to load and to subscribe.
    let lifetime = r#"ttl: { IdToken: (ctx) => (ctx.oidc.account.accountId === "eve" ? 15 : 3600) }, clientBasedCORS"#;
    fs::write(directory.path().join("provider.mjs"), provider.replace("clientBasedCORS", lifetime)).unwrap();
    let shell = |script: &str| shell_in(directory.path(), script);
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
    until_up(directory.path(), &ports);
    succeeds(&mut shell(define));

    let mut visit = Command::new("node");
    visit.arg(in_repository("crates/freshet/tests/it/scripts/tutorial.cjs")).env("PATH", path_with_freshet());
    visit.arg(format!("http://localhost:{}/", ports[1].1)).arg(format!("{}\n{change}", define.lines().next().unwrap()));
    succeeds(visit.args([gateway, proxy]));
}
