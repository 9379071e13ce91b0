//! Prints the history of a simulated store: `simulated_history STORE TRANSACTIONS`. `benches/histories.py` times its check.

#[path = "../tests/checks/store.rs"]
mod store;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, store, transactions] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: simulated_history STORE TRANSACTIONS".into());
    };
    let mut out = std::io::BufWriter::with_capacity(1 << 20, std::io::stdout().lock());
    Ok(store::write_history(store.parse()?, 1, transactions.parse()?, &mut out)?)
}
