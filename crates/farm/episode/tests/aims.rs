//! Aimed faults and faults' ids: in files, in sweeps, and as an earlier format stored them.

use lockstep_episode::{Action, Episode, Fault, Programs, Span, parse};
use std::path::Path;

const SECOND_NS: u64 = 1_000_000_000;
const MEMBERS: &str = "
    [[member]]\nname = 'db'\ncount = 3\ncommand = ['db']\nroles.leader = { printed = 'leads' }
    actions.mark = { run = ['mark'], undo = ['unmark'] }
    [[member]]\nname = 'watch'\ncount = 2\ncommand = ['watch']\n";

fn read(text: &str) -> Result<Episode, String> {
    parse(text, Path::new("version_5.toml"), Programs::OnTheFarm).map_err(|error| error.to_string())
}

fn spans(faults: &str, sweep: &str) -> Vec<Vec<Span>> {
    let episode = read(&format!("fault = [{faults}]\n{MEMBERS}[[sweep]]\ncount = 200\n{sweep}")).unwrap();
    episode.branches.iter().map(|branch| Span::pair(&branch.faults, 0)).collect()
}

/// `version_5.json` is what `lockstep check --json` of 38a5cfa4 printed for `version_5.toml`, and `version_5_branch.toml` is
/// what it wrote for a failed branch with the same faults.
#[test]
fn the_aimed_faults_of_version_5_keep_their_meaning() {
    let mut today = read(include_str!("version_5.toml")).unwrap();
    today.faults.iter_mut().for_each(|fault| (fault.id, fault.is_end) = (None, fault.is_end && fault.aim.is_some()));
    let stored = serde_json::from_str(include_str!("version_5.json")).unwrap();
    for old in [stored, read(include_str!("version_5_branch.toml")).unwrap()] {
        old.validate().unwrap();
        assert_eq!((&old.faults, old.upgraded_from), (&today.faults, Some(5)));
        assert_eq!(Span::pair(&old.faults, 0).iter().flat_map(|span| &span.end).count(), 3);
        assert_eq!(serde_json::from_str::<Episode>(&serde_json::to_string(&old).unwrap()).unwrap(), old);
    }
}

#[test]
fn an_end_stays_with_its_own_fault_when_the_episode_is_spelled_out() {
    let faults = "{ at = '1s', kill = 'leader' }, { at = '2s', kill = 'leader', lasting = '9s' },
        { at = '3s', kill = 'leader', lasting = '2s' }, { at = '4s', freeze = 'watch', lasting = '4s' }";
    let episode = read(&format!("fault = [{faults}]\n{MEMBERS}")).unwrap();
    assert_eq!(read(&episode.to_toml()).unwrap().faults, episode.faults);
    let ends = Span::pair(&episode.faults, 0).into_iter().map(|span| span.end.map(|end| end.at_ns / SECOND_NS));
    assert_eq!(Vec::from_iter(ends), [None, Some(11), Some(5), Some(8), Some(8)]);
}

#[test]
fn the_others_are_all_of_the_group_that_was_named_whether_or_not_they_can_have_the_role() {
    let sides = |fault: &Fault| match fault.group().unwrap().fill(&fault.action, &[1])[0].plain() {
        Action::Partition(partition) => partition.sides,
        other => panic!("{other:?}"),
    };
    for (name, others) in [("leader of db, watch", vec![0, 2, 3, 4]), ("leader", vec![0, 2])] {
        let episode = read(&format!("fault = [{{ at = '1s', partition = [['{name}']] }}]\n{MEMBERS}")).unwrap();
        assert_eq!(sides(&read(&episode.to_toml()).unwrap().faults[0]), [vec![1], others]);
    }
    assert_eq!(sides(&spans("", "pick = 'leader'\nactions = ['partition']")[0][0].start), [vec![1], vec![0, 2, 3, 4]]);
}

#[test]
fn a_random_partition_leaves_a_written_one_that_is_aimed() {
    let drawn = spans("{ at = '1s', partition = [['leader']] }", "actions = ['partition']");
    assert!(drawn.concat().iter().all(|span| matches!(span.end.as_ref().unwrap().action, Action::Remove(_))));
}

#[test]
fn a_random_stop_keeps_clear_of_a_written_one_if_either_is_aimed() {
    for (who, pick) in [("leader", ""), ("db0", "pick = 'leader'")] {
        let fault = format!("{{ at = '15s', kill = '{who}', lasting = '5s' }}");
        for span in spans(&fault, &format!("members = ['db']\nactions = ['kill']\n{pick}")).concat() {
            assert!(span.end_ns() < 15 * SECOND_NS, "{span:?}");
        }
    }
}

#[test]
fn no_random_stop_is_planned_while_a_member_owes_an_undo() {
    for branch in spans("", "members = ['db']\nactions = ['kill', 'run']\nfaults = 4\noverlap = 3") {
        for (nth, earlier) in branch.iter().enumerate() {
            let mut meanwhile = branch[nth + 1..].iter().filter(|later| later.start.at_ns < earlier.end_ns());
            let is_of_other_kind = |later: &Span| later.start.action.name() != earlier.start.action.name();
            let is_beside = |later: &Span| later.start.members() == earlier.start.members();
            assert!(!meanwhile.any(|later| is_of_other_kind(later) && is_beside(later)), "{branch:?}");
        }
    }
}

#[test]
fn every_random_fault_has_a_flaw() {
    for pick in ["", "pick = 'leader'"] {
        let drawn = spans("", &format!("actions = ['disk', 'jitter', 'link']\nfaults = 9\ndelay = '2us'\n{pick}"));
        assert!(drawn.concat().iter().all(|span| span.end.is_some()));
    }
}

#[test]
fn an_aimed_fault_may_come_to_no_more_faults_than_a_file_may_have() {
    let members = "[[member]]\nname = 'db'\ncount = 1000\ncommand = ['db']\n";
    let link = |from| format!("link = {{ from = '{from} of db', to = 'others', loss = 0.1 }}");
    let file = |from| read(&format!("fault = [{{ at = '1s', {} }}]\n{members}", link(from)));
    assert!(file("majority").unwrap_err().contains("comes to 249999 faults"));
    assert!(file("one").unwrap().parse_fault_line(&link("majority")).is_err());
    let sweep =
        read(&format!("{members}[[sweep]]\ncount = 9\npick = ['one', 'majority']\nactions = ['link']")).unwrap();
    assert!(sweep.branches.iter().all(|branch| branch.faults[0].title().unwrap() == "one"));
}
