//! Pictures in the Trace Event format, which Perfetto opens. An episode is a process, and a member a thread.

use super::picture::{KeptLine, Picture};
use itertools::Itertools;
use serde_json::{Value, json};

pub fn trace(pictures: &[Picture]) -> Value {
    let events = (1..).zip(pictures).flat_map(|(number, picture)| events(number, picture));
    json!({ "traceEvents": Vec::from_iter(events) })
}

fn micros(ns: u64) -> f64 {
    ns as f64 / 1e3
}

fn events(number: usize, Picture { name, record, lines, notes }: &Picture) -> Vec<Value> {
    // Thread ids must differ between processes. The process's own id is the thread of the whole cluster.
    let pid = number * 1000;
    let tid = |member: Option<usize>| pid + member.map_or(0, |member| member + 1);
    let label = |kind, member, name| json!({ "ph": "M", "name": kind, "ts": 0, "pid": pid, "tid": tid(member), "args": { "name": name } });
    let instant = |category: &str, at_ns, member, text: &str| json!({ "ph": "i", "s": "t", "cat": category, "name": text, "ts": micros(at_ns), "pid": pid, "tid": tid(member) });
    let bucket_ns = record.timeline.bucket_ns;
    let counter = |name: String, series: &[u64]| {
        let changes = (0..).zip(series.iter().chain([&0])).dedup_by(|one, other| one.1 == other.1);
        let point = |(bucket, ns): (u64, &u64)| {
            let percent = 100.0 * *ns as f64 / bucket_ns as f64;
            json!({ "ph": "C", "name": name, "ts": micros(bucket * bucket_ns), "pid": pid, "args": { "%": percent } })
        };
        Vec::from_iter(changes.map(point))
    };

    let mut events = vec![label("process_name", None, name.as_str()), label("thread_name", None, "cluster")];
    events.extend(notes.iter().map(|note| instant("note", 0, None, note)));
    events.extend(counter("skipped".to_owned(), &record.timeline.skipped_ns));
    for (index, member) in record.members.iter().enumerate() {
        events.push(label("thread_name", Some(index), &member.name));
        let busy = record.timeline.busy_ns.get(usize::from(member.index));
        events.extend(busy.into_iter().flat_map(|series| counter(format!("{} busy", member.name), series)));
        events.extend(member.notices.iter().map(|notice| instant("notice", notice.at_ns, Some(index), &notice.text)));
    }
    for event in &record.events {
        // All go on the cluster's own track, where log lines do not bury them.
        events.push(instant(&lockstep_api::word(event.kind), event.at_ns, None, &event.text));
    }
    events.extend(lines.iter().map(|KeptLine(at_ns, member, text)| instant("log", *at_ns, Some(*member), text)));
    events
}
