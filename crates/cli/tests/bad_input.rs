//! Bad input ends a command with exit code 2 before anything starts.

mod support;

use support::Scratch;

#[test]
fn a_mistyped_key_is_shown_with_its_file_line_and_fix() {
    let scratch = Scratch::new();
    scratch.write("my case.toml", "[[member]]\nname = 'a'\ncomand = ['true']\n");
    let refused = scratch.lockstep(&["check", "my case.toml"]).exits(2);
    assert_eq!(
        refused.stderr,
        "error: my case.toml:3: unknown key `comand`\n    3 | comand = ['true']\n help: did you mean `command`?\n"
    );
}
