//! A member's steps, and the stages that they leave. A Kubernetes cluster's install is made of these.

use crate::support::{Farm, Scratch};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::Value;

/// In the order in which a run first sees them.
const MACHINES: [&str; 6] = ["node", "registry", "one", "two", "three", "test"];
const INPUTS: [&str; 5] = ["file", "mode", "name", "variable", "word"];

/// Says all that its machine was given, and when. No two runs take the same time to get there.
const TELL: &str =
    r#"echo "$(ls /in) $(stat -c %a /in/*) $(cat /in/*) $VARIABLE $0 at $(date +%s%N)"; [ ! -e /used ]; touch /used"#;
const COMPLETE: &str = r#"echo '{"antithesis_setup": {"status": "complete"}}' > /run/lockstep/assertions; sleep 0.01"#;

/// How often each input of each machine has been edited.
#[derive(Clone, Copy, Default)]
struct Project([[u32; INPUTS.len()]; MACHINES.len()]);

impl Project {
    fn told(&self, machine: usize) -> String {
        let [file, mode, name, variable, word] = self.0[machine];
        format!("f{name} {:o} {}-{file} {variable} w{word}", 0o600 + mode, MACHINES[machine])
    }

    fn write(&self, scratch: &Scratch, more: &str) {
        let machine = |nth: usize, member: &str, rest: &str| {
            let (folder, [file, mode, name, variable, word]) = (MACHINES[nth], self.0[nth]);
            let path = format!("{folder}/f{name}");
            scratch.shell(&format!(
                "rm -rf {folder}; mkdir {folder}; echo {folder}-{file} > {path}; chmod {:o} {path}; touch -d 2020-01-01 {path}",
                0o600 + mode
            ));
            let command = Value::from(vec!["sh", "-ec", &format!("{TELL}; {rest}"), &format!("w{word}")]);
            format!("name = '{member}'\ncommand = {command}\nenv.VARIABLE = '{variable}'\nfiles.'/in' = '{folder}'\n")
        };
        // The node counts the steps, which take more or less time.
        let step = |nth| {
            let machine = machine(nth, "test", "sleep 1; echo step | busybox nc node 80");
            format!("[[member.step]]\n[member.step.machine]\n{machine}")
        };
        let test = format!("{COMPLETE}; echo test | busybox nc node 80; cat /proc/sys/kernel/random/uuid; sleep 5");
        let parts = [
            "fork_at = 'setup_complete'\n".to_owned(),
            format!(
                "[[member]]\n{}",
                machine(0, "node", "busybox nc -ll -p 80 -e sh -c 'head -1 >> /log; wc -l < /log'")
            ),
            format!("[[member]]\nstart = '5s'\n{}", machine(1, "registry", "sleep 1d")),
            format!("[[member]]\nstart = '5s'\nverdict = true\nstages = true\n{}", machine(5, "test", &test)),
            [2, 3, 4].map(step).concat(),
        ];
        scratch.write("episode.toml", parts.concat() + more);
    }

    /// What each machine said of itself in a run, which must be what it has now.
    fn check(&self, scratch: &Scratch, episode: &str) -> Vec<String> {
        let output = ["node", "registry", "test"].map(|member| scratch.stdout(episode, member)).concat();
        let (told, counts) = output.lines().partition::<Vec<_>, _>(|line| line.contains(" at "));
        let inputs = told.iter().map(|line| line.split(" at ").next().unwrap());
        assert!(inputs.eq((0..MACHINES.len()).map(|machine| self.told(machine))), "{output}");
        assert_eq!(counts[..4], ["1", "2", "3", "4"]);
        told.into_iter().chain([counts[4]]).map(str::to_owned).collect()
    }
}

fn run(scratch: &Scratch) {
    scratch.lockstep(&["run", "episode.toml"]).ok();
}

fn replay(scratch: &Scratch, episode: &str) {
    scratch.lockstep(&["replay", &format!("out/{episode}"), "--out", "again"]).ok();
    let [first, second] = ["out", "again"].map(|run| scratch.read(&format!("{run}/{episode}/test.stdout")));
    assert_eq!(first, second);
}

#[test]
fn an_edit_of_any_input_takes_effect_and_keeps_the_stages_before_it() {
    let (scratch, mut project, mut random) = (Scratch::new(), Project::default(), StdRng::seed_from_u64(1));
    project.write(&scratch, "");
    run(&scratch);
    let mut before = project.check(&scratch, "episode");
    let mut edits = Vec::from_iter(itertools::iproduct!(0..MACHINES.len(), 0..INPUTS.len()));
    while !edits.is_empty() {
        let (machine, input) = edits.swap_remove(random.random_range(0..edits.len()));
        project.0[machine][input] += 1;
        project.write(&scratch, "");
        run(&scratch);
        let (after, what) = (project.check(&scratch, "episode"), (MACHINES[machine], INPUTS[input]));
        // The registry starts together with the first step.
        let kept = if machine == 2 { 1 } else { machine };
        assert_eq!(before[..kept], after[..kept], "{what:?}");
        assert_ne!(before.last(), after.last(), "each test has chance of its own");
        before = after;
    }
    replay(&scratch, "episode");
}

