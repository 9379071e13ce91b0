//! `docker`, as one that has the episode's images and can run nothing.

use super::{
    Episode, asks_for_help,
    images::{self, Image},
    misleading,
};
use anyhow::{Result, ensure};
use lockstep_node_plan::BUILDS_PATH;
use lockstep_stand_ins::{
    digest,
    docker::{BuildCall, Builds, Call, check_build},
    find_image,
};
use serde_json::json;
use std::{
    env,
    fs::{self, File},
    io,
};

pub async fn run(episode: &Episode, words: &[String]) -> Result<()> {
    let is_vital = words.iter().take(2).any(|word| word == "build") && !asks_for_help(words);
    match Call::parse(words).map_err(|it| if is_vital { misleading(it) } else { it.into() })? {
        Call::Version => println!("Docker stand-in of Lockstep: it has the episode's images, and runs no containers"),
        Call::Build(call) => {
            check(episode, &call).map_err(misleading)?;
            if call.quiet {
                println!("{}", Image::find(episode, &call.tags[0]).await?.id());
            } else {
                eprintln!("Lockstep has built {} outside, just before this run.", call.tags.join(" and "));
            }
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
            let (from, to) = (Image::find(episode, &source).await, Image::find(episode, &target).await?);
            let check = || {
                ensure!(from?.id() == to.id(), "the episode's {target:?} is another image than its {source:?}");
                Ok(())
            };
            check().map_err(misleading)?;
        }
        Call::Save { output: Some(path), images, .. } => images::save(episode, &images, File::create(path)?).await?,
        Call::Save { output: None, images, .. } => images::save(episode, &images, io::stdout()).await?,
    }
    Ok(())
}

fn check(episode: &Episode, call: &BuildCall) -> Result<()> {
    let builds: Builds = fs::read(BUILDS_PATH).map_or(Ok(Builds::new()), |text| serde_json::from_slice(&text))?;
    let recipe = call.recipe(&env::current_dir()?, |name| env::var(name).ok())?;
    for image in &call.tags {
        check_build(&episode.outside, &builds, (image, &recipe), |path| fs::read(path).ok().map(|it| digest(&it)))?;
    }
    Ok(())
}
