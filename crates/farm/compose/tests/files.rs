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
        ("pre_stop: [{command: x}]", ":4: `pre_stop` is not supported"),
        ("cap_drop: [NET_RAV]", "did you mean `NET_RAW`?"),
        ("comand: x", "did you mean `command`?"),
        ("deploy: {resources: {reservations: {devices: [x]}}}", "`devices` is not supported"),
        ("volumes: ['/var/run/docker.sock:/s']", "mounting /var/run/docker.sock is not supported"),
        ("volumes: ['data:/data']", "`data` is not declared"),
        ("tmpfs: /t:mpol=bind", "the `tmpfs` option `mpol=bind` is not supported"),
        ("tmpfs: /t:size=1gb", "the `tmpfs` option `size=1gb` is not supported"),
        ("tmpfs: /t\n    volumes: [/t]", "/t is in both `tmpfs` and `volumes`"),
        ("env_file: [{path: x, format: toml}]", "`format: toml` is not supported"),
        ("command: a (b)", "a parenthesis has no quotes"),
        ("depends_on: [b]", "there is no service `b`"),
        ("depends_on: [a]", "its dependencies form a cycle"),
        ("extends: a", "references form a cycle"),
        ("user: ${WHO:?say who}", "the variable WHO needs a value: say who"),
        ("user: ${WHO%x}", "is not a form of variable"),
        ("networks: {default: {ipv4_address: 10.1.1.1}}", "10.1.1.1 is not on the network"),
        ("image: again", "`image` comes twice"),
        ("command:\n\t- a", "it is not YAML"),
        ("command: [", "it is not YAML"),
        (&format!("x-0: &a0 x{bomb}"), "its aliases make it too large"),
    ] {
        let path = folder.path().join("c.yaml");
        fs::write(&path, format!("\u{feff}services:\r\n  a:\r\n    image: x\r\n    {keys}\r\n")).unwrap();
        let error = load(&path).unwrap_err().to_string();
        assert!(error.contains(said), "{error}");
    }
}

/// The environment of the one service of `a.yaml` with `b.yaml` over it. `FOLDER` in a variable stands for their place.
fn environment(files: &[(&str, &str)], variables: &[(&str, &str)]) -> Vec<String> {
    let folder = tempfile::tempdir().unwrap();
    files.iter().for_each(|(name, text)| fs::write(folder.path().join(name), text).unwrap());
    let place = folder.path().to_str().unwrap();
    let variables = variables.iter().map(|(name, value)| (name.to_string(), value.replace("FOLDER", place))).collect();
    let files = ["a.yaml", "b.yaml"].map(|name| folder.path().join(name)).into();
    let members = lockstep_compose::read(&ComposeProject { files, variables, ..Default::default() }).unwrap().members;
    members[0].env.iter().map(|(name, value)| format!("{name}={value}")).collect()
}

#[test]
fn a_reset_beside_extends_removes_a_variable_of_the_earlier_file_too() {
    let files = [
        ("a.yaml", "services: {a: {image: x, environment: {SKIP: 1, KEPT: 1}}}"),
        ("b.yaml", "services: {a: {extends: {file: c.yaml, service: c}, environment: {SKIP: !reset null}}}"),
        ("c.yaml", "services: {c: {environment: {SKIP: 2, KEPT: !reset null}}}"),
    ];
    assert_eq!(environment(&files, &[]), ["KEPT=1"]);
}

#[test]
fn composes_own_variables_say_which_files_have_the_others() {
    let project = "services: {a: {image: x, environment: [FROM=$FROM]}}";
    let files = [("a.yaml", project), ("b.yaml", ""), (".env", "FROM=usual"), ("other", "FROM=other")];
    assert_eq!(environment(&files, &[]), ["FROM=usual"]);
    assert_eq!(environment(&files, &[("COMPOSE_ENV_FILES", "FOLDER/.env,FOLDER/other")]), ["FROM=other"]);
    assert_eq!(environment(&files, &[("COMPOSE_DISABLE_ENV_FILE", "true")]), ["FROM="]);
}

