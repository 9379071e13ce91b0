//! Ginkgo's suites. Version 2 writes a report, and version 1 only prints one.

use super::{
    Ended, Listed,
    go::{self, quoted, take_flag},
};
use crate::process::{self, arguments, command};
use anyhow::{Context, Result, ensure};
use lockstep_suite_plan::{Choice, Program, RESULTS_FOLDER};
use quick_xml::escape::escape;
use serde::Deserialize;
use std::{collections::BTreeMap, fs, process::Command};

const REPORT: &str = "/lockstep/ginkgo.json";

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Report {
    suite_description: String,
    spec_reports: Option<Vec<Spec>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Spec {
    container_hierarchy_texts: Option<Vec<String>>,
    leaf_node_type: String,
    leaf_node_text: String,
    #[serde(default)]
    is_in_ordered_container: bool,
    state: String,
    failure: Option<Failure>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Failure {
    message: String,
}

impl Spec {
    fn texts(&self) -> impl Iterator<Item = &str> {
        let texts = self.container_hierarchy_texts.iter().flatten().chain([&self.leaf_node_text]);
        texts.map(String::as_str).filter(|text| !text.is_empty())
    }

    fn text(&self) -> String {
        Vec::from_iter(self.texts()).join(" ")
    }

    fn is_among(&self, texts: &[String]) -> bool {
        self.leaf_node_type == "It" && texts.contains(&self.text())
    }

    /// One that a filter has left out is `skipped` too, but with no message.
    fn was_skipped(&self) -> bool {
        self.state == "pending" || self.state == "skipped" && self.failure.is_some()
    }
}

/// The program with these flags first, and with another focus if one is given.
fn with_flags(program: &Program, flags: &[&str], focus: Option<String>) -> Command {
    let others = match focus {
        Some(_) => take_flag(arguments(program), "ginkgo.focus").0,
        None => arguments(program).collect(),
    };
    let (others, focus) =
        (take_flag(others.into_iter(), "ginkgo.json-report").0, focus.map(|focus| format!("-ginkgo.focus={focus}")));
    command(program, flags.iter().copied().chain(focus.as_deref()).chain(others))
}

fn read_report() -> Result<Option<Report>> {
    let Ok(json) = fs::read(REPORT) else { return Ok(None) };
    fs::remove_file(REPORT)?;
    Ok(serde_json::from_slice::<Vec<Report>>(&json).context("cannot read Ginkgo's report")?.pop())
}

/// The functions of a package's tests that mention `RunSpecs`, if its source is at hand.
fn likely_starters(folder: &str) -> Vec<String> {
    let files = fs::read_dir(folder).into_iter().flatten().flatten();
    let files = files.filter(|file| file.file_name().to_string_lossy().ends_with("_test.go"));
    let source = Vec::from_iter(files.flat_map(|file| fs::read_to_string(file.path()))).join("\n");
    let functions = source.split("\nfunc ").skip(1).filter(|function| function.contains("RunSpecs"));
    functions.filter_map(|function| Some(function.split_once('(')?.0.to_owned())).collect()
}

/// A package's Go tests, with the specs in place of the one that starts the suite.
///
/// Only a dry run shows which one that is, and any other really runs in it. So the source says which to try. A suite
/// that is missed, or whose dry run fails, stays one test with all its specs.
pub fn list_package(program: &Program, contents: &[u8], specs_of: fn(&Program) -> Result<Listed>) -> Result<Listed> {
    let (mut listed, likely) = (go::list(program, contents)?, likely_starters(&program.folder));
    if listed.iter().all(|(_, choice)| *choice == Choice::GoPackage) {
        return Ok(specs_of(program).unwrap_or(listed));
    }
    let is_sure = !likely.is_empty() && likely.iter().all(|name| name.starts_with("Test"));
    let may_start = |name: &String| if is_sure { likely.contains(name) } else { name.starts_with("Test") };
    for (nth, (name, choice)) in listed.iter().enumerate().filter(|(_, (name, _))| may_start(name)) {
        let Choice::Go(pattern) = choice.clone() else { continue };
        match specs_of(&go::only(program, &pattern)) {
            Ok(specs) => {
                let within = |(name, choice)| (name, Choice::InGoTest(pattern.clone(), Box::new(choice)));
                listed.splice(nth..=nth, specs.into_iter().map(within));
                break;
            }
            Err(why) => eprintln!("lockstep: {name} is one test: {why:#}"),
        }
    }
    Ok(listed)
}

pub fn list(program: &Program) -> Result<Listed> {
    let flags = ["-ginkgo.dry-run", "-ginkgo.no-color", "-ginkgo.json-report", REPORT];
    let (listed, report) = (process::listing(&mut with_flags(program, &flags, None)), read_report());
    let Report { suite_description: description, spec_reports } =
        listed.and(report)?.context("Ginkgo wrote no report as it listed the tests")?;
    let mut tests = BTreeMap::<_, Vec<_>>::new();
    for spec in spec_reports.iter().flatten().filter(|spec| spec.leaf_node_type == "It" && spec.state != "skipped") {
        // The report does not say which of its containers is the ordered one.
        let outermost = spec.texts().next().filter(|_| spec.is_in_ordered_container);
        tests.entry(outermost.map_or_else(|| spec.text(), str::to_owned)).or_default().push(spec.text());
    }
    Ok(tests
        .into_iter()
        .map(|(name, specs)| (name, Choice::Ginkgo { description: description.clone(), specs }))
        .collect())
}

pub fn run(program: &Program, description: &str, texts: &[String]) -> Result<Ended> {
    let patterns = Vec::from_iter(texts.iter().map(|text| quoted(text)));
    let focus = format!("^{} (?:{})$", quoted(description), patterns.join("|"));
    let code =
        process::run(&mut with_flags(program, &["-ginkgo.no-color", "-ginkgo.json-report", REPORT], Some(focus)))?;
    let all = read_report()?.and_then(|report| report.spec_reports).unwrap_or_default();
    fs::write(
        format!("{RESULTS_FOLDER}/ginkgo.xml"),
        junit(&Vec::from_iter(all.iter().filter(|it| it.is_among(texts)))),
    )?;
    Ended::unless_failed(code, || Ok(reported(&all, texts)))
}

fn reported(all: &[Spec], texts: &[String]) -> Ended {
    let own = Vec::from_iter(all.iter().filter(|spec| spec.is_among(texts)));
    let is_suite_skipped = all.iter().any(|spec| spec.leaf_node_type != "It" && spec.was_skipped());
    let has_ended =
        |text: &String| own.iter().any(|it| it.text() == *text && (it.state == "passed" || it.was_skipped()));
    if all.iter().any(|spec| !["passed", "skipped", "pending"].contains(&&*spec.state)) {
        Ended::Failed(1)
    } else if is_suite_skipped || texts.iter().all(has_ended) {
        Ended::of(own.iter().any(|spec| spec.state == "passed"), true)
    } else {
        Ended::NeverRan
    }
}

/// Ginkgo's own file would have every spec that the focus left out.
fn junit(specs: &[&Spec]) -> String {
    let case = |spec: &&Spec| {
        let message = escape(spec.failure.as_ref().map_or("", |failure| &failure.message));
        let result = match &*spec.state {
            "passed" => String::new(),
            "skipped" | "pending" => "<skipped/>".to_owned(),
            _ => format!(r#"<failure message="{message}">{message}</failure>"#),
        };
        format!(r#"<testcase name="{}">{result}</testcase>"#, escape(spec.text()).replace('\n', "&#10;"))
    };
    format!("<testsuite>{}</testsuite>", String::from_iter(specs.iter().map(case)))
}

const FLAGS_1: [&str; 2] = ["-ginkgo.v", "-ginkgo.noColor"];

fn count_before(word: &str, line: &str) -> Option<usize> {
    line.split_once(word)?.0.rsplit(' ').next()?.parse().ok()
}

fn announced(lines: &[String]) -> Option<usize> {
    lines.iter().filter(|line| line.starts_with("Will run ")).find_map(|line| count_before(" of ", line))
}

fn is_border(line: &str) -> bool {
    line.is_empty() || line.starts_with("-----") && line.ends_with('-')
}

/// A dry run prints a line with a spec's containers, if it has any, and then its text, its place and a dot.
fn specs_1(lines: &[String]) -> Vec<String> {
    let dots = (2..lines.len()).filter(|at| lines[*at].starts_with('•'));
    let text = |dot: usize| {
        let block =
            &lines[lines[..dot].iter().rposition(|line| is_border(line)).map_or(0, |border| border + 1)..dot - 1];
        let Some((containers, own)) = block.split_first().filter(|_| lines[dot - 1].starts_with("  ")) else {
            return block.join("\n");
        };
        let own = own.iter().map(|line| line.strip_prefix("  ").unwrap_or(line));
        format!("{containers}{}", Vec::from_iter(own).join("\n"))
    };
    dots.map(text).collect()
}

/// Each has a block in which its containers' texts and its own alternate with their places.
fn pending_1(lines: &[String]) -> impl Iterator<Item = String> {
    let text = |block: &[String]| {
        let texts = block.iter().take_while(|line| !is_border(line)).step_by(2).enumerate();
        Vec::from_iter(texts.map(|(depth, line)| line.get(2 * depth..).unwrap_or_default())).join(" ")
    };
    lines.split(|line| line == "P [PENDING]").skip(1).map(text)
}

pub fn list_1(program: &Program) -> Result<Listed> {
    let lines = process::listing(&mut with_flags(program, &[FLAGS_1[0], FLAGS_1[1], "-ginkgo.dryRun"], None))?;
    let (specs, expected) = (specs_1(&lines), announced(&lines).context("Ginkgo did not say how many specs it has")?);
    ensure!(specs.len() == expected, "Ginkgo has {expected} specs, and its dry run named {}", specs.len());
    Ok(specs.into_iter().chain(pending_1(&lines)).map(|name| (name, Choice::Ginkgo1)).collect())
}

pub fn run_1(program: &Program, name: &str) -> Result<Ended> {
    let mut command = with_flags(program, &FLAGS_1, Some(format!(r"\[Top Level\] {}$", quoted(name))));
    let (code, lines) = process::watch(&mut command, |line| line.starts_with("Will run ") || line.contains("! -- "))?;
    let totals = lines.iter().rfind(|line| line.contains(" Passed | "));
    let [passed, pending] = [" Passed", " Pending"].map(|word| totals.and_then(|line| count_before(word, line)));
    let code = if totals.is_some_and(|line| line.starts_with("FAIL!")) { 1 } else { code };
    Ended::unless_failed(code, || {
        Ok(Ended::of(passed > Some(0), passed.is_some() && announced(&lines).max(pending) > Some(0)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_versions_dry_run_names_each_spec() {
        let output = "Will run 3 of 9 specs\n\nat the top\n/a_test.go:5\n•SS\n------------------------------\n\
                      [sig-a] Pods in a row \n  should end\n  /a_test.go:9\n•{\"msg\":\"PASSED\"}\n\
                      ------------------------------\nshop \n  two\n  lines\n  /a_test.go:12\n•\nRan 3 of 9 Specs";
        let lines = Vec::from_iter(output.lines().map(str::to_owned));
        assert_eq!(specs_1(&lines), ["at the top", "[sig-a] Pods in a row should end", "shop two\nlines"]);
        assert_eq!(announced(&lines), Some(3));
        let output = "P [PENDING]\nshop\n/a_test.go:4\n  sells\n  /a_test.go:9\n------------------------------\nSS";
        assert_eq!(Vec::from_iter(pending_1(&Vec::from_iter(output.lines().map(str::to_owned)))), ["shop sells"]);
    }

    #[test]
    fn specs_pass_only_if_the_report_says_how_each_has_ended() {
        let spec = |kind: &str, text: &str, state: &str, message: Option<&str>| Spec {
            container_hierarchy_texts: None,
            leaf_node_type: kind.into(),
            leaf_node_text: text.into(),
            is_in_ordered_container: false,
            state: state.into(),
            failure: message.map(|message| Failure { message: message.into() }),
        };
        let mut all = vec![
            spec("It", "passes", "passed", None),
            spec("It", "skips", "skipped", Some("later")),
            spec("It", "waits", "pending", None),
            spec("It", "is left out", "skipped", None),
        ];
        let ended = |all: &[Spec], texts: &str| reported(all, &Vec::from_iter(texts.split(',').map(str::to_owned)));
        let texts = ["passes,skips", "skips,waits", "passes,is left out", "is gone"];
        assert_eq!(
            texts.map(|texts| ended(&all, texts)),
            [Ended::Passed, Ended::Skipped, Ended::NeverRan, Ended::NeverRan]
        );
        all.push(spec("AfterSuite", "", "panicked", Some("lost")));
        assert_eq!(ended(&all, "passes"), Ended::Failed(1));
    }
}
