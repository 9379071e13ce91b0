//! Episode files that must be read, and ones that must be refused with a line and a fix.

use lockstep_episode::{Action, Disk, Episode, FileError, Loader, Member, Partition, Programs, Source, load, parse};
use std::{fs, path::Path};

const SECOND: u64 = 1_000_000_000;
const MEMBERS: &str = "[[member]]\nname = \"db\"\ncount = 3\ncommand = [\"sh\"]\n";

fn read(text: &str) -> Result<Episode, FileError> {
    parse(text, Path::new("/nowhere/case.toml"), Programs::OnThisMachine)
}

#[test]
fn members_are_expanded_and_only_known_braces_are_replaced() {
    let episode = read(
        r#"
        [[member]]
        name = "first"
        command = ["sh"]
        [[member]]
        name = "db"
        count = 2
        command = ["sh", "{name} {index} {ip} ${HOME} {} {other}"]
        env = { ME = "{name}" }
        "#,
    )
    .unwrap();
    assert_eq!(episode.name, "case");
    assert_eq!(episode.member_names(), ["first", "db0", "db1"]);
    assert_eq!(episode.members[2].command[1], "db1 1 10.0.0.3 ${HOME} {} {other}");
    assert_eq!(episode.members[1].env["ME"], "db0");
}

#[test]
fn faults_are_in_time_order_and_ties_keep_the_files_order() {
    let faults = r#"fault = [{ at = "2s", kill = "db1" }, { at = "2s", restart = "db1" }, { at = "1s", heal = true }]"#;
    let episode = read(&format!("{faults}\n{MEMBERS}")).unwrap();
    let lines = episode.faults.iter().map(|fault| fault.action.to_line(&episode.member_names()));
    assert_eq!(Vec::from_iter(lines), ["heal = true", "kill = \"db1\"", "restart = \"db1\""]);
}

#[test]
fn a_tables_name_stands_for_its_members_in_a_partition() {
    let rest = "[[member]]\nname = 'app'\ncommand = ['sh']\n[[fault]]\nat = '1s'\npartition = [['db'], ['app']]";
    let episode = read(&format!("{MEMBERS}{rest}")).unwrap();
    assert_eq!(
        episode.faults[0].action,
        Action::Partition(Partition { sides: vec![vec![0, 1, 2], vec![3]], ..Partition::default() })
    );
}