#[test]
fn yaml_is_read_as_loosely_as_compose_reads_it() {
    for written in [
        "[\n      A=b c\n    ]",
        "[\n\t\tA=b c,\n\t]",
        "['A=b c']#d",
        "\n      A: \"b\n    c\"#d",
        "\n      A: 'b\n\tc'",
        "{B:, A: b c}",
        "\n      A: |\n        b c",
    ] {
        let project = format!("services:\n  a:\n    image: x\n    environment: {written}");
        assert_eq!(environment(&[("a.yaml", &project), ("b.yaml", "")], &[]), ["A=b c"], "{written}");
    }
}

#[test]
fn a_damaged_file_is_read_or_refused_without_a_panic() {
    use rand::prelude::*;
    let (folder, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(0));
    let whole = "services:\n  a: &a\n    image: \"x\\u00e9\"\n    user: !!str 1\n    tmpfs: !reset [a, 'b']\n    command: |\n      a\n  b: {<<: *a}\n";
    let signs = Vec::from_iter("!&*[]{},:|>%?-#'\"\\ \t\n\r\0é\u{2028}".chars());
    let read = (0..1000).filter(|_| {
        let mut text = Vec::from_iter(whole.chars().take(random.random_range(1..2 * whole.len())));
        for _ in 0..random.random_range(0..4) {
            *text.choose_mut(&mut random).unwrap() = *signs.choose(&mut random).unwrap();
        }
        let (path, text) = (folder.path().join("c.yaml"), String::from_iter(text));
        fs::write(&path, &text).unwrap();
        std::panic::catch_unwind(|| load(&path).is_ok()).unwrap_or_else(|_| panic!("{text:?}"))
    });
    assert!((100..900).contains(&read.count()));
}

#[test]
fn a_project_equals_what_version_3_made_of_it_but_for_what_that_could_not_say() {
    let folder = tempfile::tempdir().unwrap();
    let without_marks = |keys: &str| {
        let path = folder.path().join("compose.yaml");
        fs::write(&path, format!("services:\n  b: {{image: b}}\n  a: {{image: a, {keys}}}")).unwrap();
        let mut episode = load(&path).unwrap();
        episode.forget_marks();
        episode
    };
    let old = without_marks("tmpfs: '/t:size=1m', depends_on: [b]");
    let optional = "depends_on: {b: {condition: service_started, required: false}}";
    assert_eq!(old, without_marks(&format!("tmpfs: '/t:exec,size=1m', environment: [NOT_SET_HERE], {optional}")));
    assert!(old.members.iter().flat_map(|member| member.mounts()).map(|mount| &mount.options).eq(["size=1m"]));
}

#[test]
fn version_3_had_a_link_as_an_alias_of_its_target() {
    let folder = tempfile::tempdir().unwrap();
    let [old, new] =
        [("depends_on: [b]", "networks: {default: {aliases: [db]}}"), ("links: [b, 'b:db']", "")].map(|(a, b)| {
            let path = folder.path().join("compose.yaml");
            fs::write(&path, format!("services:\n  a: {{image: a, {a}}}\n  b: {{image: b, {b}}}")).unwrap();
            let mut episode = load(&path).unwrap();
            episode.forget_marks();
            episode
        });
    assert_eq!(old, new);
}

#[test]
fn ports_change_nothing_and_a_tag_may_take_them_away() {
    let folder = tempfile::tempdir().unwrap();
    let files = ["a.yaml", "b.yaml"].map(|name| folder.path().join(name));
    let read = |first: &str, second: &str| {
        fs::write(&files[0], format!("services: {{a: {{image: x, {first}}}}}")).unwrap();
        fs::write(&files[1], format!("services: {{a: {{{second}}}}}")).unwrap();
        lockstep_compose::read(&ComposeProject { files: files.to_vec(), ..Default::default() }).unwrap().members
    };
    for (key, tag) in [("ports", ""), ("expose", ""), ("ports", "!reset"), ("expose", "!override")] {
        assert_eq!(read(&format!("{key}: [80]"), &format!("{key}: {tag} []")), read("", ""), "{key}: {tag}");
    }
}