#[test]
fn faults_branches_and_sweeps_share_the_stages() {
    let (scratch, project) = (Scratch::new(), Project::default());
    project.write(&scratch, "");
    run(&scratch);
    let first = project.check(&scratch, "episode");
    let fault = "at = '2s'\nkill = 'registry'\n";
    let sweep = "[[sweep]]\nname = 's'\ncount = 40\nactions = ['freeze']\nmembers = ['registry']\ngap = ['1s', '2s']\nfaults = 1\n";
    let cases = [
        (format!("[[fault]]\n{fault}"), "episode"),
        (format!("[[branch]]\nname = 'b'\n[[branch.fault]]\n{fault}"), "episode.b"),
        (sweep.to_owned(), "episode.s-0"),
        (sweep.to_owned(), "episode.s-39"),
    ];
    for (more, episode) in cases {
        project.write(&scratch, &more);
        run(&scratch);
        assert_eq!(project.check(&scratch, episode)[..5], first[..5], "{episode}");
        let record = scratch.record(episode);
        let fault = record.events.iter().find(|event| event.kind == lockstep_record::EventKind::Fault).unwrap();
        assert!((1_000_000_000..=2_000_000_000).contains(&(fault.at_ns - record.setup_ns.unwrap())));
        replay(&scratch, episode);
    }
    scratch.lockstep(&["run", "episode.toml", "--branch", "s-7"]).ok();
    assert_eq!(project.check(&scratch, "episode.s-7")[..5], first[..5]);
    replay(&scratch, "episode.s-7");
}

#[test]
fn a_step_that_is_not_kept_runs_each_time_and_one_that_fails_leaves_no_stage() {
    let (scratch, project) = (Scratch::new(), Project::default());
    let step = |keep, script| {
        format!("[[member.step]]\nkeep = {keep}\nmachine = {{ name = 'test', command = ['sh', '-c', '{script}'] }}\n")
    };
    for (more, code) in [(step(true, "exit 3"), 1), (step(false, "true"), 0)] {
        project.write(&scratch, &more);
        let stages = || scratch.shell("find .cache -name catalog.json -exec cat {} +").matches("Whole").count();
        for _ in 0..2 {
            let output = scratch.lockstep(&["run", "episode.toml"]).exits(code).stdout;
            assert_eq!(output.contains("test exited with 3"), code == 1, "{output}");
            assert_eq!(stages(), 4);
        }
    }
}

#[test]
fn a_newer_file_of_a_later_machine_costs_a_boot() {
    let (scratch, project) = (Scratch::new(), Project::default());
    for folder in ["two", "test"] {
        project.write(&scratch, "");
        run(&scratch);
        let boot = scratch.report("episode")["boot"].clone();
        scratch.shell(&format!("touch -d tomorrow {folder}/f0"));
        run(&scratch);
        assert_ne!(scratch.report("episode")["boot"], boot);
    }
}

#[test]
fn a_farm_shares_stages_among_its_hosts_and_with_callers() {
    let (farm, project) = (Farm::up(2), Project::default());
    project.write(&farm, "");
    run(&farm);
    let first = project.check(&farm, "episode");
    let branches = Vec::from_iter((0..30).map(|nth| format!("[[branch]]\nname = 'b{nth}'\n")));
    project.write(&farm, &branches.concat());
    run(&farm);
    for branch in 0..branches.len() {
        assert_eq!(project.check(&farm, &format!("episode.b{branch}"))[..5], first[..5]);
    }
    replay(&farm, "episode.b29");
    // A client's pause may come before a stage, or after all.
    for (until, steps) in [("6.5s", 2), ("9s", 3)] {
        let id = farm.lockstep(&["start", "episode.toml", "--until", until]).ok();
        let logs = farm.lockstep(&["logs", id.trim(), "test"]).ok();
        assert_eq!(
            first[2..5].iter().filter(|line| logs.contains(*line)).count(),
            steps - usize::from(steps == 2),
            "{logs}"
        );
    }
}

#[test]
fn steps_run_on_any_placement() {
    let (scratch, project) = (Scratch::new(), Project::default());
    project.write(&scratch, "");
    scratch.lockstep(&["run", "episode.toml", "--hosts", "3", "--spread", "3"]).ok();
    project.check(&scratch, "episode");
    replay(&scratch, "episode");
}

