//! Instructions that show the host, and that do not trap, are made harmless or named in the report.

use crate::support::{Scratch, programs::program_episode, repository};

fn compiled(flags: &[&str]) -> Scratch {
    let scratch = Scratch::new();
    scratch.compile("programs/telltales.c", flags);
    scratch
}

#[test]
fn a_saved_x87_state_holds_no_addresses() {
    let saved =
        ["fegetenv", "feholdexcept", "getcontext", "fnsave", "fnstenv"].map(|name| format!("{name} is clear\n"));
    for flags in [&["-lm"][..], &["-static", "-s", "-lm"]] {
        let scratch = compiled(flags);
        scratch.run(&program_episode("1m", &["x87"]), &[]).ok();
        assert_eq!(scratch.stdout("episode", "guest"), (saved.concat() + "895.0 d9\n").repeat(4));
        scratch.check_replay("episode", &[]);
    }
}

#[test]
fn a_loop_that_saves_the_x87_state_is_preempted_and_replays() {
    let scratch = compiled(&["-fno-builtin", "-lm"]);
    scratch.run(&program_episode("1m", &["loop"]), &[]).ok();
    assert_eq!(scratch.stdout("episode", "guest"), "166666166667\n");
    scratch.check_replay("episode", &[]);
}

#[test]
fn a_run_that_uses_any_other_says_that_it_cannot_be_replayed() {
    let (scratch, flags) = (compiled(&["-lm"]), std::fs::read_to_string("/proc/cpuinfo").unwrap());
    let optional = ["rdrand", "rdseed", "rdpid"].into_iter().filter(|name| flags.contains(name));
    for name in optional.chain(["lsl", "x87 state"]) {
        scratch.run(&program_episode("1m", &[name]), &[]).ok();
        let reason = scratch.report("episode")["not_replayable"].to_string();
        assert!(reason.contains("in guest, program") && reason.contains(name), "{reason}");
    }
}

#[test]
fn so_does_one_that_also_has_aes_instructions() {
    for flags in [["-DPADDING=\"1\"", "-lm"].as_slice(), &["-DPADDING=\"1\"", "-static", "-lm"]] {
        let scratch = compiled(flags);
        scratch.run(&program_episode("1m", &["lsl"]), &[]).ok();
        let reason = scratch.report("episode")["not_replayable"].to_string();
        assert!(reason.contains("lsl"), "{flags:?}: {reason}");
    }
}

#[test]
fn so_does_one_in_go_assembly() {
    let (scratch, folder) = (Scratch::new(), repository("crates/cli/tests/programs/go_telltale"));
    for flags in ["", "-ldflags=-s", "-ldflags=-s -buildmode=pie"] {
        let program = scratch.path("program");
        scratch.shell(&format!("cd {folder:?} && CGO_ENABLED=0 go build -buildvcs=false {flags} -o {program:?}"));
        scratch.run(&program_episode("1m", &[]), &[]).ok();
        let reason = scratch.report("episode")["not_replayable"].to_string();
        assert!(reason.contains("lsl"), "{flags}: {reason}");
    }
}

#[test]
fn so_does_one_that_generates_a_telltale() {
    let scratch = Scratch::new();
    scratch.compile("programs/own_code.c", &["-pthread"]);
    for way in ["at once", "in turn", "twice"] {
        for name in
            ["lsl", "x87 state", "none"].into_iter().chain(is_x86_feature_detected!("rdrand").then_some("rdrand"))
        {
            scratch.run(&program_episode("1m", &[way, name]), &[]).ok();
            let reason = scratch.report("episode")["not_replayable"].take();
            assert_eq!(
                reason.as_str().map(|it| it.contains(name)),
                (name != "none").then_some(true),
                "{way}: {reason}"
            );
        }
    }
}

#[test]
fn so_does_one_that_rewrites_code_which_has_just_run() {
    let scratch = Scratch::new();
    scratch.compile("programs/own_code.c", &["-pthread"]);
    for name in ["none"].into_iter().chain(is_x86_feature_detected!("rdrand").then_some("rdrand")) {
        scratch.run(&program_episode("1m", &["with no call", name]), &[]).ok();
        let reason = scratch.report("episode")["not_replayable"].take();
        assert_eq!(reason.as_str().map(|it| it.contains(name)), (name != "none").then_some(true), "{reason}");
    }
}

#[test]
fn so_does_one_that_adds_code_to_a_page_which_has_run_often() {
    let scratch = Scratch::new();
    scratch.compile("programs/own_code.c", &["-pthread"]);
    for name in ["none"].into_iter().chain(is_x86_feature_detected!("rdrand").then_some("rdrand")) {
        for end in ["exit", "munmap", "mprotect", "exec", "erase", "never"] {
            let finished = scratch.run(&program_episode("1s", &["busy", end, name]), &[]);
            finished.exits((end == "never").into());
            let reason = scratch.report("episode")["not_replayable"].take();
            assert_eq!(
                reason.as_str().map(|it| it.contains(name)),
                (name != "none").then_some(true),
                "{end}: {reason}"
            );
        }
    }
}

#[test]
fn code_for_cryptography_reads_as_it_was_built() {
    let scratch = compiled(&["-DPADDING=\"100000\"", "-lm"]);
    scratch.run(&program_episode("1m", &["check"]), &[]).ok();
    scratch.check_replay("episode", &[]);
}

