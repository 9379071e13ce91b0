//! Builds the program of the test's member.

mod static_program;

fn main() {
    for source in ["../../guest/suite", "../../guest/suite-plan"] {
        println!("cargo::rerun-if-changed={source}");
    }
    static_program::build("lockstep-test");
}
