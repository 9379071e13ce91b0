//! The farm now: its queue, its teams and its hosts.

use crate::{
    Viewer, batches,
    frame::Tab,
    parts::{bar, card, count_cell, empty, pager, table, tile},
};
use indicatif::{BinaryBytes, HumanCount};
use itertools::Itertools;
use lockstep_api::{Batch, Host, HostState, team::TeamStatus, word};
use maud::{Markup, html};

pub const BATCHES_SHOWN: usize = 8;
const HOSTS_SHOWN: usize = 12;

pub struct Farm {
    pub hosts: Vec<Host>,
    pub cores: usize,
    /// Of all teams.
    pub clusters: u64,
    /// Otherwise the rest is of the viewer's team alone.
    pub sees_all: bool,
    pub teams: Vec<TeamStatus>,
    /// The newest of each.
    pub running: batches::List,
    pub ended: batches::List,
}

pub fn view(viewer: &Viewer, farm: &Farm) -> Markup {
    let &Farm { ref hosts, cores, clusters, sees_all, ref teams, ref running, ref ended } = farm;
    let up = || hosts.iter().filter(|host| matches!(host.state, HostState::Up | HostState::Draining));
    let busy = up().fold(0.0, |busy, host| busy + host.busy_cores).min(cores as f64);
    let queued = HumanCount(teams.iter().map(|team| team.queued).sum());
    let list = |title, batches: &[Batch], more: Option<&str>| {
        card(title, html! { (batches::rows(viewer, batches)) (pager([("See all", more.map(str::to_owned))])) })
    };
    let main = html! {
        div #farm data-live {
            h1 { "The farm" }
            div.tiles {
                (tile(format_args!("{} of {}", up().count(), hosts.len()), "hosts up", if up().count() < hosts.len().max(1) { "unsure" } else { "" }))
                (tile(format_args!("{busy:.0} of {}", HumanCount(cores as u64)), "cores busy", ""))
                (tile(HumanCount(clusters), "clusters running", ""))
                (tile(queued, if sees_all { "episodes queued" } else { "your team's episodes queued" }, ""))
            }
            @if !running.batches.is_empty() {
                (list("Running", &running.batches, running.has_more.then_some("/batches?q=running")))
            }
            @if !ended.batches.is_empty() {
                (list("Ended lately", &ended.batches, ended.has_more.then_some("/batches")))
            } @else if running.batches.is_empty() {
                (card("Batches", batches::none_yet()))
            }
            div.pair {
                (card("Hosts", html! {
                    (host_rows(hosts, HOSTS_SHOWN))
                    (pager([("See all", (hosts.len() > HOSTS_SHOWN).then(|| "/hosts".to_owned()))]))
                }))
                (card("Teams", team_rows(teams, cores)))
            }
        }
    };
    viewer.page(Tab::Farm, "Farm", main)
}

pub fn hosts(viewer: &Viewer, hosts: &[Host]) -> Markup {
    viewer.page(
        Tab::Farm,
        "Hosts",
        html! { h1 { "Hosts" } section.card #hosts data-live { (host_rows(hosts, usize::MAX)) } },
    )
}

/// Those in trouble come first.
fn host_rows(hosts: &[Host], most: usize) -> Markup {
    if hosts.is_empty() {
        return empty(html! { "No host has joined. Run " code { "lockstep agent" } " on each machine." });
    }
    let rows = html! {
        @for host in hosts.iter().sorted_by_key(|host| host.state == HostState::Up && host.doubt.is_none()).take(most) {
            tr {
                th scope="row" { (host.name) @for why in host.trouble().iter().chain(&host.waiting_for) { small { (why) } } }
                td { span.badge.(match host.state { HostState::Up => "good", HostState::Lost | HostState::Closed => "bad", _ => "unsure" }) { (word(host.state)) } }
                (count_cell(host.clusters as u64, ""))
                td.number { (format!("{:.1} of {}", host.busy_cores, host.cores)) }
                td.number { (BinaryBytes(host.available_memory_bytes)) }
            }
        }
    };
    table(&["Host", "State", "#Clusters", "#Busy cores", "#Free memory"], rows)
}

fn team_rows(teams: &[TeamStatus], cores: usize) -> Markup {
    let rows = html! {
        @for team in teams.iter().sorted_by_key(|team| std::cmp::Reverse(team.clusters)) {
            tr {
                th scope="row" { a href={ "/batches?q=@" (team.name) } { (team.name) } }
                td { (bar([("active", team.clusters as f64)], cores as f64)) }
                (count_cell(team.clusters, ""))
                (count_cell(team.queued, ""))
                td.number { (team.weight) }
                td.number { @if let Some(cores) = team.max_cores { (cores) } @else { span.faint { "none" } } }
            }
        }
    };
    table(&["Team", "Use", "#Clusters", "#Queued", "#Weight", "#Cap"], rows)
}
