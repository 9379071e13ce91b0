//! Which files, variables and profiles a command takes.

use crate::support::Scratch;

#[test]
fn the_usual_override_file_is_laid_over_unless_others_are_named() {
    let scratch = Scratch::new();
    scratch.write("compose.yaml", "services: {a: {image: box, command: alone}}");
    scratch.write("compose.override.yaml", "services: {a: {command: usual}}");
    scratch.write("ci/more.yml", "services: {a: {command: named}}");
    scratch.write("one.toml", "compose = 'compose.yaml'").write("list.toml", "compose = ['compose.yaml']");
    for (args, command) in [
        (&["compose.yaml"][..], "usual"),
        (&["one.toml"], "usual"),
        (&["list.toml"], "alone"),
        (&["compose.yaml", "--override", "ci/more.yml"], "named"),
    ] {
        let said = scratch.lockstep(&[&["check"], args].concat()).ok();
        assert!(said.contains(&format!("arguments: {command}\n")), "{args:?}: {said}");
    }
}

#[test]
fn a_variable_or_a_profile_that_no_file_uses_is_refused() {
    let scratch = Scratch::new();
    let keys = "image: box, command: '${CHECK:-${SPARE}}', environment: [PASSED, FIXED=1], env_file: own.env";
    scratch.write("c.yaml", format!("services: {{a: {{{keys}}}, b: {{image: $TAG, profiles: [tests]}}}}"));
    scratch.write(".env", "CHECK=x$OUTER").write("own.env", "X=$INNER");
    let set = ["CHECK", "SPARE", "PASSED", "TAG", "OUTER", "INNER"].map(|name| format!("--set={name}=y"));
    scratch
        .lockstep(&[&["check", "c.yaml", "--profile=tests"], &set.each_ref().map(String::as_str)[..]].concat())
        .exits(0);
    for (flag, help) in [("--set=CHEK=y", "`CHECK`"), ("--set=FIXED=y", "no variable"), ("--profile=test", "`tests`")] {
        let said = scratch.lockstep(&["check", "c.yaml", flag]).exits(2).stderr;
        assert!(said.contains(help), "{said}");
    }
}

#[test]
fn the_flag_and_the_key_of_a_duration_give_the_same_episode() {
    let scratch = Scratch::new();
    scratch.write("c.yaml", "services: {db: {image: box, command: serve}, tests: {image: box, command: test}}");
    let forks = ["", "fork_at = '0s'", "fork_at = 'setup_complete'"];
    for (fork, verdict, sweep) in itertools::iproduct!(
        forks,
        ["", "service.tests.verdict = true"],
        ["", "[[sweep]]\ncount = 3\nactions = ['kill']"]
    ) {
        let episode = |key: &str, flags: &[&str]| {
            scratch.write("e.toml", format!("compose = 'c.yaml'\nseed = 1\n{fork}\n{key}\n{verdict}\n{sweep}"));
            scratch.lockstep(&[&["check", "e.toml", "--json"], flags].concat()).json()
        };
        let by_key = episode("duration = '20m'", &[]);
        assert!(by_key.to_string().contains("setup_wait_ns"), "{by_key}");
        assert_eq!(episode("", &["--duration", "20m"]), by_key);
        assert_eq!(episode("duration = '1s'", &["--duration", "20m"]), by_key);
    }
}
