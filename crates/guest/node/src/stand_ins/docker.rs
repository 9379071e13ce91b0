//! `docker`, as one that has the episode's images and can run nothing.

use super::{
    Episode, harmless,
    images::{self, Image},
};
use crate::programs;
use anyhow::{Result, ensure};
use lockstep_node_plan::BUILDS_PATH;
use lockstep_stand_ins::{
    Refusal, context, digest,
    docker::{BuildCall, Builds, Call, check_build, check_rebuild},
    find_image, whole_name,
};
use serde_json::{Map, json};
use std::{
    env,
    fs::{self, File},
    io,
    process::Command,
};

/// What the test's first build of each image has copied.
const EARLIER: &str = "/lockstep/outside/built";

pub async fn run(episode: &Episode, words: &[String]) -> Result<()> {
    match Call::parse(words)? {
        Call::Version => println!("Docker stand-in of Lockstep: it has the episode's images, and runs no containers"),
        Call::Build(call) => {
            check(episode, &call)?;
            if call.quiet {
                println!("{}", Image::find(episode, &call.tags[0]).await?.id());
            } else {
                eprintln!("Lockstep has built {} outside, just before this run.", call.tags.join(" and "));
            }
        }
        Call::Pull { image, .. } if is_built(episode, &image) => {
            let help = "give the image that you build another tag than the one that you pull";
            return Err(Refusal::new(format!("the episode's {image:?} is the one that it builds"), help).into());
        }
        Call::Pull { image, .. } => println!("{}", find_image(&episode.outside.images, &image)?),
        Call::Images { image, .. } => {
            if find_image(&episode.outside.images, &image).is_ok() {
                println!("{:.12}", Image::find(episode, &image).await?.id().trim_start_matches("sha256:"));
            }
        }
        Call::Inspect { format, image } => {
            let found = Image::find(episode, &image).await?;
            match format {
                Some(_) => println!("{}", found.id()),
                None => println!("{:#}", json!([{ "Id": found.id(), "RepoTags": [image] }])),
            }
        }
        Call::Tag { source, target } => {
            // No pod can have an image of a name that the episode lacks.
            find_image(&episode.outside.images, &target).map_err(harmless)?;
            let (from, to) = (Image::find(episode, &source).await?, Image::find(episode, &target).await?);
            ensure!(from.id() == to.id(), "the episode's {target:?} is another image than its {source:?}");
        }
        Call::Save { output: Some(path), images, .. } => images::save(episode, &images, File::create(path)?).await?,
        Call::Save { output: None, images, .. } => images::save(episode, &images, io::stdout()).await?,
    }
    Ok(())
}

/// Runs outside, before a build, and asks the real Docker. BuildKit keeps base images to itself, so one that is missing is pulled.
pub fn onbuild_steps(image: &str) -> Option<Vec<String>> {
    let docker = |words: &[&str]| {
        let output = Command::new("docker").args(words).arg(image).output().ok()?;
        output.status.success().then_some(output.stdout)
    };
    let inspect = || docker(&["image", "inspect", "--format", "{{json .Config}}"]);
    let config = inspect().or_else(|| docker(&["pull", "--quiet"]).and_then(|_| inspect()));
    let steps = config.and_then(|config| {
        let mut config: Map<_, _> = serde_json::from_slice(&config).ok()?;
        serde_json::from_value::<Option<_>>(config.remove("OnBuild").unwrap_or_default()).ok()
    });
    if steps.is_none() {
        eprintln!(
            "lockstep: Docker cannot show the ONBUILD steps of {image}, so the test's build must match this one in every file"
        );
    }
    steps.map(Option::unwrap_or_default)
}

/// A suite that pulls it means its registry's, such as the last release.
fn is_built(episode: &Episode, image: &str) -> bool {
    episode.outside.builds.iter().flat_map(|build| &build.images).any(|it| whole_name(it) == whole_name(image))
}

fn check(episode: &Episode, call: &BuildCall) -> Result<()> {
    let builds: Builds = fs::read(BUILDS_PATH).map_or(Ok(Builds::new()), |text| serde_json::from_slice(&text))?;
    let recipe = call.recipe(&env::current_dir()?, |name| env::var(name).ok())?;
    for image in &call.tags {
        let now = context::copied(&recipe, builds.get(&whole_name(image)).map_or(&[], |built| &built.inherited));
        check_build(&episode.outside, &builds, (image, &recipe, &now), context::fingerprint)?;
        let path = format!("{EARLIER}/{}", digest(whole_name(image).as_bytes()));
        match fs::read(&path) {
            Ok(earlier) => check_rebuild(image, &serde_json::from_slice(&earlier)?, &now)?,
            Err(_) => programs::write(path, serde_json::to_vec(&now)?)?,
        }
    }
    Ok(())
}
