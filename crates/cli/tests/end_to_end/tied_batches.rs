//! A batch that is tied to its command lasts as long as that does.

use crate::support::{
    Farm, Running, eventually,
    nodes::{Killed, napper},
};
use serde_json::Value;
use std::io::{self, Write};

#[test]
fn neither_unread_output_nor_another_teams_name_costs_a_batch_its_lease() {
    let farm = Farm::up(1);
    farm.write("suite/long.toml", napper("long", 999.0, 0)).write("suite/short.toml", napper("short", 0.0, 0));
    let (_unread, mut full) = io::pipe().unwrap();
    full.write_all(&vec![0; rustix::pipe::fcntl_getpipe_size(&full).unwrap()]).unwrap();
    let batch =
        |name| serde_json::from_str::<Value>(&farm.lockstep(&["batches", name, "--json"]).stdout).unwrap_or_default();
    let [_paged, _teams, mut gone] = ["paged", "other@storage", "gone"].map(|name| {
        let mut command =
            farm.command(&["run", "suite", "--json", "--cancel-on-disconnect", "--batch", name, "-o", name]);
        let running = Running(command.stdout(full.try_clone().unwrap()).spawn().unwrap());
        eventually("it has a verdict to print", || (batch(name)["passed"] == 1).then_some(()));
        Killed(running)
    });
    gone.0.0.kill().unwrap();
    eventually("the last lease has run out", || (batch("gone")["state"] == "cancelled").then_some(()));
    assert_eq!(["paged", "other@storage"].map(|name| batch(name)["state"].take()), ["running"; 2]);
}
