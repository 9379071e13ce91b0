//! A test has the project and the programs that the shell has. What the shell does outside is the judge.

use crate::support::{Finished, Scratch};
use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use serde_json::Value;

const GIT: &str =
    "git -c user.name=a -c user.email=a@example.org -c protocol.file.allow=always -c advice.addEmbeddedRepo=false";

impl Scratch {
    /// Its project is in `project`, and has these keys in its `[test]`.
    fn with_test(keys: &str) -> Self {
        let scratch = Self::new();
        scratch.write("project/e.toml", format!("[test]\n{keys}"));
        scratch
    }

    /// Writes the image `box.tar`, which has only a static BusyBox, and the user 1000:1001.
    pub fn pack_busybox_for_user(&self) -> &Self {
        self.shell(
            "mkdir -p root/bin; cp $(command -v busybox) root/bin
            umoci init --layout layout; umoci new --image layout:box; umoci insert --rootless --image layout:box root /
            umoci config --image layout:box --config.user 1000:1001
            skopeo --insecure-policy copy oci:layout:box docker-archive:box.tar:box:1",
        );
        self
    }

    fn write_program(&self, name: &str, script: &str) {
        self.write(name, format!("#!/bin/sh\n{script}\n")).shell(&format!("chmod +x '{name}'"));
    }

    /// `lockstep test ARGS`, with results in `out`.
    fn test_project(&self, args: &[&str]) -> Finished {
        let out = if args.contains(&"--out") { &[][..] } else { &["--out", "../out"] };
        let mut command = self.command(&[&["test", "e.toml"], out, args].concat());
        command.current_dir(self.path("project"));
        Finished::of(command)
    }

    /// What a script prints in the project, with the variables that Lockstep gets.
    fn outside(&self, script: &str) -> String {
        let mut shell = self.other_command("/bin/sh", &["-c", script]);
        shell.current_dir(self.path("project"));
        Finished::of(shell).stdout
    }

    #[track_caller]
    fn assert_same_inside(&self, script: &str, expected: &str) {
        assert_eq!(self.outside(script), expected);
        self.test_project(&["--", "sh", "-c", script]).exits(0);
        assert_eq!(self.stdout("e", "test"), expected);
    }

    fn submitted(&self, out: &str) -> Value {
        serde_json::from_str::<Value>(&self.read(&format!("{out}/e/episode.json"))).unwrap()["members"].take()
    }

    fn set_path(&mut self, folders: &[&str]) {
        let folders = Vec::from_iter(folders.iter().map(|folder| self.path(folder).display().to_string()));
        self.set_env("PATH", &folders.join(":"));
    }
}

const FOLDERS: [&str; 9] = [
    "project",
    "project/a b",
    "project/a b/build",
    "project/:odd",
    "project/module",
    "project/module/build",
    "project/inner",
    "shared",
    "unsent",
];
const FILES: [&str; 5] = ["test.sh", "x.log", "x.{log,tmp}", "LOCAL", "é\\"];
const PATTERNS: [&str; 8] = ["*.log", "*.{log,tmp}", "build/", "/LOCAL", "local", "!x.log", "**/test.sh", "\\:odd"];
const CHECKOUTS: [&str; 3] = ["project/module", "project/inner", "project"];
/// Every file and folder as it is reached through links, and the programs that some names run.
const PROBE: &str = r#"for top in . ../current; do
    find -L $top -name .git -prune -o -name results -prune -o -type f -exec grep -H '' {} + -o -name hollow -print
done | LC_ALL=C sort
for name in sum uniq only; do $name --version < /dev/null 2> /dev/null | head -n 1; done"#;

