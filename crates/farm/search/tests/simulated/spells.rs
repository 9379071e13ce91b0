//! A search of a correct system whose tests ask for a long quiet spell.

use super::*;
use lockstep_api::{BatchResult, BatchState};
use lockstep_record::IdleFault;
use lockstep_search::conclude;

/// Faults from one of these times to the other are left out.
fn search(spell_ns: [u64; 2], branches: u64) -> SearchStatus {
    Farm::new(episode("actions = ['kill', 'freeze']"), Goal::All, branches, 1).finish(|episode| {
        let is_hushed = |fault: &&Fault| !fault.optional && (spell_ns[0]..spell_ns[1]).contains(&fault.at_ns);
        let mut record = Record { quiet_ns: vec![spell_ns], ..Ladder { depth: 7, ..PLAIN }.run(episode) };
        for Fault { at_ns, action, .. } in episode.faults.iter().filter(is_hushed) {
            let idle = IdleFault { at_ns: *at_ns, action: action.name().to_owned() };
            record.members[usize::from(action.member().unwrap())].idle_faults.push(idle);
            record.end(Cause::Untried, "it came in a quiet spell");
        }
        record
    })
}

#[test]
fn faults_are_aimed_where_they_can_act() {
    for spell_ns in [[10 * SECOND, u64::MAX], [0, 120 * SECOND], [10 * SECOND, 120 * SECOND]] {
        let status = search(spell_ns, 1000);
        assert!(
            status.branches_without_faults * 3 < status.branches,
            "{spell_ns:?} {:?}",
            status.branches_without_faults
        );
        assert_eq!(conclude(&status, BatchState::Finished).result, BatchResult::Passed, "{spell_ns:?}");
    }
}

#[test]
fn a_search_whose_faults_never_acted_has_no_verdict() {
    assert_eq!(conclude(&search([0, u64::MAX], 20), BatchState::Finished).result, BatchResult::Undecided);
}
