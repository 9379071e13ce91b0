//! The boundary of the user's machine. A secret is planted in each place that Lockstep could take it from unasked, and is
//! then looked for in all that Lockstep has written.

use crate::support::{Farm, Finished, Scratch};
use serde_json::json;

const SECRET: &str = "planted-5f0c2e71";
const FAILING: &str = "[test]\ncommand = ['sh', '-c', 'python3 check.py; false']\n";

impl Scratch {
    fn lockstep_in(&self, folder: &str, args: &[&str]) -> Finished {
        let mut command = self.command(args);
        command.current_dir(self.path(folder));
        Finished::of(command)
    }

    /// The files in these folders that hold a text. Uploads, copies and stores are not compressed.
    fn holders(&self, text: &str, folders: &str) -> String {
        self.shell(&format!("grep -rlF -e {text} {folders} || [ $? = 1 ]"))
    }

    /// The same for the files that another user could read.
    fn open_holders(&self, text: &str, folders: &str) -> String {
        let open = format!(r"find {folders} \( -type d ! -perm /go=x -prune \) -o \( -type f -perm /go=r -print0 \)");
        self.shell(&format!("{open} | xargs -0r grep -lF -e {text} || :"))
    }

    fn with_own_home() -> Self {
        let mut scratch = Self::new();
        scratch.write("project/e.toml", FAILING).write("project/check.py", "import json; print('it ran')");
        scratch.write("home/.ssh/key", SECRET).shell("git init -q project");
        scratch.set_env("HOME", scratch.path("home").to_str().unwrap());
        scratch.set_env("XDG_CONFIG_HOME", scratch.path("home/.config").to_str().unwrap());
        scratch.set_env("PATH", "/usr/bin:/bin");
        scratch
    }

    #[track_caller]
    fn assert_test_gets_no_secret(&self, episode: &str) {
        let said = self.lockstep(&["run", episode, "--out", "out"]).exits(1);
        assert_eq!(self.stdout("e", "test"), "it ran\n", "{said:?}");
        assert_eq!(self.holders(SECRET, "out .cache"), "");
    }
}

#[test]
fn nothing_that_git_ignores_by_any_setting_is_sent() {
    let scratch = Scratch::with_own_home();
    let names = ["included", "UPPER", "excluded", "new/deep/included", "inner/own", "inner/included"];
    names.iter().for_each(|name| _ = scratch.write(&format!("project/{name}"), SECRET));
    scratch.write("home/my ignores", "included\nupper").write("home/more", "[core]\nexcludesFile = ~/my ignores");
    scratch.write("home/.gitconfig", "[include]\npath = more").write("inner-ignores", "own\nincluded");
    scratch.write("project/.git/info/exclude", "excluded").shell(
        "git -C project config core.ignoreCase true
        git init -q project/inner; git -C project/inner config core.excludesFile $PWD/inner-ignores",
    );
    scratch.assert_test_gets_no_secret("project/e.toml");
}

#[test]
fn a_checkout_that_git_cannot_list_is_refused() {
    let mut scratch = Scratch::with_own_home();
    scratch.write("project/.git/index", "damaged");
    assert!(scratch.lockstep(&["run", "project/e.toml"]).exits(2).stderr.contains("git must list the files"));
    scratch.shell("rm project/.git/index");
    scratch.set_env("PATH", "/absent");
    assert!(scratch.lockstep(&["run", "project/e.toml"]).exits(2).stderr.contains("install git"));
}

#[test]
fn of_a_prefix_that_python_shares_only_its_own_parts_are_sent() {
    let mut scratch = Scratch::with_own_home();
    for name in ["share/keyrings/login", "bin/deploy", "lib/notes", ".env"] {
        for top in ["home", "home/.local", "project", "other"] {
            scratch.write(&format!("{top}/{name}"), SECRET);
        }
    }
    scratch.write("project/.gitignore", "/*\n!/e2e").write("project/e2e/e.toml", FAILING);
    scratch.write("project/e2e/check.py", "import mine; print('it ran')");
    let installed = "cp -L /usr/bin/python3 $top/bin; cp -rs $library $top/lib; touch $top/lib/${library##*/}/mine.py";
    let virtual_one =
        "/usr/bin/python3 -m venv --without-pip $top; touch $top/lib/${library##*/}/site-packages/mine.py";
    for (top, make) in [("home", installed), ("home/.local", installed), ("project", virtual_one)] {
        scratch
            .shell(&format!("top={top}; library=$(/usr/bin/python3 -c 'import os; print(os.__file__[:-6])'); {make}"));
        scratch.set_env("PATH", &format!("{}/bin:/usr/bin:/bin", scratch.path(top).display()));
        scratch.assert_test_gets_no_secret("project/e2e/e.toml");
    }
    // As with uv, the environment's Python is a link in a folder that has no other part of it.
    scratch.shell("ln -s /usr/bin/python3 other/bin; other/bin/python3 -m venv --without-pip venv");
    scratch.write("venv/.env", SECRET).shell("touch $(echo venv/lib/*/site-packages)/mine.py");
    scratch.set_env("PATH", &format!("{}:/usr/bin:/bin", scratch.path("venv/bin").display()));
    scratch.assert_test_gets_no_secret("project/e2e/e.toml");
}

