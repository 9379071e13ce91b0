//! Accounts between which `transfer` moves money. A `read` returns every balance, and they always add up to the same.

use crate::{
    history::{Checker, Id, Line, NEVER, Operations, Outcome, expected},
    judgement::{Anomalies, Example},
    proof::{Doubt, Proof},
    value::{Atoms, clipped},
};

#[derive(Default)]
pub struct Bank {
    total: Option<i128>,
    /// The read that gave the total, if it was not declared.
    first_read: Option<Id>,
    is_read: Vec<bool>,
    /// The first read to end, what it returned, and whether another has differed.
    first_state: Option<(Id, String)>,
    has_changed: bool,
    reads_with_balances: Vec<Id>,
    found: Anomalies,
}

impl Bank {
    pub fn new(total: Option<i64>) -> Self {
        Self { total: total.map(i128::from), ..Self::default() }
    }
}

impl Checker for Bank {
    fn call(&mut self, line: &Line, _: &mut Atoms) -> Result<bool, String> {
        let function = line.function.filter(|it| ["transfer", "read"].contains(it));
        let is_read = function.ok_or_else(|| line.unknown_function("transfer and read"))? == "read";
        self.is_read.push(is_read);
        Ok(!is_read)
    }

    fn end(&mut self, id: Id, outcome: Outcome, line: &Line, _: &mut Atoms) -> Result<(), String> {
        if !self.is_read[id as usize] || outcome != Outcome::Done {
            return Ok(());
        }
        let value = line.value.ok_or("a `read` has no value")?;
        let example = |sentence| Example::new([(id, format!("read {}", clipped(&value.to_string())))], sentence);
        let (mut sum, mut has_money) = (0, false);
        for (account, balance) in value.entries().ok_or_else(|| expected("a map of balances", value))? {
            let balance = balance.integer().ok_or_else(|| expected("a whole number", balance))?;
            if balance < 0 {
                let sentence = || format!("T1 read {balance} in the account {}.", clipped(&account.as_name()));
                self.found.add("negative-balance", || example(sentence()));
            }
            (sum, has_money) = (sum + i128::from(balance), has_money || balance != 0);
        }
        self.reads_with_balances.extend(has_money.then_some(id));
        if !self.has_changed {
            let state = value.to_string();
            self.has_changed = self.first_state.get_or_insert_with(|| (id, state.clone())).1 != state;
        }
        if self.total.is_none() {
            self.first_read = Some(id);
        }
        let total = *self.total.get_or_insert(sum);
        if sum != total {
            self.found
                .add("wrong-total", || example(format!("The balances that T1 read add up to {sum}, not {total}.")));
        }
        Ok(())
    }

    fn check(&mut self, operations: &Operations, found: &mut Anomalies, proof: &mut Proof) -> Result<(), Doubt> {
        *found = std::mem::take(&mut self.found);
        let done = || (0..).zip(&operations.all).filter(|(_, it)| it.outcome == Outcome::Done);
        let transfers = || done().filter(|(_, it)| it.is_write);
        transfers().for_each(|(id, _)| proof.write(0, id, 1));
        let began = transfers().next().map_or(NEVER, |(_, it)| it.call);
        // Balances that never change, though a transfer followed a read, add up in a store that drops all transfers.
        let is_followed = |read: Id| transfers().any(|(_, it)| operations[read].end < it.call);
        let is_frozen = !self.has_changed && self.first_state.as_ref().is_some_and(|it| is_followed(it.0));
        let later = self.reads_with_balances.iter().filter(|id| !is_frozen && operations[**id].end > began);
        later.for_each(|id| proof.read(0, *id, 1));
        // One read alone agrees with itself, whatever the transfers before it did.
        let is_alone = self.first_read.is_some_and(|first| done().all(|(id, it)| it.is_write || id == first));
        Doubt::unless(!is_alone, "it has no `total`, and only one read")
    }
}