/// `module` is a submodule, and `inner` a checkout that git does not track. The input `current` is a link to `shared`.
fn draw_project(random: &mut StdRng) -> Scratch {
    let mut scratch = Scratch::with_test("inputs = ['../current']");
    let root = scratch.path("").canonicalize().unwrap().display().to_string();
    for folder in FOLDERS {
        for name in FILES.iter().filter(|_| random.random_bool(0.6)).chain(&["kept"]) {
            scratch.write(&format!("{folder}/{name}"), format!("{folder}/{name}\n"));
        }
        if folder.starts_with("project") && random.random_bool(0.7) {
            scratch.write(
                &format!("{folder}/.gitignore"),
                Vec::from_iter(PATTERNS.choose_multiple(random, 2).copied()).join("\n"),
            );
        }
    }
    let mut script = "ln -s shared current; ln -s . alias; mkdir 'project/a b/hollow'\n".to_owned();
    for nth in 0..3 {
        // No link leads to a folder that has one, so there is no loop.
        let folder = *["project", "project/module", "project/inner"].choose(random).unwrap();
        let targets = [
            "project/a b",
            "project/a b/build",
            "project/:odd/kept",
            "shared",
            "current/kept",
            "current",
            "project/kept",
        ];
        let target = if random.random_bool(0.1) { "unsent" } else { *targets.choose(random).unwrap() };
        let up = "../".repeat(folder.split('/').count());
        let start = [up.clone(), format!("{up}alias/"), format!("{root}/"), format!("{root}/alias/")];
        script += &format!("ln -s '{}{target}' {folder}/link{nth}\n", start.choose(random).unwrap());
    }
    script += ["", "ln -s ../../current/kept 'project/a b/near'\n", "ln -s ../alias/project/kept shared/back\n"]
        .choose(random)
        .unwrap();
    for checkout in CHECKOUTS {
        let forced = FILES.choose(random).unwrap();
        script += &format!(
            "git init -q {checkout}; {GIT} -C {checkout} --literal-pathspecs add -f kept '{forced}' || {GIT} -C {checkout} add kept\n"
        );
        script += &format!(
            "git -C {checkout} config core.ignoreCase {}; {GIT} -C {checkout} commit -qm first\n",
            random.random_bool(0.5)
        );
    }
    scratch.shell(&(script + GIT + " -C project add module"));
    for (folder, name) in
        [("project/bin", "sum"), ("project/bin", "only"), ("shared/bin", "uniq"), ("shared/bin", "sum")]
    {
        scratch.write_program(&format!("{folder}/{name}"), &format!("echo {folder}"));
    }
    let mut path = ["/usr/bin", "/usr/local/bin", "project/bin", "current/bin", "/bin"];
    path.shuffle(random);
    scratch.set_path(&path);
    scratch
}

#[test]
fn a_drawn_project_looks_the_same_inside_or_is_refused_and_is_submitted_alike() {
    let mut refusals = 0;
    for seed in 0..24 {
        let scratch = draw_project(&mut StdRng::seed_from_u64(seed));
        let out = ["results", "a b/results/new"][seed as usize % 2];
        let run =
            || scratch.test_project(&["--out", out, "--junit", &format!("{out}/junit.xml"), "--", "sh", "-c", PROBE]);
        let first = run();
        let inside = (first.code == Some(0)).then(|| {
            let submitted = scratch.submitted(&format!("project/{out}"));
            run().exits(0);
            assert_eq!(scratch.submitted(&format!("project/{out}")), submitted, "seed {seed}");
            scratch.read(&format!("project/{out}/e/test.stdout"))
        });
        // Git itself takes away what the test must not get.
        scratch.shell(&format!("rm -r unsent; for top in {}; do git -C $top clean -qdfX; done", CHECKOUTS.join(" ")));
        let broken = scratch.shell("find project shared -xtype l");
        match inside {
            Some(inside) => assert_eq!((inside, &*broken), (scratch.outside(PROBE), ""), "seed {seed}"),
            None => {
                refusals += 1;
                let said = first.exits(2).stderr;
                assert!(broken.lines().any(|link| said.contains(&format!("{link} leads to"))), "seed {seed}: {said}");
            }
        }
    }
    assert!((6..=18).contains(&refusals), "both outcomes must be common, and {refusals} were refused");
}

