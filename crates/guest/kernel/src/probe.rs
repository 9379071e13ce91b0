//! A trial's switches and counts. The switches are bytes of the image, after their label.
use crate::prelude::*;
static SWITCHES: Global<Cell<[u8; 24]>> = Global::new(Cell::new(*b"SWITCHES\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0"));
static COUNTS: Global<RefCell<BTreeMap<&str, u64>>> = Global::new(RefCell::new(BTreeMap::new()));
static NEXT: Global<Cell<u64>> = Global::new(Cell::new(1));
pub fn s(nth: usize) -> usize {
    core::hint::black_box(&SWITCHES).get()[8 + nth].into()
}
pub fn add(name: &'static str, n: u64) {
    *COUNTS.borrow_mut().entry(name).or_default() += n;
}
pub fn report() {
    let period = crate::sched::clock::now() / 50_000_000_000;
    if period >= NEXT.get() && s(15) > 0 {
        NEXT.set(period + 1);
        crate::machine::notice(&format!("PROBE {period} used {} {:?}", crate::sched::used_ns() / 1000, COUNTS.borrow()));
    }
}