#[test]
fn version_3_knew_no_hooks_privilege_and_no_way_to_a_mounted_path() {
    let folder = tempfile::tempdir().unwrap();
    fs::create_dir_all(folder.path().join("d/r1")).unwrap();
    std::os::unix::fs::symlink("r1", folder.path().join("d/now")).unwrap();
    let [old, new] = [("r1", false), ("now", true)].map(|(name, flag)| {
        let inner = format!("{{type: bind, source: ./d/{name}, target: /in, bind: {{create_host_path: {flag}}}}}");
        let keys = format!("volumes: ['./d:/d', {inner}], post_start: [{{command: x, privileged: {flag}}}]");
        let path = folder.path().join("compose.yaml");
        fs::write(&path, format!("services: {{a: {{image: a, {keys}}}}}")).unwrap();
        let mut episode = load(&path).unwrap();
        episode.forget_marks();
        episode
    });
    assert_eq!(old, new);
}

/// Loads `e.toml` from among these files.
fn load_among(files: &[(&str, &str)]) -> Result<lockstep_episode::Episode, FileError> {
    let folder = tempfile::tempdir().unwrap();
    files.iter().for_each(|(name, text)| fs::write(folder.path().join(name), text).unwrap());
    load(&folder.path().join("e.toml"))
}

#[test]
fn a_service_has_dockers_capabilities() {
    let project = "services: {a: {image: x}, b: {image: x, cap_add: [NET_ADMIN]}, c: {image: x, privileged: true}}";
    let episode = load_among(&[("e.toml", "compose = 'c.yaml'"), ("c.yaml", project)]).unwrap();
    let kept = |member: &lockstep_episode::Member| {
        member
            .service
            .as_ref()
            .unwrap()
            .dropped_capabilities
            .iter()
            .fold((1u64 << 41) - 1, |bits, it| bits & !(1 << it))
    };
    assert_eq!(Vec::from_iter(episode.members.iter().map(kept)), [0xa804_25fb, 0xa804_35fb, 0x1ff_ffff_ffff]);
}

#[test]
fn compose_file_chooses_the_overrides_unless_they_are_named() {
    let command = |named: &str, variables: &str| {
        let files = [
            ("e.toml", &*format!("compose = {named}")),
            (".env", variables),
            ("compose.yaml", "services: {a: {image: x, command: alone}}"),
            ("compose.override.yaml", "services: {a: {command: usual}}"),
            ("ci.yaml", "services: {a: {image: x, command: ci}}"),
        ];
        load_among(&files).map_or_else(|error| error.to_string(), |episode| episode.members[0].command.join(" "))
    };
    assert_eq!(command("'compose.yaml'", "COMPOSE_FILE=./compose.yaml:ci.yaml"), "ci");
    assert_eq!(command("'compose.yaml'", "COMPOSE_FILE=compose.yaml,ci.yaml\nCOMPOSE_PATH_SEPARATOR=,"), "ci");
    assert_eq!(command("'compose.yaml'", "COMPOSE_FILE=compose.yaml"), "alone");
    assert_eq!(command("'compose.yaml'", "COMPOSE_FILE="), "usual");
    assert_eq!(command("['compose.yaml']", "COMPOSE_FILE=compose.yaml:ci.yaml"), "alone");
    assert_eq!(command("'ci.yaml'", "COMPOSE_FILE=compose.yaml:compose.override.yaml"), "ci");
    assert!(command("'compose.yaml'", "COMPOSE_FILE=ci.yaml").contains("COMPOSE_FILE has Compose begin with ci.yaml"));
}

#[test]
fn a_services_roles_actions_and_last_command_are_filled_as_a_members() {
    let file = "compose = 'c.yaml'\nvars.mode = 'quick'\n[service.db]\non_failure = ['{mode}']
        roles.leader.command = ['{name}']\nactions.stall = { run = ['{index}'], undo = ['{ip}'] }";
    let episode =
        load_among(&[("e.toml", file), ("c.yaml", "services: {a: {image: x}, db: {image: x, scale: 2}}")]).unwrap();
    let db = &episode.members[2];
    let (stall, address) = (&db.actions["stall"], db.service.as_ref().unwrap().networks[0].address.to_string());
    let words = [&db.on_failure, &db.roles["leader"].command, &stall.run, &stall.undo].map(|it| it.join(" "));
    assert_eq!(words, ["quick", "db-2", "1", &address]);
}
