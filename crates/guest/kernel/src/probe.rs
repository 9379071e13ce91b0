use crate::prelude::*;
pub static P: Global<[Cell<u64>; 64]> = Global::new([const { Cell::new(0) }; 64]);
pub fn on(bit: u64) -> bool {
    P[0].get() & bit != 0
}
pub fn add(nth: usize, by: u64) {
    P[nth].update(|it| it + by);
}
pub fn dump() {
    if crate::sched::used_ns() > P[1].get() + 700_000_000 {
        P[1].set(crate::sched::used_ns());
        crate::machine::notice(&format!("PROBE {:?}", P.iter().take(57).map(Cell::get).collect::<Vec<_>>()));
    }
}
