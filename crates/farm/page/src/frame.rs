//! What surrounds every view, and the pages that show no data.

use crate::links;
use lockstep_api::{Error, ErrorKind, Team};
use maud::{DOCTYPE, Markup, html};
use std::sync::LazyLock;

/// Each one's path, type and contents.
pub const ASSETS: [(&str, &str, &str); 3] = [
    ("/assets/page.css", "text/css; charset=utf-8", include_str!("../assets/page.css")),
    ("/assets/page.js", "text/javascript; charset=utf-8", include_str!("../assets/page.js")),
    ("/assets/icon.svg", "image/svg+xml", include_str!("../assets/icon.svg")),
];

/// The Content-Security-Policy under which the views work. It allows nothing inline, and nothing from elsewhere.
pub const POLICY: &str = "default-src 'none'; style-src 'self'; script-src 'self'; img-src 'self'; connect-src 'self'; \
                          form-action 'self'; base-uri 'none'; frame-ancestors 'none'";

/// They name their contents, so browsers may keep them.
static ASSET_LINKS: LazyLock<[String; 3]> =
    LazyLock::new(|| ASSETS.map(|(path, _, text)| format!("{path}?{}", &blake3::hash(text.as_bytes()).to_hex()[..12])));

/// Who is looking, and when.
pub struct Viewer {
    pub team: Team,
    /// From the Unix epoch.
    pub now_s: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Tab {
    Farm,
    Batches,
    History,
}

const TABS: [(Tab, &str, &str, &str); 3] = [
    (Tab::Farm, "Farm", "/", "f"),
    (Tab::Batches, "Batches", "/batches", "b"),
    (Tab::History, "History", "/history", "h"),
];

fn document(title: &str, bar: Markup, main: Markup) -> Markup {
    let [style, script, icon] = &*ASSET_LINKS;
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (title) " · Lockstep" }
                link rel="icon" href=(icon);
                link rel="stylesheet" href=(style);
                script type="module" src=(script) {}
            }
            body {
                a.skip href="#main" { "Skip to the content" }
                header { a.brand href="/" { img src=(icon) alt=""; "Lockstep" } (bar) }
                p #offline role="alert" hidden { "The farm does not answer. This is what it last said, and the page keeps asking." }
                p #held role="status" hidden { "The part with the selected text is out of date. Clear the selection to see what is new." }
                main #main { (main) }
            }
        }
    }
}

fn tabs(current: Option<Tab>) -> Markup {
    html! {
        nav aria-label="Views" {
            @for (tab, name, path, key) in TABS {
                a href=(path) data-key=(key) aria-current=[(Some(tab) == current).then_some("page")] { (name) }
            }
        }
    }
}

fn sign_out(team: Option<&Team>) -> Markup {
    html! { form.account method="post" action=(links::SIGN_OUT) { @if let Some(team) = team { span { (team) } } button { "Sign out" } } }
}

impl Viewer {
    pub(crate) fn page(&self, tab: Tab, title: &str, main: Markup) -> Markup {
        let keys = html! {
            footer.needs-script {
                span { kbd { "j" } kbd { "k" } " next and previous row" }
                span { kbd { "/" } " search" }
                span { kbd { "f" } kbd { "b" } kbd { "h" } " farm, batches, history" }
            }
        };
        document(title, html! { (tabs(Some(tab))) (sign_out(Some(&self.team))) }, html! { (main) (keys) })
    }
}

/// `next` is the view that was asked for.
pub fn sign_in(next: &str, refusal: Option<&str>) -> Markup {
    let form = html! {
        form.card.dialog method="post" action=(links::SIGN_IN) {
            h1 { "Sign in to this farm" }
            p.faint { "Use your team's token, the one in " code { "LOCKSTEP_TOKEN" } "." }
            @if let Some(why) = refusal { p.notice.bad role="alert" { (why) } }
            label for="token" { "Token" }
            input #token type="password" name="token" autocomplete="current-password" required autofocus;
            input type="hidden" name="next" value=(next);
            button.primary { "Sign in" }
        }
    };
    document("Sign in", html! {}, form)
}

pub fn error(error: &Error) -> Markup {
    let (title, help) = match error.kind {
        ErrorKind::Unavailable => ("The farm is not answering", "This page loads by itself once it does."),
        ErrorKind::NotFound => (
            "Not found",
            "It may have expired or been deleted, or belong to another team. An attempt that was lost runs again under a new id.",
        ),
        ErrorKind::Forbidden => ("This token cannot see that", "Sign out, and use another."),
        ErrorKind::BadInput => ("That cannot be shown", "Go back, and change what you asked for."),
        _ => ("That cannot be shown", "The farm's operator may know more."),
    };
    let main = html! {
        section.card.dialog data-retry[error.kind == ErrorKind::Unavailable] {
            h1 { (title) }
            p.notice.bad { (error) }
            p.faint { (help) }
        }
    };
    document(title, html! { (tabs(None)) (sign_out(None)) }, main)
}