#[test]
fn windows_files_in_odd_folders_read_the_same() {
    let folder = tempfile::Builder::new().prefix("my épisodes ").tempdir().unwrap();
    fs::write(folder.path().join("a b.sh"), "").unwrap();
    let text = "# 試験\n[[member]]\nname = 'a'\ncommand = ['sh', '-c', '''\necho é\necho ü\n''']\nfiles = { '/a' = 'a b.sh' }\n";
    let path = folder.path().join("naïve case.toml");
    fs::write(&path, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    let episode = load(&path, Programs::OnThisMachine).unwrap();
    assert_eq!(episode.name, "naïve case");
    assert_eq!(episode.members[0].command[2], "echo é\necho ü\n");
    assert_eq!(episode.members[0].files[0].source, Source::Local(folder.path().canonicalize().unwrap().join("a b.sh")));
}

#[test]
fn mistakes_are_refused_with_their_line_and_a_fix() {
    // Lines 1 to 4 are `MEMBERS`.
    let cases = [
        ("verdcit = true", 5, "unknown key `verdcit`", "did you mean `verdict`?"),
        ("limit = '1h'", 5, "unknown key `limit`", "top of the file"),
        ("start = '5 parsecs'", 5, "not a duration", "90s"),
        ("start = 5", 5, "integer", "with a unit"),
        ("start = 5s", 5, "", ""),
        ("```", 5, "", "Markdown fence"),
        ("user = 'a b'", 5, "not a user", "nobody"),
        ("seed = 1", 5, "unknown key `seed`", "top of the file"),
        ("[vars]\nip = 'x'", 6, "its own {ip}", "another name"),
        ("[vars]\nlist = [1]", 6, "one value", "in quotes"),
        ("[[fault]]\nat = '1h'\nkill = 'db0'", 6, "limit of 1h", "raise `limit`"),
        ("[[fault]]\nat = '1s'\nkill = 'db0'\none_way = true", 8, "no partition", "`partition`"),
        ("[[fault]]\nat = '1s'\nkill = 'db0'\nport = 80", 8, "no partition", "`partition`"),
        ("[[fault]]\nat = '1s'\npartition = [['db0'], ['db1']]\nport = 0", 8, "cannot be 0", "every port"),
        ("[[fault]]\nat = '1s'\nthrottle = { member = 'db', by = 0 }", 7, "cannot be 0", "usual speed"),
        ("[[fault]]\nat = '1s'\ndisk = { member = 'db', fail = 10 }", 7, "cannot be 10", "5%"),
        ("[[fault]]\nat = '1s'\nlink = { from = 'db', to = 'db', bandwidth = '9' }", 7, "bandwidth", "10Mbit/s"),
        ("start = '2h'", 5, "limit of 1h", "raise `limit`"),
        ("memory = '512'", 5, "not a size", "512MiB"),
        ("memory = '1KiB'", 5, "cannot be 1KiB", "from 4MiB"),
        ("files = { '/a' = 'absent' }", 5, "/nowhere/absent", "relative to the episode file"),
        ("files = { '/a/../..' = '/bin/sh' }", 5, "not a plain guest path", "absolute"),
        ("files = { '/a' = '/dev/null' }", 5, "not a file", "device"),
        ("[[member]]\nname = 'x'\ncommand = ['slepe']", 7, "cannot run `slepe`", "did you mean `sleep`?"),
        ("[[member]]\nname = 'x'\ncommand = ['sleep 1']", 7, "cannot run", "its own string"),
        ("[[member]]\nname = 'x'\ncommand = 'sleep 1'", 7, "expected a list", "brackets"),
        ("[[member]]\nname = 'x'", 5, "no command", "command ="),
        ("[[member]]\ncommand = ['sh']", 5, "`name` is missing", "add"),
        ("[[member]]\ncommand = ['sh']\nname = 'DB1'", 7, "two members", "rename"),
        ("[[member]]\ncommand = ['sh']\nname = '../x'", 7, "host name", "letter"),
        ("[[member]]\nname = 'x'\ncount = 2050", 7, "2053 members", "at most 2000"),
        ("[fault]\nat = '1s'", 5, "list of tables", "double brackets"),
        ("[[fault]]\nat = '1s'\nkill = 'db7'", 7, "no member `db7`", "did you mean `db0`?"),
        ("[[fault]]\nkill = 'db0'", 5, "no time", "at ="),
        ("[[fault]]\nat = '1s'", 5, "no action", "kill"),
        ("[[fault]]\nat = '1s'\nkill = 'db0'\nheal = true", 5, "several actions", "of its own"),
        ("[[fault]]\nat = '1s'\npartition = [['db'], ['db1']]", 7, "separates nothing", "share a side"),
        ("[[fault]]\nat = '1s'\nlink = { from = 'db0', to = 'db1', loss = 5 }", 7, "cannot be 5", "0.05 is 5%"),
        ("[[sweep]]\ncount = 2\nactions = ['signal']", 7, "nothing to choose from", "`processes`"),
        ("[[sweep]]\nactions = ['kill']\nports = [80]", 7, "not used", "add \"port\""),
        ("[[sweep]]\ncount = 2\nprocesses = ['/bin/db']", 7, "not the name of a process", "no folder"),
        ("[[fault]]\nlink = { from = 'db0', to = 'db1', loss = '5%' }", 6, "5%", "0.05 is 5%"),
        ("[[fault]]\nlink = { from = 'db0', to = 'db1', loss = 0,05 }", 6, "", "0.05"),
        ("[[fault]]\nlink = { from = 'db0', to = 'db1', latency = 8ms }", 6, "", "latency = \"80ms\""),
        ("[[fault]]\npartition = [\n'db0', 'db1']", 7, "expected a list", "[[\"a\", \"b\"], [\"c\"]]"),
        ("[fault]\nat = '1s'\n[fault]", 7, "list of tables", "[[fault]]"),
        ("[[fault]]\nkill = 'db0'\nkill = 'db1'", 7, "twice", "[[fault]]"),
        ("[[fault]]\nkill: 'db0'", 6, "`=`", "KEY = VALUE"),
        ("[[fault]]\nkill = “db0”", 6, "", "straight quotes"),
        ("[[fault]]\ndisk = 'db0'", 6, "", "{ member = "),
        ("cpus = 0.5", 5, "0.5", "1 to 64"),
        ("env = { at = 1 }", 5, "integer", "{ NAME = "),
        ("working_dir = \"\\data\"", 5, "backslash", "single quotes"),
        ("[[sweep]]\nseed = -1", 6, "-1", "whole number"),
        ("[[fault]]\nat = '1s'\nkill = 'db0'\nadd = true", 8, "takes no `add`", "`link`"),
        ("[[fault]]\nat = '1s'\nkill = 'db0'\nreplace = true", 8, "no meaning", "`partition`"),
        ("[[fault]]\nat = '1s'\nfreeze = 'db0'\n[[fault]]\nat = '1s'\nthaw = 'db'", 5, "never be in force", "order"),
        (
            "[[fault]]\nat = '1s'\ndisk = { member = 'db', full = true }\n[[fault]]\nat = '1s'\ndisk = { member = 'db', fail = 1 }",
            5,
            "never be in force",
            "as one",
        ),
        ("[[fault]]\nat = '0s'\nkill = 'db'\n[[sweep]]\nactions = ['kill']", 8, "own faults", "other `members`"),
        ("[[sweep]]\ncount = 20000", 6, "too many", "at most 10000"),
        ("[[sweep]]\ncount = 2\nactions = ['kil']", 7, "unknown value", "did you mean `kill`?"),
    ];
    for (rest, line, message, help) in cases {
        let error = read(&format!("{MEMBERS}{rest}")).expect_err(rest);
        assert!(error.line == Some(line) && error.message.contains(message) && error.help.contains(help), "{error}");
    }
}

#[test]
fn a_branch_cannot_act_before_the_fork() {
    let text = format!("fork_at = '9s'\n{MEMBERS}[[branch]]\nname = 'b'\nfault = [\n{{ at = '8s', heal = true }},\n]");
    let error = read(&text).unwrap_err();
    assert_eq!((error.line, error.message.as_str()), (Some(9), "a branch's fault at 8s comes before the fork at 9s"));
}

#[test]
fn a_program_beside_the_file_must_be_passed_in() {
    let text = "[[member]]\nname = 'a'\ncommand = ['./tests/files.rs']";
    let error =
        parse(text, &Path::new(env!("CARGO_MANIFEST_DIR")).join("a.toml"), Programs::OnThisMachine).unwrap_err();
    assert!(error.help.contains(r#"files = { "/app/files.rs" = "./tests/files.rs" }"#), "{error}");
}

#[test]
fn an_endless_file_is_refused() {
    assert_eq!(load(Path::new("/dev/zero"), Programs::OnTheFarm).unwrap_err().message, "it is over 4MiB");
}

#[test]
fn a_farm_may_have_programs_that_this_machine_lacks() {
    let text = "[[member]]\nname = 'a'\ncommand = ['no-such-program']";
    assert!(parse(text, Path::new("a.toml"), Programs::OnTheFarm).is_ok());
}

#[test]
fn one_line_faults_are_checked_like_a_files() {
    let episode = Episode::new("e", ["a", "b"].map(|name| Member::new(name, ["x"])).into());
    let read = |line| episode.parse_fault(line).map_err(|error| error.to_string());
    assert_eq!(
        read("kill = \"b\", lose_unsynced = true\n"),
        Ok(vec![Action::Kill { member: 1, lose_unsynced: Some(true) }])
    );
    assert_eq!(
        read("disk = { member = 'a', flush = '1s' }"),
        Ok(vec![Action::Disk(Disk { flush_ns: SECOND, ..Disk::default() })])
    );
    assert_eq!(read("kil = 'a'").unwrap_err(), "unknown key `kil`; did you mean `kill`?");
    for bad in ["", "kill = 'c'", "kill = 'a', at = '1s'", "kill = 'a'}, {", "freeze = 'a', lose_unsynced = true"] {
        assert!(read(bad).is_err(), "{bad}");
    }
}

#[test]
fn a_one_line_fault_takes_a_tables_members_and_no_others() {
    let table = |name, count| format!("[[member]]\nname = '{name}'\n{count}\ncommand = ['sh']\n");
    let tables = [table("client", ""), table("db", "count = 2"), table("db2", ""), table("web0", "")].concat();
    let episode = read(&format!("{tables}[[branch]]\nname = 'b'")).unwrap();
    let alone = episode.only_branch(&episode.branches[0]);
    let stored = serde_json::from_str(&serde_json::to_string(&episode).unwrap()).unwrap();
    for episode in [episode, stored, read(&alone.to_toml()).unwrap()] {
        let sides = vec![vec![1, 2], vec![3, 0]];
        let action = episode.parse_fault("partition = [['db'], ['db2', 'client']]");
        assert_eq!(action, Ok(vec![Action::Partition(Partition { sides, ..Partition::default() })]));
        assert!(episode.parse_fault("kill = 'web'").is_err());
    }
}

#[test]
fn tables_that_were_not_stored_are_guessed_from_their_numbers() {
    let members =
        ["client", "db0", "db1", "db7"].map(|name| format!("[[member]]\nname = '{name}'\ncommand = ['sh']\n"));
    let spelled_out = read(&format!("[[as_branch]]\nat = '1s'\nname = 'b'\n{}", members.concat())).unwrap();
    let mut stored = serde_json::to_value(&spelled_out).unwrap();
    for member in stored["members"].as_array_mut().unwrap() {
        member.as_object_mut().unwrap().remove("table").unwrap();
    }
    for episode in [spelled_out, serde_json::from_value(stored).unwrap()] {
        assert_eq!(Vec::from_iter(episode.members.iter().map(|member| &member.table)), ["client", "db", "db", "db7"]);
    }
}

#[test]
fn a_variable_without_quotes_is_put_in_as_it_was_typed() {
    for typed in ["1.10", "0o755", "1e3", "+7", "true", "2027-01-05 12:00:00Z", "60"] {
        let text = format!("\u{feff}[vars]\r\nv = {typed} # é\r\n[[member]]\nname = 'a'\ncommand = ['sh', '{{v}}']");
        assert_eq!(read(&text).unwrap().members[0].command[1], typed);
    }
}

#[test]
fn a_tables_name_stands_for_its_members_in_every_fault() {
    let lines = |fault| {
        let episode = read(&format!("fault = [{{ at = '1s', {fault} }}]\n{MEMBERS}")).unwrap();
        Vec::from_iter(episode.faults.iter().map(|fault| fault.action.to_line(&episode.member_names())))
    };
    assert_eq!(lines("crash = 'db'"), ["crash = \"db0\"", "crash = \"db1\"", "crash = \"db2\""]);
    let links = lines("link = { from = 'db', to = 'db', bandwidth = '1MB/s' }");
    assert_eq!(links.len(), 6);
    assert_eq!(links[5], r#"link = { from = "db2", to = "db1", latency = "0s", loss = 0.0, bandwidth = "8Mbit/s" }"#);
}

#[test]
fn variables_are_filled_once_and_shell_variables_never() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("v2.sh"), "").unwrap();
    let path = folder.path().join("a.toml");
    let text = "[vars]\nv = 1\nword = '{v}'\n[[member]]\nname = 'a'\nfiles = { '/{v}' = 'v{v}.sh' }\n\
                command = ['sh', '{v} ${v} ${ip} {{v}} {word} {extra} {unset} {']";
    fs::write(&path, text).unwrap();
    let with = |name: &str| {
        Loader::new(Programs::OnTheFarm, &[("v".into(), "2".into()), (name.into(), "a=b".into())]).load(&path)
    };
    let member = with("extra").unwrap().members.remove(0);
    assert_eq!(member.command[1], "2 ${v} ${ip} {2} {v} a=b {unset} {");
    assert_eq!(member.files[0].path, "/2");
    assert_eq!(with("wrod").unwrap_err().help, "did you mean `word`?");
}

#[test]
fn a_date_is_read_with_or_without_quotes() {
    for date in
        ["'2027-01-05T12:00:00Z'", "2027-01-05T13:00:00+01:00", "'2027-01-05T13:00:00+0100'", "'2027-01-05 12:00:00Z'"]
    {
        assert_eq!(read(&format!("date = {date}\n{MEMBERS}")).unwrap().date_ns, Some(1_799_150_400 * SECOND));
    }
    for date in ["'2027-01-05'", "'1969-01-01T00:00:00Z'", "'2300-01-01T00:00:00Z'", "5"] {
        assert_eq!(read(&format!("date = {date}\n{MEMBERS}")).unwrap_err().line, Some(1));
    }
}

/// `version_1.json` is what `lockstep check --json` of the first release printed for `version_1.toml`.
#[test]
fn an_episode_of_version_1_keeps_its_meaning() {
    let stored: Episode = serde_json::from_str(include_str!("version_1.json")).unwrap();
    stored.validate().unwrap();
    assert_eq!(Vec::from_iter(stored.members.iter().map(|member| member.may_crash)), [true, true, true, true, false]);
    assert_eq!(
        Vec::from_iter(stored.faults.iter().map(|fault| &fault.action)),
        [&Action::Kill { member: 0, lose_unsynced: Some(false) }]
    );

    // The same seed still generates the same faults, with the same recovery actions.
    let mut today = read(&include_str!("version_1.toml").replace("2h", "2s")).unwrap();
    let faults = today.branches.iter_mut().flat_map(|branch| &mut branch.faults);
    faults.for_each(|fault| (fault.id, fault.is_end) = (None, false));
    let drawn = |episode: &Episode| format!("{:?}", episode.branches).replace("Some(false)", "None");
    assert_eq!(drawn(&stored), drawn(&today));
}

/// `version_2.json` is what `lockstep check --json` of 4f9a60a0 printed for `version_2.toml`.
#[test]
fn a_stored_partition_of_version_2_still_ends_the_one_before_it() {
    let replaces = |episode: &Episode| {
        let faults = episode.faults.iter().chain(episode.branches.iter().flat_map(|branch| &branch.faults));
        Vec::from_iter(faults.filter_map(|fault| match &fault.action {
            Action::Partition(partition) => Some(partition.replace),
            _ => None,
        }))
    };
    let (json, text) = (include_str!("version_2.json"), include_str!("version_2.toml"));
    let stored: Episode = serde_json::from_str(json).unwrap();
    stored.validate().unwrap();
    let saved_again = serde_json::from_str(&serde_json::to_string(&stored).unwrap()).unwrap();
    let spelled_out = read(&format!("# Spelled out by Lockstep.\n{text}")).unwrap();
    for episode in [read(&stored.to_toml()).unwrap(), saved_again, spelled_out, stored] {
        assert_eq!(replaces(&episode), [false, true, false, true, false]);
    }
    let with_guests = json.replace("\"guest_faults\":false", "\"guest_faults\":true");
    assert_eq!(replaces(&serde_json::from_str(&with_guests).unwrap()), [true; 5]);
    assert_eq!(replaces(&read(&read(text).unwrap().to_toml()).unwrap()), [false; 5]);
}

#[test]
fn unknown_fields_are_refused_at_any_depth() {
    for key in ["limit_ns", "command", "at_ns", "member", "from"] {
        let key = format!("\"{key}\":");
        let misspelt = include_str!("version_1.json").replacen(&key, &format!("\"sed\":1,{key}"), 1);
        assert!(serde_json::from_str::<Episode>(&misspelt).unwrap_err().to_string().contains("unknown field `sed`"));
    }
}

#[test]
fn a_loader_measures_a_folder_once_for_all_its_files() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("episode.toml");
    std::fs::write(&path, "[[member]]\nname = 'a'\ncommand = ['true']\nfiles = { '/app' = '.' }").unwrap();
    let mut loader = Loader::new(Programs::OnTheFarm, &[]);
    loader.load(&path).unwrap();
    std::fs::File::create(folder.path().join("hole")).unwrap().set_len(5 << 30).unwrap();
    loader.load(&path).unwrap();
    let mut later = Loader::new(Programs::OnTheFarm, &[]);
    assert!((0..2).all(|_| later.load(&path).is_err_and(|error| error.to_string().contains("holds over"))));
}

#[test]
fn a_written_branch_of_version_3_is_not_taken_for_a_drawn_one() {
    let written = ["case-0", "case-1", "lose-7"].map(|name| {
        format!("[[branch]]\nname = '{name}'\nfault = [{{ at = '5s', freeze = 'm0', optional = true }}]\n")
    });
    let sweeps = "[[sweep]]\nname = 'a'\ncount = 2\n[[sweep]]\nname = 'b-1'\ncount = 1\n";
    let members = "[[member]]\nname = 'm'\ncount = 3\ncommand = ['true']\n";
    let today = read(&format!("duration = '10m'\n{members}{}{sweeps}", written.concat())).unwrap();
    let mut old = Episode { version: 3, ..today.clone() };
    old.forget_marks();
    let stored: Episode = serde_json::from_str(&serde_json::to_string(&old).unwrap()).unwrap();
    assert_eq!(stored.branches[..3], today.branches[..3]);
    assert!(stored.branches[3..].iter().all(|branch| branch.faults[0].drawn));

    old.branches.retain(|branch| branch.name == "a-1");
    let alone: Episode = serde_json::from_str(&serde_json::to_string(&old).unwrap()).unwrap();
    assert_eq!(alone.branches, stored.branches[4..5]);
}

#[test]
fn an_episode_of_format_4_is_unchanged_and_remembers_its_first_format() {
    let today = read(
        "duration = '10m'\n[[member]]\nname = 'm'\ncount = 3\ncommand = ['true']\n[[sweep]]\ncount = 9\nactions = ['kill']",
    );
    let today = today.unwrap();
    for (upgraded_from, first) in [(None, 4), (Some(3), 3)] {
        let old = serde_json::to_string(&Episode { version: 4, upgraded_from, ..today.clone() }).unwrap();
        let stored: Episode = serde_json::from_str(&old).unwrap();
        assert_eq!(stored, Episode { upgraded_from: Some(first), ..today.clone() });
        assert!(stored.predates(first + 1) && !stored.predates(first));
    }
}
