//! Uses Antithesis's Rust SDK. Its argument is the balance.

use antithesis_sdk::{
    assert_always, assert_reachable, assert_sometimes, assert_unreachable, lifecycle::send_event, random::get_random,
};
use std::{thread::sleep, time::Duration};

fn main() {
    let balance: i64 = std::env::args().nth(1).unwrap().parse().unwrap();
    antithesis_sdk::antithesis_init();
    assert_sometimes!(false, "a retry works");
    get_random();
    sleep(Duration::from_secs(10));
    send_event("drew", &serde_json::json!({ "number": get_random().to_string() }));
    assert_sometimes!(true, "a retry works");
    let details = serde_json::json!({ "balance": balance, "padding": "x".repeat(100_000) });
    assert_always!(balance >= 0, "no overdraft", &details);
    match balance {
        1 => assert_unreachable!("a lone coin"),
        2 => assert_reachable!("a pair"),
        _ => {}
    }
    sleep(Duration::from_secs(10));
}