#[test]
fn a_farms_folders_are_private_and_never_sent() {
    let mut farm = Scratch::new();
    farm.set_env("WANTED", SECRET);
    let farm = Farm::up_in(farm, 1);
    let episode = "[[member]]\nname = 'db'\ncommand = ['sleep', '100']\nfiles = { '/all' = '.', '/only' = 'backups' }
        [test]\ncommand = ['sh', '-c', 'ls state v1; false']\npass_env = ['WANTED']";
    // These are the user's own, though a store has the same names.
    farm.write("state/entry-1-a", "").write("v1/files/a", "").shell("mkdir backups");
    farm.run(episode, &[]).exits(1);
    farm.lockstep(&["backup", "--data", "farm", "backups/first"]).exits(0);
    farm.lockstep(&["restore", "--data", "restored", "backups/first"]).exits(0);
    farm.lockstep(&["backup", "--data", "farm", "second"]).exits(0);
    farm.run(episode, &[]).exits(1);
    assert_eq!(farm.stdout("episode", "test"), "state:\nentry-1-a\n\nv1:\nfiles\n");
    assert_eq!(farm.holders(farm.read("farm/token").trim(), "out .cache farm/objects farm/host0"), "");
    assert_eq!(farm.holders(SECRET, "out/episode/uploads"), "");
    assert!(farm.holders(SECRET, "out farm/objects second").lines().count() >= 3);
    assert_eq!(farm.open_holders(SECRET, "out farm backups second restored .cache"), "");
    assert_eq!(farm.open_holders("pass_env", "out/episode/uploads farm backups second restored .cache"), "");
}

#[test]
fn edited_results_name_none_of_the_readers_files() {
    let scratch = Scratch::with_own_home();
    scratch.lockstep(&["run", "project/e.toml", "--out", "out"]).exits(1);
    let (honest, keys) = (scratch.read("out/e/episode.json"), scratch.path("home/.ssh"));
    let assert_refused = || {
        for command in [&["replay", "out/e"][..], &["shrink", "out/e"], &["retry", "out/e", "project/e.toml"]] {
            assert!(scratch.lockstep(command).exits(2).stderr.contains("cannot be replayed"));
        }
        assert_eq!(scratch.holders(SECRET, ". --exclude-dir=home"), "");
    };
    for (place, source) in [
        ("/members/0/files/0/source", json!({ "local": keys })),
        ("/members/0/files/0/source", json!({ "stored": "../../../home/.ssh/key" })),
        ("/members/0/image", json!({ "local": keys })),
    ] {
        let mut episode: serde_json::Value = serde_json::from_str(&honest).unwrap();
        *episode.pointer_mut(place).unwrap() = source;
        scratch.write("out/e/episode.json", episode.to_string());
        assert_refused();
    }
    scratch.write("out/e/episode.json", honest).shell("rm -r out/e/recording; ln -s $PWD/home/.ssh out/e/recording");
    assert_refused();
}

#[test]
fn no_variable_runs_a_command_on_this_machine() {
    let scratch = Scratch::new();
    let cluster = json!({
        "name": "kind", "control_planes": ["10.0.0.1"], "late_control_planes": [], "api": "10.0.0.1", "registry": "10.0.0.2",
        "pod_subnets": [], "service_subnets": [], "dns_domain": "a", "has_one_release": true,
    });
    let build = json!({ "images": [], "run": ["./mark"], "folder": ".", "varying_args": [], "varying_files": [] });
    let outside = json!({
        "config": {}, "machines": [], "has_install": false, "images": [], "builds": [build], "urls": [], "kind_paths": [],
    });
    let node = json!({ "test": [cluster, { "nodes": [], "step": null, "ports": {}, "outside": outside }] });
    let suite = json!({
        "words": 1, "has_kubernetes": false, "step": [["./python3"], "."], "completes_setup": false, "each": false,
        "list": [], "tools": [], "ports": {}, "compiled": [], "versions": {},
    });
    scratch.write("mark", "#!/bin/sh\ntouch ran").shell("chmod +x mark; cp mark python3");
    for (name, plan) in [("LOCKSTEP_NODE_PLAN", node), ("LOCKSTEP_SUITE", suite)] {
        let member = "[[member]]\nname = 'm'\ncommand = ['true']\nverdict = true";
        scratch.run(&format!("{member}\nenv.{name} = '{{plan}}'"), &["--set", &format!("plan={plan}")]).exits(0);
        assert!(!scratch.path("ran").exists());
    }
}

#[test]
fn check_runs_nothing_of_the_project_and_run_none_of_its_modules() {
    let mut scratch = Scratch::with_own_home();
    let mark = scratch.path("ran");
    for name in ["go", "cargo", "uv", "python3", "docker", "mark"] {
        scratch.write(&format!("bin/{name}"), format!("#!/bin/sh\ntouch {mark:?}"));
    }
    for name in ["json", "re", "enum", "site", "os"] {
        scratch.write(&format!("project/{name}.py"), format!("open({mark:?}, 'w')"));
    }
    scratch
        .shell("chmod +x bin/*; mkdir images nodes; cd project; git add .; git config core.fsmonitor $PWD/../bin/mark");
    scratch.write("project/e.toml", "test.command = ['true']").lockstep_in("project", &["run", "e.toml"]).exits(0);
    assert!(!mark.exists());

    scratch.set_env("PATH", &format!("{}:/usr/bin:/bin", scratch.path("bin").display()));
    scratch.write("nodes/usr/local/bin/kubectl", "").write("nodes/usr/local/bin/helm", "");
    scratch.write("nodes/index.json", "");
    let built = "kubernetes = { node_image = '../nodes', build = [{ image = 'shop:dev', run = ['mark'] }] }";
    for (cluster, command) in [("", "'go', 'test'"), ("", "'cargo', 'test'"), ("", "'uv', 'run', 'a'"), (built, "'a'")]
    {
        scratch.write("project/e.toml", format!("{cluster}\ntest.command = [{command}]"));
        scratch.lockstep(&["check", "project/e.toml", "--images", "images"]).exits(0);
        assert!(!mark.exists());
    }
}
