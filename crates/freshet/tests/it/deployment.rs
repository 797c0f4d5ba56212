//! What the files in `deploy/` must say for the manual's promises to hold.

use std::process::Command;

use crate::support::{in_repository, succeeds};

#[test]
fn helm_coordinator_keeps_no_note() {
    let image = std::fs::read_to_string(in_repository("deploy/Containerfile")).unwrap();
    let cache = image.split_whitespace().find_map(|word| word.strip_prefix("FRESHET_CACHE=")).unwrap();
    for (setting, class) in [("", None), (",coordinators.note.storageClass=fast", Some("storageClassName: fast"))] {
        let mut helm = Command::new("helm");
        helm.args(["template", "freshet", "--show-only", "templates/coordinators.yaml", "--set"]);
        helm.arg(format!("store=s3://bucket/freshet,tokenSecret=token{setting}"));
        let rendered = succeeds(helm.arg(in_repository("deploy/helm/freshet")));
        let (pod, claims) = rendered.split_once("\n  volumeClaimTemplates:").expect("the coordinators have a claim");
        assert!(pod.contains(&format!("{{ name: note, mountPath: {cache} }}")), "{pod}");
        assert!(claims.contains("metadata: { name: note }"), "{claims}");
        // An empty class would not mean the default one, but that no volume is to be made.
        assert_eq!(claims.lines().map(str::trim).find(|line| line.starts_with("storageClassName")), class);
    }
}

#[test]
fn chart_renders_million_as_float() {
    let values = tempfile::NamedTempFile::new().unwrap();
    let text = "{store: 's3://b/p', tokenSecret: t, image: {tag: 20270109}, environment: {A: 25000000, B: 0.5, C: true, D: 1e3x},
        gateways: {memory: 4294967296, environment: {E: 1000000}}, workers: {memory: 8000000000, cache: {size: 9000000000}}}";
    std::fs::write(&values, text).unwrap();
    let mut helm = Command::new("helm");
    helm.args(["template", "freshet"]).arg(in_repository("deploy/helm/freshet")).arg("--values").arg(values.path());
    let rendered = succeeds(&mut helm);
    let variables = ["25000000", "0.5", "true", "1e3x", "1000000"].map(|value| format!("value: {value:?}"));
    let flags = ["--memory=4294967296", "--memory=8000000000", "--cache-size=9000000000"].map(String::from);
    assert!(rendered.contains("image: freshet:20270109\n"));
    variables.iter().chain(&flags).for_each(|wanted| assert!(rendered.contains(wanted), "{wanted}"));
}
