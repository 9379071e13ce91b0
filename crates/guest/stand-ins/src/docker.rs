//! The part of Docker's command line that is about images, and when a build in the test is the one that ran outside.

use crate::{Refusal, context::Files, digest, whole_name};
use clap::{Args, Parser};
use lockstep_node_plan::Outside;
use path_clean::PathClean;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

#[derive(Debug, Parser)]
#[command(args_override_self = true, disable_help_flag = true, disable_help_subcommand = true)]
pub enum Call {
    Build(BuildCall),
    Images {
        #[arg(long, short, required = true)]
        quiet: bool,
        image: String,
    },
    #[command(alias = "info")]
    Version,
    Inspect {
        #[arg(long, short, value_parser = ["{{.Id}}", "{{ .Id }}", "{{.ID}}", "{{ .ID }}"])]
        format: Option<String>,
        image: String,
    },
    Pull {
        #[arg(long, short)]
        quiet: bool,
        #[arg(long, value_parser = [PLATFORM])]
        platform: Option<String>,
        image: String,
    },
    Save {
        #[arg(long, short)]
        output: Option<PathBuf>,
        #[arg(long, value_parser = [PLATFORM])]
        platform: Option<String>,
        #[arg(required = true)]
        images: Vec<String>,
    },
    Tag {
        source: String,
        target: String,
    },
}

const PLATFORM: &str = "linux/amd64";

#[derive(Debug, Args)]
pub struct BuildCall {
    context: PathBuf,
    #[arg(long = "tag", short, required = true)]
    pub tags: Vec<String>,
    #[arg(long, short)]
    file: Option<PathBuf>,
    #[arg(long)]
    target: Option<String>,
    #[arg(long)]
    build_arg: Vec<String>,
    #[arg(long, value_parser = [PLATFORM, ""])]
    platform: Option<String>,
    #[arg(long, short, value_parser = ["type=docker"])]
    output: Option<String>,
    #[arg(long, short)]
    pub quiet: bool,
    #[arg(long)]
    secret: Vec<String>,
    /// These change nothing that a pod could see.
    #[arg(long, aliases = ["rm", "force-rm", "no-cache", "pull", "provenance", "sbom"])]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "")]
    load: Vec<String>,
    #[arg(long, aliases = ["progress", "network", "cache-from", "cache-to", "builder", "ssh", "add-host"])]
    label: Vec<String>,
}

/// They say where and how loudly Docker works, and take a value or not. Outside, the image must turn up all the same.
const LEADING_FLAGS: [(&[&str], bool); 2] = [
    (&["--builder", "--config", "--context", "-c", "--host", "-H", "--log-level", "-l"], true),
    (&["--debug", "-D"], false),
];

/// Without the flags that come before a command's name, and with that in its shortest form.
fn plain(words: &[String]) -> Vec<&str> {
    fn skip_flags<'a, 'b>(mut words: &'a [&'b str]) -> &'a [&'b str] {
        while let Some((name, value)) = words.first().map(|word| word.split_once('=').unwrap_or((word, "")))
            && let Some((_, takes_value)) = LEADING_FLAGS.iter().find(|(names, _)| names.contains(&name))
        {
            words = words.get(1 + usize::from(*takes_value && value.is_empty())..).unwrap_or_default();
        }
        words
    }
    let all = Vec::from_iter(words.iter().map(String::as_str));
    let Some((first, rest)) = skip_flags(&all).split_first() else { return Vec::new() };
    match (*first, skip_flags(rest)) {
        ("buildx" | "builder", ["build" | "b", rest @ ..]) => [&["build"], rest].concat(),
        ("image", rest @ ["build" | "inspect" | "pull" | "save" | "tag", ..]) => rest.to_vec(),
        ("buildx" | "builder", rest) => [&["buildx"], rest].concat(),
        _ => [&[*first], rest].concat(),
    }
}

/// A real kind finds its nodes so.
fn is_of_real_kind(words: &[&str]) -> bool {
    words.iter().any(|word| word.contains("io.x-k8s.kind.cluster"))
}

