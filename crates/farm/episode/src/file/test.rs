//! The table `[test]`.

use super::{
    error::{Locate, Problem},
    kubernetes::Reading,
    members,
    syntax::MemberTable,
    values::{At, Size},
};
use crate::{Invalid, Member};
use schemars::JsonSchema;
use serde::Deserialize;
use std::{collections::BTreeMap, path::PathBuf};

/// The verdict member of a Kubernetes cluster. It runs in a copy of this file's folder, with kubectl and helm.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct TestTable {
    /// The program and its arguments.
    pub command: At<Vec<String>>,
    /// Environment variables.
    #[serde(default)]
    env: BTreeMap<String, String>,
    /// Further files and folders for it to see in their places: those that git ignores, and those outside the folder.
    #[serde(default)]
    pub inputs: Vec<At<PathBuf>>,
    /// These keys mean what they do for any member.
    image: Option<At<PathBuf>>,
    #[serde(default)]
    files: BTreeMap<String, At<PathBuf>>,
    /// Files or folders to collect when the episode ends. They may be relative to its folder.
    #[serde(default)]
    results: Vec<String>,
    cpus: Option<u16>,
    memory: Option<Size>,
    disk: Option<Size>,
}

impl Reading<'_> {
    pub fn test(&mut self, table: &At<TestTable>) -> Result<Member, Problem> {
        if table.command.is_empty() {
            return Err(Invalid::new("command", "`command` is empty", "name the program that tests the cluster"))
                .within(table);
        }
        let TestTable { image, files, results, cpus, memory, disk, .. } = &**table;
        let member = MemberTable {
            image: image.clone(),
            files: files.clone(),
            results: results.clone(),
            cpus: *cpus,
            memory: *memory,
            disk: *disk,
            verdict: true,
            ..MemberTable::default()
        };
        let env = table.env.iter().map(|(name, value)| Ok((name.clone(), self.vars.fill(value)?)));
        Ok(Member {
            env: env.collect::<Result<_, _>>().within(table)?,
            command: self.words(&table.command).within(table)?,
            ..members::shared_settings(&member, None, self.vars, self.sources, self.measured)?
        })
    }
}