#[test]
fn its_telltales_are_still_named_after_it_has_checked_itself() {
    let scratch = compiled(&["-DPADDING=\"100000\"", "-DTAIL", "-lm"]);
    for page in ["cold", "warm", "last"] {
        scratch.run(&program_episode("1m", &["checks", page, "draws"]), &[]).ok();
        let reason = scratch.report("episode")["not_replayable"].to_string();
        assert!(reason.contains("lsl"), "{page}: {reason}");
        scratch.run(&program_episode("1m", &["checks", page]), &[]).ok();
        scratch.check_replay("episode", &[]);
    }
}

#[test]
fn so_are_they_after_it_has_read_itself_backwards() {
    let scratch = compiled(&["-DPADDING=\"100000\"", "-DTAIL", "-lm"]);
    scratch.run(&program_episode("1m", &["backwards", "draws"]), &[]).ok();
    assert!(scratch.report("episode")["not_replayable"].to_string().contains("lsl"));
    scratch.run(&program_episode("1m", &["backwards"]), &[]).ok();
    scratch.check_replay("episode", &[]);
}

#[test]
fn a_loop_that_reads_its_own_code_replays() {
    let scratch = Scratch::new();
    scratch.compile("programs/own_code.c", &["-pthread"]);
    for way in [&[][..], &["pointers"], &["compare", "1"], &["compare", "2"]] {
        scratch.run(&program_episode("1m", way), &[]).ok();
        scratch.check_replay("episode", &[]);
    }
}

#[test]
fn so_does_one_whose_stores_could_not_be_undone() {
    let scratch = Scratch::new();
    scratch.compile("programs/own_code.c", &["-pthread"]);
    for way in ["far", "long", "many"] {
        scratch.run(&program_episode("1m", &["scatter", way]), &[]).ok();
        scratch.check_replay("episode", &[]);
    }
}

#[test]
fn so_does_one_with_such_stores_that_calls_other_pages() {
    let scratch = Scratch::new();
    scratch.compile("programs/own_code.c", &["-pthread"]);
    for way in ["far", "many"] {
        scratch.run(&program_episode("1m", &["reads and calls", way]), &[]).ok();
        scratch.check_replay("episode", &[]);
    }
}

#[test]
fn so_does_one_that_calls_generated_code_on_more_pages_than_a_shadow_covers() {
    let scratch = Scratch::new();
    scratch.compile("programs/own_code.c", &["-pthread"]);
    for pages in ["1", "40"] {
        scratch.run(&program_episode("1m", &["reads and calls generated", pages]), &[]).ok();
        scratch.check_replay("episode", &[]);
    }
}

#[test]
fn so_does_one_whose_code_is_writable_or_generated() {
    let scratch = Scratch::new();
    scratch.compile("programs/own_code.c", &["-pthread"]);
    for way in [&["writable"][..], &["generated", "at once"], &["generated", "in turn"], &["generated", "twice"]] {
        scratch.run(&program_episode("1m", way), &[]).ok();
        scratch.check_replay("episode", &[]);
    }
}

#[test]
fn so_does_one_that_lies_across_the_end_of_a_page() {
    let scratch = Scratch::new();
    scratch.compile("programs/own_code.c", &["-pthread"]);
    for edge in ["within", "between"] {
        scratch.run(&program_episode("1m", &["across", edge]), &[]).ok();
        scratch.check_replay("episode", &[]);
    }
}

#[test]
fn a_loop_among_folded_mappings_replays() {
    let scratch = Scratch::new();
    scratch.compile("programs/folded_counter.c", &[]);
    scratch.run(&program_episode("1m", &[]), &[]).ok();
    scratch.check_replay("episode", &[]);
}

/// The time limit of a test is what tells.
#[test]
fn a_loop_with_such_stores_that_calls_other_pages_is_not_left_to_a_shadow() {
    let scratch = Scratch::new();
    scratch.compile("programs/own_code.c", &["-pthread"]);
    for way in ["far", "long", "many"] {
        scratch.run(&program_episode("1m", &["calls", way]), &[]).ok();
        scratch.check_replay("episode", &[]);
    }
}

#[test]
fn a_store_that_rewrites_itself_replays_in_a_loop_that_reads_it() {
    let scratch = Scratch::new();
    scratch.compile("programs/own_code.c", &["-pthread"]).run(&program_episode("1m", &["store"]), &[]).ok();
    scratch.check_replay("episode", &[]);
}

#[test]
fn no_generated_code_reads_the_hosts_counter() {
    let scratch = Scratch::new();
    scratch.compile("programs/drawn_readers.c", &[]).run(&program_episode("1h", &["1"]), &[]).ok();
}

#[test]
fn the_dynamic_linker_reads_as_its_file_does() {
    let scratch = Scratch::new();
    scratch.compile("programs/linkers_code.c", &[]).run(&program_episode("1m", &[]), &[]).ok();
}

#[test]
fn code_that_is_written_and_run_by_turns_takes_few_faults() {
    let scratch = Scratch::new();
    scratch.compile("programs/appending.c", &[]).run(&program_episode("1m", &[]), &[]).ok();
    let on_linux = std::process::Command::new(scratch.path("program")).output().unwrap().stdout;
    let [guest_us, linux_us] =
        [scratch.stdout("episode", "guest"), String::from_utf8(on_linux).unwrap()].map(|us| us.parse::<u64>().unwrap());
    assert!(guest_us < 15 * linux_us, "{guest_us} µs, and {linux_us} on Linux");
}