/// Whether a suite that ignores the failure of this command still has the cluster and the images that it believes it has.
pub fn is_harmless(words: &[String], machines: &[String]) -> bool {
    const ONLY_READ: &str = "diff events history images info inspect list logs ls port ps search stats top version";
    const OF_IMAGES: &str = "login logout prune pull push remove rm rmi save";
    const OF_CONTAINERS: &str = "connect cp create disconnect exec kill pause restart run start stop unpause wait";
    let is_in = |list: &str, word: &str| list.split(' ').any(|it| it == word);
    let words = plain(words);
    let names_a_node = words.iter().any(|word| machines.iter().any(|name| word.split(':').any(|it| it == name)));
    match words[..] {
        _ if is_of_real_kind(&words) => false,
        [] | ["context" | "manifest" | "system" | "volume", ..] => true,
        ["buildx", verb, ..] => is_in("create du inspect ls prune rm stop use version", verb),
        ["compose", verb, ..] => is_in("config down logs ps version", verb),
        ["container" | "image" | "network", verb, ..] | [verb, ..] => {
            is_in(ONLY_READ, verb) || !names_a_node && (is_in(OF_IMAGES, verb) || is_in(OF_CONTAINERS, verb))
        }
    }
}

impl Call {
    pub fn parse(words: &[String]) -> Result<Self, Refusal> {
        let words = plain(words);
        if let ["--version" | "-v"] | ["buildx", "version"] = words[..] {
            return Ok(Self::Version);
        } else if is_of_real_kind(&words) {
            let help = "name that program in `kind_paths` of [kubernetes], or have the suite run the `kind` on PATH";
            return Err(Refusal::new("a real kind has asked for Docker's containers", help));
        }
        let answers =
            "no containers, and only Docker's `build`, `pull`, `save`, `tag`, `images -q`, `inspect` and `version`";
        crate::parse(&Vec::from_iter(words.into_iter().map(str::to_owned)), answers)
    }
}

/// What decides an image's contents.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recipe {
    pub context: PathBuf,
    pub file: PathBuf,
    target: Option<String>,
    /// The digests of their values, which may be secret.
    args: BTreeMap<String, String>,
    /// Only their ids. As for Docker's cache, their values do not count.
    #[serde(default)]
    secrets: BTreeSet<String>,
}

/// A `docker build` that ran outside.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Built {
    pub recipe: Recipe,
    /// The files of its context that the test gets, whether or not the Dockerfile names them.
    pub sources: Files,
    /// What the Dockerfile took, as the build began. That includes files that git ignores.
    #[serde(default)]
    pub copied: Files,
    /// The `ONBUILD` steps of its base images.
    #[serde(default)]
    pub inherited: Vec<String>,
}

/// With this first argument, the members' program prints the [`Note`] of the `docker` command that follows.
pub const NOTE_FLAG: &str = "--note-build";

/// A build that is about to run outside.
#[derive(Serialize, Deserialize)]
pub struct Note {
    /// Every image that it may name, even if it cannot be read.
    pub mentioned: Vec<String>,
    pub builds: Builds,
}

impl Note {
    /// `steps_of` gives an image's `ONBUILD` steps, if it can find them.
    pub fn take(
        words: &[String],
        folder: &Path,
        variable: impl Fn(&str) -> Option<String>,
        steps_of: impl Fn(&str) -> Option<Vec<String>>,
    ) -> Self {
        let mut builds = Builds::new();
        if let Ok(Call::Build(call)) = Call::parse(words)
            && let Ok(recipe) = call.recipe(folder, variable)
        {
            let inherited = crate::context::inherited(&recipe, steps_of);
            let built =
                Built { copied: crate::context::copied(&recipe, &inherited), sources: Files::new(), recipe, inherited };
            builds.extend(call.tags.iter().map(|name| (whole_name(name), built.clone())));
        }
        Self { mentioned: words.iter().map(|it| whole_name(it.rsplit('=').next().unwrap_or(it))).collect(), builds }
    }
}

/// By their images' whole names.
pub type Builds = BTreeMap<String, Built>;

impl BuildCall {
    pub fn recipe(&self, folder: &Path, variable: impl Fn(&str) -> Option<String>) -> Result<Recipe, Refusal> {
        if [Some(&self.context), self.file.as_ref()].into_iter().flatten().any(|path| path.as_os_str() == "-") {
            let message = "a build from standard input cannot be compared with the one outside";
            return Err(Refusal::new(message, "build from files"));
        }
        let context = folder.join(&self.context).clean();
        let args = self.build_arg.iter().filter_map(|arg| match arg.split_once('=') {
            Some((name, value)) => Some((name.to_owned(), digest(value.as_bytes()))),
            None => Some((arg.clone(), digest(variable(arg)?.as_bytes()))),
        });
        let file = self.file.as_ref().map_or(context.join("Dockerfile"), |file| folder.join(file).clean());
        let id =
            |secret: &String| secret.split(',').find_map(|it| it.strip_prefix("id=")).unwrap_or_default().to_owned();
        let secrets = self.secret.iter().map(id).collect();
        Ok(Recipe { context, file, target: self.target.clone(), args: args.collect(), secrets })
    }
}

