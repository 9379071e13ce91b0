//! Builds the members' program.

#[path = "../suite/static_program.rs"]
mod static_program;

fn main() {
    for source in [
        "../../guest/netpol",
        "../../guest/node",
        "../../guest/node-plan",
        "../../guest/stand-ins",
        "../../guest/suite-plan",
    ] {
        println!("cargo::rerun-if-changed={source}");
    }
    static_program::build("lockstep-node");
}
