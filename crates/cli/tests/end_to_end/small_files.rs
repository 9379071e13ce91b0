//! A small file that stands for a huge one, and one just past a stated limit, is refused within a cap on memory and time.

use crate::support::{BINARY, Finished, Scratch};

const MEMBER: &str = "[[member]]\nname = 'm'\nverdict = true\n";
const PLAIN: &str = "[[member]]\nname = 'm'\nverdict = true\ncommand = ['true']\n";
const SERVICE: &str = "services: {a: {image: 'x:1'}}\n";

#[track_caller]
fn assert_refused(scratch: &Scratch, name: &str, text: &str, words: &str) {
    let capped = ["--data=1073741824", "--cpu=60", "--core=0", BINARY, "check", name];
    let said = Finished::of(scratch.write(name, text).other_command("prlimit", &capped)).exits(2).stderr;
    assert!(said.contains(words), "{words}: {said:.500}");
}

fn each(count: usize, text: impl Fn(usize) -> String) -> String {
    (0..count).map(text).collect()
}

#[test]
fn an_episode_is_bounded_while_it_is_expanded() {
    let vars = format!("[vars]\na = '{}'\n{MEMBER}", "x".repeat(100_000));
    let link = "fault = [{ at = '1s', link = { from = 'm', to = 'm', loss = 0.1 } }]";
    for (text, words) in [
        (format!("{vars}command = ['echo', '{}']", "{a}".repeat(100_000)), "256 KiB"),
        (format!("{vars}command = ['echo', {}]", "'{a}',".repeat(100_000)), "256 MiB"),
        (format!("{PLAIN}count = 250\nresults = [{}]", "'',".repeat(300_000)), "256 MiB"),
        (
            format!("{PLAIN}count = 99\n{}", each(10_000, |nth| format!("[[branch]]\nname = 'b{nth}'\n{link}\n"))),
            "2000000",
        ),
    ] {
        assert_refused(&Scratch::new(), "e.toml", &text, words);
    }
}

#[test]
fn a_compose_project_is_bounded_while_it_is_expanded() {
    let scratch = Scratch::new();
    for nth in 0..14 {
        scratch.write(&format!("in/{nth}.yaml"), format!("include: [{}]", format!("{}.yaml, ", nth + 1).repeat(6)));
    }
    scratch.write("in/14.yaml", SERVICE).write(".env", format!("A={}\nB={}\n", "x".repeat(1000), "$A".repeat(1000)));
    scratch.write("many.env", each(20_000, |nth| format!("C{nth}=$B\n")));
    let doubled = each(17, |nth| format!("x-{}: &a{0} [*a{nth}, *a{nth}]\n", nth + 1));
    let nested = each(60, |nth| format!("&n{nth} [")) + "*a17" + &"]".repeat(60);
    let heirs = each(5000, |nth| format!("  s{nth}: {{extends: a}}\n"));
    for (text, words) in [
        (format!("{SERVICE}x-a: [{}]", "$B, ".repeat(20_000)), "256 MiB"),
        ("services: {a: {image: 'x:1', env_file: many.env}}".into(), "256 MiB"),
        ("include: [in/0.yaml]".into(), "256 MiB"),
        (format!("services:\n  a: {{image: 'x:1', command: $B}}\n{heirs}"), "256 MiB"),
        (format!("{SERVICE}x-0: &a0 x\n{doubled}x-n: {nested}"), "too large"),
    ] {
        assert_refused(&scratch, "c.yaml", &text, words);
    }
}

#[test]
fn each_limit_of_an_episode_holds_just_past_its_value() {
    let faults = format!("fault = [{}]\n", "{ at = '1s', heal = true },".repeat(10_001));
    for (text, words) in [
        (format!("{PLAIN}count = 2001"), "2000"),
        (format!("{faults}{PLAIN}"), "10000"),
        (format!("{PLAIN}[[branch]]\nname = 'b'\n{faults}"), "10000"),
        (PLAIN.to_owned() + &each(10_001, |nth| format!("[[branch]]\nname = 'b{nth}'\n")), "10000"),
        (PLAIN.to_owned() + &" ".repeat((4 << 20) + 1 - PLAIN.len()), "it is over"),
        (format!("{MEMBER}command = ['true', '{}']", "x".repeat((256 << 10) - 3)), "command"),
        (PLAIN.replace("'m'", &format!("'{}'", "m".repeat(64))), "63"),
        (format!("name = '{}'\n{PLAIN}", "e".repeat(121)), "120"),
        (format!("{PLAIN}[[branch]]\nname = '{}'", "b".repeat(121)), "120"),
        (format!("limit = '315360001s'\n{PLAIN}"), "limit"),
        (format!("{PLAIN}memory = '1025GiB'"), "memory"),
        (format!("{PLAIN}disk = '1025GiB'"), "disk"),
        (format!("{PLAIN}output = '1025GiB'"), "output"),
    ] {
        assert_refused(&Scratch::new(), "e.toml", &text, words);
    }
    let scratch = Scratch::new();
    std::fs::File::create(scratch.path("large")).unwrap().set_len((4 << 30) + 1).unwrap();
    assert_refused(&scratch, "e.toml", &format!("{PLAIN}files = {{ '/f' = 'large' }}"), "holds over");
}