/// Refuses unless `image` was built outside in this way, from the files that it would copy `now`. `digest_of` reads others.
pub fn check_build(
    outside: &Outside,
    builds: &Builds,
    (image, asked, now): (&str, &Recipe, &Files),
    digest_of: impl Fn(&Path) -> Option<String>,
) -> Result<(), Refusal> {
    let whole = whole_name(image);
    let Some(build) = outside.builds.iter().find(|build| build.images.iter().any(|it| whole_name(it) == whole)) else {
        let help = format!("add build = [{{ image = {image:?}, run = [\"make\", ...] }}] to [kubernetes]");
        return Err(Refusal::new(format!("the episode has no command that builds {image:?}"), help));
    };
    let same = format!("have `{}` build it as the suite does", build.run.join(" "));
    let Some(Built { recipe, sources, copied, .. }) = builds.get(&whole) else {
        let message = format!("no such `docker build` of {image:?} is known to have run outside");
        return Err(Refusal::new(message, format!("{same}, and not in a step that has `inputs`")));
    };
    let differs = |what: &str, help: &str| Err(Refusal::new(format!("{image:?} was built outside with {what}"), help));
    let mut args = recipe.args.keys().chain(asked.args.keys()).filter(|name| !build.varying_args.contains(name));
    let edited = sources.iter().filter(|(path, then)| digest_of(path).as_ref() != Some(then));
    let mut files = edited.chain(now.iter().filter(|(path, now)| copied.get(*path) != Some(now))).map(|(path, _)| path);
    let varies =
        |path: &Path| build.varying_files.iter().any(|it| path.starts_with(Path::new(&build.folder).join(it).clean()));
    let lacking = Vec::from_iter(copied.keys().filter(|path| !now.contains_key(*path) && !varies(path)));
    if recipe.context != asked.context {
        differs(&format!("the context {}", recipe.context.display()), &same)
    } else if recipe.file != asked.file {
        differs(&format!("the file {}", recipe.file.display()), &same)
    } else if recipe.target != asked.target {
        differs("another --target", &same)
    } else if recipe.secrets != asked.secrets {
        differs("another --secret", &same)
    } else if let Some(name) = args.find(|name| recipe.args.get(*name) != asked.args.get(*name)) {
        let help = format!("{same}. If the tests do not depend on it, add varying_args = [{name:?}] to the build");
        differs(&format!("another --build-arg {name}"), &help)
    } else if let Some(path) = files.find(|path| !varies(path)) {
        let name = path.strip_prefix(&build.folder).unwrap_or(path);
        let help = format!(
            "{same}, and give each variant an image of its own. If the image does without the file, put it in .dockerignore. \
             If the tests do not depend on the difference, add varying_files = [{name:?}] to the build"
        );
        let which = if sources.contains_key(path) || copied.contains_key(path) { "another" } else { "no" };
        differs(&format!("{which} {}", path.display()), &help)
    } else if !lacking.is_empty() {
        // The suite may have tried to delete these, to build a variant without them.
        let tops = BTreeSet::from_iter(lacking.iter().map(|path| top_outside(path, now)));
        let names = Vec::from_iter(tops.iter().map(|path| path.strip_prefix(&build.folder).unwrap_or(path)));
        let help = format!(
            "git ignores those files, so the test did not get them. If the image does without them, put them in .dockerignore. \
             If the suite does not remove them, add varying_files = {names:?} to the build"
        );
        differs(&format!("{names:?}, which the test lacks"), &help)
    } else {
        Ok(())
    }
}

/// The largest folder around a file that holds none of `others`, or else the file itself.
fn top_outside<'a>(path: &'a Path, others: &Files) -> &'a Path {
    let has_none = |top: &&Path| others.range(top.to_path_buf()..).next().is_none_or(|(it, _)| !it.starts_with(top));
    path.ancestors().take_while(has_none).last().unwrap_or(path)
}

/// One image stands for all the builds of its name in a test, so not even `varying_files` may differ between those.
pub fn check_rebuild(image: &str, earlier: &Files, now: &Files) -> Result<(), Refusal> {
    let Some(path) = earlier.keys().chain(now.keys()).find(|path| earlier.get(*path) != now.get(*path)) else {
        return Ok(());
    };
    let message = format!("{} has changed since the test last built {image:?}", path.display());
    let help = "give each variant an image of its own, or put the file in .dockerignore if the image does without it";
    Err(Refusal::new(message, help))
}