#[test]
fn a_search_starts_from_the_stages_and_its_finding_is_shrunk_replayed_and_retried() {
    let (scratch, project) = (Scratch::new(), Project::default());
    let fragile = "[[member]]\nname = 'db'\ncommand = ['sh', '-c', '[ -e /up ] && exit {code}; touch /up; sync; sleep 1d']
        [vars]\ncode = 9
        [[sweep]]\ncount = 1\nactions = ['freeze', 'restart']\nmembers = ['db']\ngap = ['0.5s', '1s']\nlasting = ['0.1s', '0.2s']\n";
    project.write(&scratch, fragile.split("[[sweep]]").next().unwrap());
    run(&scratch);
    let (first, boot) = (project.check(&scratch, "episode"), scratch.report("episode")["boot"].clone());

    project.write(&scratch, fragile);
    let search =
        scratch.lockstep(&["search", "episode.toml", "--first", "--for=1h", "--out", "found", "--json"]).exits(1);
    let status: Value = serde_json::from_str(search.stdout.lines().last().unwrap()).unwrap();
    assert_eq!((&status["lost_runs"], &status["findings"][0]["shrunk"]), (&0.into(), &true.into()), "{status}");
    let found = scratch.shell("dirname found/*/test.stdout");
    let (found, name) = (found.trim(), found.trim().trim_start_matches("found/"));
    assert!(first[2..5].iter().all(|line| scratch.read(&format!("{found}/test.stdout")).contains(line)));
    assert_eq!(serde_json::from_str::<Value>(&scratch.read(&format!("{found}/report.json"))).unwrap()["boot"], boot);
    scratch.lockstep(&["replay", found, "--out", "again"]).exits(1);
    assert_eq!(scratch.read(&format!("again/{name}/test.stdout")), scratch.read(&format!("{found}/test.stdout")));
    for (code, exit) in [("code=9", 1), ("code=0", 0)] {
        scratch.lockstep(&["retry", found, "episode.toml", "--runs", "3", "--set", code]).exits(exit);
    }
}

#[test]
fn a_stage_past_the_limit_does_not_serve() {
    let check = |scratch: &Scratch| {
        Project::default().write(scratch, "");
        run(scratch);
        let boot = scratch.report("episode")["boot"].clone();
        scratch.write("episode.toml", format!("limit = '6.5s'\n{}", scratch.read("episode.toml")));
        scratch.lockstep(&["run", "episode.toml"]).exits(1);
        assert_eq!(scratch.report("episode")["boot"], boot);
        assert!(!scratch.stdout("episode", "test").contains("three"));
        scratch.lockstep(&["replay", "out/episode", "--out", "again"]).exits(1);
        assert_eq!(scratch.read("again/episode/test.stdout"), scratch.stdout("episode", "test"));
    };
    check(&Scratch::new());
    check(&Farm::up(1));
}

#[test]
fn neither_a_step_nor_another_member_completes_set_up() {
    let (scratch, project) = (Scratch::new(), Project::default());
    let command = Value::from(vec!["sh", "-c", COMPLETE]);
    let more = format!(
        "[[member.step]]\nmachine = {{ name = 'test', command = {command} }}
        [[member]]\nname = 'db'\ncommand = {command}\n[[fault]]\nat = '1s'\nkill = 'node'\n"
    );
    project.write(&scratch, &more);
    run(&scratch);
    let record = scratch.record("episode");
    let last_boot = record.events.iter().rfind(|event| event.kind == lockstep_record::EventKind::Boot).unwrap();
    assert!(record.setup_ns.unwrap() > last_boot.at_ns);
}

#[test]
fn a_stage_declares_no_assertions_of_machines_that_have_yet_to_boot() {
    let (scratch, project, mut boots) = (Scratch::new(), Project::default(), Vec::new());
    for message in ["old", "new"] {
        project.write(
            &scratch,
            "[[member]]\nname = 'late'\nstart = '50m'\ncommand = ['true']\nfiles.'/late.py' = 'late.py'\n",
        );
        for path in ["one/f0", "late.py"] {
            scratch.write(path, format!("from antithesis.assertions import *\nunreachable('{message} {path}')\n"));
        }
        scratch.shell("mv one/f0 one/f0.py; touch -d 2020-01-01 one/f0.py late.py");
        assert!(scratch.lockstep(&["run", "episode.toml"]).exits(1).stdout.contains("before late had started"));
        let declared = scratch.record("episode").assertions.into_iter().map(|it| it.message);
        assert_eq!(Vec::from_iter(declared), ["late.py", "one/f0"].map(|path| format!("{message} {path}")));
        boots.push(scratch.report("episode")["boot"].clone());
    }
    assert_eq!(boots[0], boots[1]);
}
