//! Accounts between which `transfer` moves money. A `read` returns every balance, and they always add up to the same.

use crate::{
    Verdict,
    history::{Checker, Id, Line, Operations, Outcome, expected},
    judgement::{Anomalies, Example},
    value::{Atoms, clipped},
};

pub struct Bank {
    total: Option<i128>,
    /// The read that gave the total, if it was not declared.
    first_read: Option<Id>,
    is_read: Vec<bool>,
    found: Anomalies,
}

impl Bank {
    pub fn new(total: Option<i64>) -> Self {
        Self { total: total.map(i128::from), first_read: None, is_read: Vec::new(), found: Anomalies::default() }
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
        let mut sum = 0;
        for (account, balance) in value.entries().ok_or_else(|| expected("a map of balances", value))? {
            let balance = balance.integer().ok_or_else(|| expected("a whole number", balance))?;
            if balance < 0 {
                let sentence = || format!("T1 read {balance} in the account {}.", clipped(&account.as_name()));
                self.found.add("negative-balance", || example(sentence()));
            }
            sum += i128::from(balance);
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

    fn check(self: Box<Self>, operations: &Operations, found: &mut Anomalies) -> Verdict {
        *found = self.found;
        let done = || operations.all.iter().filter(|it| it.outcome == Outcome::Done);
        let transfer = done().find(|it| it.is_write);
        if !transfer.is_some_and(|transfer| done().any(|it| !it.is_write && it.end > transfer.call)) {
            return Verdict::Unproven("no read of it completed after a transfer".to_owned());
        }
        // One read alone agrees with itself, whatever the transfers before it did.
        if self.first_read.is_some_and(|first| done().all(|it| it.is_write || it.call == operations[first].call)) {
            return Verdict::Unproven("it has no `total`, and only one read".to_owned());
        }
        Verdict::Sound
    }
}
