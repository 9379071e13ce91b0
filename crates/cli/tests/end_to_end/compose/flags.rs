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