#[test]
fn each_shim_runs_its_own_managers_program() {
    let mut scratch = Scratch::with_test("tools = ['go', 'greet', 'sum']");
    scratch.write("project/release.py", "").shell("/usr/bin/python3 -m venv --without-pip venv; mkdir go");
    // Only `go env` is asked for more than an exit code.
    let go = format!("[ $1 = env ] && echo '{{\"GOROOT\": {:?}}}' || echo go", scratch.path("go"));
    scratch.write_program("go/bin/go", &go);
    for name in ["greet", "sum"] {
        scratch.write_program(&format!("installs/{name}"), &format!("echo {name}"));
    }
    let places = format!("{0}/venv/bin:{0}/go/bin:{0}/installs", scratch.path("").display());
    scratch.write_program(
        "manager",
        &format!("real=$(PATH={places}; command -v $2); [ $1 = which ] && exec echo $real; shift 2; exec $real \"$@\""),
    );
    for name in ["go", "python3", "greet", "sum", "uniq"] {
        scratch
            .write_program(&format!("shims/{name}"), &format!("exec {:?} exec {name} \"$@\"", scratch.path("manager")));
    }
    scratch.set_path(&["shims", "/usr/bin", "/bin"]);
    let script = "go version; greet; sum; python3 -c 'import sys; print(sys.prefix[-4:])'";
    scratch.assert_same_inside(script, "go\ngreet\nsum\nvenv\n");
    assert!(scratch.test_project(&["--", "sh", "-c", "uniq"]).exits(1).stdout.contains(r#"tools = ["uniq"]"#));
}

#[test]
fn the_folder_of_images_is_a_part_of_the_project() {
    let scratch = Scratch::with_test("");
    scratch.write("project/e2e/test.sh", "exit 7");
    assert!(
        scratch.test_project(&["--images", "e2e", "--", "sh", "e2e/test.sh"]).exits(1).stdout.contains("exited with 7")
    );
}

#[test]
fn a_suite_may_signal_its_own_process_group() {
    let scratch = Scratch::with_test("");
    scratch.test_project(&["--", "sh", "-c", "sleep 20 & trap '' TERM; kill 0; kill -- -$$; sleep 1"]).exits(0);
}

#[test]
fn a_test_runs_as_its_images_user_and_owns_its_project() {
    let scratch = Scratch::with_test("image = '../box.tar'\nenv.TMPDIR = '/var'");
    scratch.write("project/key", "mine\n").pack_busybox_for_user().shell("chmod 600 project/key");
    let script = "busybox id; echo $TMPDIR; busybox cat key; : > new; : > ~/new; ! busybox touch /bin/new";
    scratch.test_project(&["--", "busybox", "sh", "-ec", script]).exits(0);
    assert_eq!(scratch.stdout("e", "test").replace(" groups=1001", ""), "uid=1000 gid=1001\n/var\nmine\n");
}

#[test]
fn an_editable_package_has_its_generated_modules_and_names_its_other_ignored_ones() {
    let mut scratch = Scratch::with_test("");
    scratch.write("project/.gitignore", "_fast.py\nlocal*\nbuild").write("project/src/shop/_fast.py", "print('fast')");
    scratch
        .write("project/src/shop/__init__.py", "from . import _fast")
        .write("project/src/shop/local_keys.py", "'hunter2'");
    scratch.write("project/src/build/_old.py", "'hunter2'");
    scratch.shell("/usr/bin/python3 -m venv --without-pip venv; echo $PWD/project/src > $(echo venv/lib/*/site-packages)/shop.pth");
    scratch.set_path(&["venv/bin", "/usr/bin", "/bin"]);
    let said = scratch.test_project(&["--", "python3", "-c", "import shop"]).exits(0).stderr;
    assert!(said.contains("_fast.py") && said.contains("local_keys.py") && !said.contains("_old.py"), "{said}");
    assert_eq!(scratch.stdout("e", "test") + &scratch.shell("grep -rl hunter2 out || :"), "fast\n");
}

#[test]
fn an_environment_has_the_data_that_its_packages_installed_and_no_other_file_there() {
    let mut scratch = Scratch::with_test("");
    scratch.shell("/usr/bin/python3 -m venv --without-pip venv; cd venv/lib/*/site-packages; mkdir shop-1.dist-info");
    scratch.shell("echo ../../../shop/rates,, > $(echo venv/lib/*/site-packages/shop-1.dist-info)/RECORD");
    scratch.write("venv/shop/rates", "7").write("venv/shop/keys", "hunter2").write("project/README", "");
    scratch.set_path(&["venv/bin", "/usr/bin", "/bin"]);
    let script = "import os, sys; print(*os.listdir(sys.prefix + '/shop'), open(sys.prefix + '/shop/rates').read())";
    scratch.test_project(&["--", "python3", "-c", script]).exits(0);
    assert_eq!(scratch.stdout("e", "test"), "rates 7\n");
}

/// uv is not among CI's packages. This one has a lock of version 2, and notes the flags of each run.
#[test]
fn uv_prepares_the_environment_as_the_command_asks() {
    let mut scratch = Scratch::with_test("tools = ['uv']");
    scratch.write("project/pyproject.toml", "").write("project/.gitignore", ".venv").write_program(
        "bin/uv",
        r#"packages=$(echo .venv/lib/*/site-packages) wanted=2
        case $* in
            'run --help') exec echo '  -p, --python <PYTHON>  The Python
      --resolution <RESOLUTION>' ;;
            'sync --check --inexact') exec grep -q 2 $packages/dep.py ;;
        esac
        shift
        while case $1 in
            --no-sync) UV_NO_SYNC=1 ;; --resolution=lowest) wanted=0 ;; --resolution) shift ;; *) false ;;
        esac; do shift; done
        [ "$UV_NO_SYNC" ] || echo "print($wanted)" > $packages/dep.py
        exec .venv/bin/"$@""#,
    );
    scratch.shell("/usr/bin/python3 -m venv --without-pip project/.venv; cd project/.venv/lib/*/site-packages; mkdir dep.dist-info; echo 'print(1)' > dep.py");
    scratch.set_path(&["bin", "/usr/bin", "/bin"]);
    let in_script = ["--", "sh", "-c", "uv run --no-sync python -B -m dep"];
    assert!(scratch.test_project(&in_script).exits(2).stderr.contains("not as locked"));
    for (flags, version) in [(&["--no-sync"][..], "1\n"), (&["--resolution", "lowest"], "0\n"), (&[], "2\n")] {
        scratch.test_project(&[&["--", "uv", "run"], flags, &["python", "-B", "-m", "dep"]].concat()).exits(0);
        assert_eq!(scratch.stdout("e", "test"), version);
    }
    scratch.test_project(&in_script).exits(0);
}

