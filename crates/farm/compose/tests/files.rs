//! Compose files as people write them.

use lockstep_episode::{ComposeProject, FileError, Loader, Programs};
use std::{fs, path::Path};

fn load(path: &Path) -> Result<lockstep_episode::Episode, FileError> {
    Loader::new(Programs::OnTheFarm, &[]).with_compose(lockstep_compose::read, ComposeProject::default()).load(path)
}

#[test]
fn a_project_gives_the_members_that_composes_own_reading_of_it_does() {
    let read = |files: &[&str]| {
        let files = files.iter().map(|file| Path::new("tests/awkward").join(file)).collect();
        lockstep_compose::read(&ComposeProject { files, ..ComposeProject::default() }).unwrap().members
    };
    let (ours, theirs) = (read(&["compose.yaml", "override.yaml"]), read(&["resolved.yaml"]));
    assert_eq!(Vec::from_iter(ours.iter().map(|it| &it.name)), ["child", "included", "many-1", "many-2", "scalars"]);
    ours.iter().zip(&theirs).for_each(|(ours, theirs)| assert_eq!(ours, theirs));
    assert_eq!(ours[4].env["BRACES"], "{name} ${HOME} $ 5$ $1");

    let episode = lockstep_episode::Episode::new("e", ours);
    assert_eq!(lockstep_episode::parse(&episode.to_toml(), "e.toml".as_ref(), Programs::OnTheFarm), Ok(episode));
}

#[test]
fn what_is_wrong_or_unsupported_is_named() {
    let folder = tempfile::tempdir().unwrap();
    let bomb = String::from_iter((1..30).map(|nth| format!("\n    x-{nth}: &a{nth} [*a{0}, *a{0}]", nth - 1)));
    for (keys, said) in [
        ("network_mode: host", ":4: `network_mode: host` is not supported"),
        ("pid: host", ":4: `pid` is not supported"),
        ("cap_drop: [NET_RAV]", "did you mean `NET_RAW`?"),
        ("comand: x", "did you mean `command`?"),
        ("deploy: {resources: {reservations: {devices: [x]}}}", "`devices` is not supported"),
        ("volumes: ['/var/run/docker.sock:/s']", "mounting /var/run/docker.sock is not supported"),
        ("volumes: ['data:/data']", "`data` is not declared"),
        ("depends_on: [b]", "there is no service `b`"),
        ("depends_on: [a]", "its dependencies form a cycle"),
        ("extends: a", "leads round in a cycle"),
        ("user: ${WHO:?say who}", "the variable WHO needs a value: say who"),
        ("user: ${WHO%x}", "is no form of variable"),
        ("networks: {default: {ipv4_address: 10.1.1.1}}", "10.1.1.1 is not on the network"),
        ("image: again", "`image` comes twice"),
        ("command: [", "it is not YAML"),
        (&format!("x-0: &a0 x{bomb}"), "its aliases make it too large"),
    ] {
        let path = folder.path().join("c.yaml");
        fs::write(&path, format!("\u{feff}services:\r\n  a:\r\n    image: x\r\n    {keys}\r\n")).unwrap();
        let error = load(&path).unwrap_err().to_string();
        assert!(error.contains(said), "{error}");
    }
}