#[test]
fn a_nested_go_module_has_its_dependencies_and_is_submitted_alike() {
    let mut scratch = Scratch::with_test("");
    let module = "module example.org/kit\n";
    scratch
        .write("example.org/kit@v1.0.0/go.mod", module)
        .write("example.org/kit@v1.0.0/a.go", "package kit; const X = 7");
    scratch.write("proxy/example.org/kit/@v/v1.0.0.mod", module);
    scratch.write("proxy/example.org/kit/@v/v1.0.0.info", r#"{"Version": "v1.0.0"}"#);
    scratch.write("project/test/e2e/go.mod", "module e2e\ngo 1.21\nrequire example.org/kit v1.0.0");
    scratch.write("project/test/e2e/a_test.go", "package e2e");
    scratch.write("project/test/e2e/a.go", "package e2e; import \"example.org/kit\"; const Y = kit.X").shell(
        r#"python3 -c 'import glob, zipfile
with zipfile.ZipFile("proxy/example.org/kit/@v/v1.0.0.zip", "w") as it: list(map(it.write, glob.glob("example.org/*/*")))'
        export GOPROXY=file://$PWD/proxy GOMODCACHE=$PWD/modules GOSUMDB=off GOFLAGS=-modcacherw
        cd project/test/e2e; go mod tidy"#,
    );
    scratch.set_env("GOMODCACHE", &scratch.path("modules").display().to_string());
    scratch.set_env("GOPROXY", "off");
    let submit = || {
        scratch.test_project(&["--", "sh", "-c", "cd test/e2e && go build"]).exits(0);
        scratch.submitted("out")
    };
    assert_eq!(submit(), submit());
}

#[test]
fn cargos_tests_have_what_their_build_has_made() {
    let scratch = Scratch::with_test("");
    let script = r#"fn main() {
        println!("cargo:rustc-env=SCHEMA=2");
        std::fs::write(std::env::var("OUT_DIR").unwrap() + "/fixture", "").unwrap();
    }"#;
    let tests = r#"#[test] fn all() {
        assert_eq!(std::env::var("SCHEMA").unwrap(), "2");
        std::fs::read(concat!(env!("OUT_DIR"), "/fixture")).unwrap();
        let folder = std::env::current_exe().unwrap().parent().unwrap().to_owned();
        assert!(folder.join("libkv.so").exists());
        assert!(std::process::Command::new(folder.join("../examples/server")).status().unwrap().success());
    }"#;
    let manifest = "package = { name = 'kv', edition = '2024' }\nlib.crate-type = ['lib', 'cdylib']\n[workspace]";
    scratch.write("project/Cargo.toml", manifest).write("project/.gitignore", "target").write("project/src/lib.rs", "");
    scratch
        .write("project/build.rs", script)
        .write("project/tests/e2e.rs", tests)
        .write("project/examples/server.rs", "fn main() {}");
    scratch.test_project(&["--", "cargo", "test"]).exits(0);
}

#[test]
fn a_project_is_listed_once_for_all_its_episodes() {
    let mut scratch = Scratch::new();
    scratch.shell("git init -q project");
    scratch
        .write_program("bin/git", &format!("echo >> {:?}; PATH=${{PATH#*:}} exec git \"$@\"", scratch.path("calls")));
    scratch.set_path(&["bin", "/usr/local/bin", "/usr/bin", "/bin"]);
    let calls_for = |count: usize| {
        for nth in 0..count {
            scratch.write(
                &format!("project/e{nth}.toml"),
                format!("name = 'e{nth}'\n[test]\ncommand = ['true', '{nth}']\nenv.N = '{nth}'"),
            );
        }
        scratch.write("calls", "").lockstep(&["run", "project"]).exits(0);
        scratch.read("calls").len()
    };
    assert_eq!(calls_for(1), calls_for(8));
}
