//! `/sys/devices/system/cpu`: one package, with a core for each of the member's CPUs.

use crate::{
    prelude::*,
    sched::{self, CpuSet},
    vfs::{
        generated::{Generator, folder, name_of, number_in, text},
        tree::{Body, Name},
    },
};

const LISTS: [&str; 3] = ["online", "possible", "present"];

pub struct Cpus;

/// One CPU's folder, and the `topology` in that.
struct Cpu(u32);
struct Topology(u32);

fn line(contents: String) -> (u32, Body) {
    text(move || Ok(format!("{contents}\n").into()))
}

impl Generator for Cpus {
    fn names(&self) -> Vec<Name> {
        sched::all_cpus().iter().map(|cpu| name_of(format!("cpu{cpu}"))).chain(LISTS.map(name_of)).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        if LISTS.iter().any(|list| list.as_bytes() == name) {
            return Some(line(sched::all_cpus().to_string()));
        }
        number_in(name.strip_prefix(b"cpu")?).filter(|cpu| sched::all_cpus().has(*cpu)).map(|cpu| folder(Cpu(cpu)))
    }
}

impl Generator for Cpu {
    fn names(&self) -> Vec<Name> {
        vec![name_of("topology")]
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        (name == b"topology").then(|| folder(Topology(self.0)))
    }
}

impl Topology {
    fn files(&self) -> impl Iterator<Item = (String, String)> {
        let (own, all) = (CpuSet::only(self.0), sched::all_cpus());
        let sets = [("core_cpus", own), ("core_siblings", all), ("package_cpus", all), ("thread_siblings", own)];
        let spelt = move |(name, set): (&str, CpuSet)| {
            [(name.to_owned(), set.mask(all.len())), (format!("{name}_list"), set.to_string())]
        };
        let ids = [("core_id", self.0), ("physical_package_id", 0)];
        sets.into_iter().flat_map(spelt).chain(ids.map(|(name, id)| (name.to_owned(), id.to_string())))
    }
}

impl Generator for Topology {
    fn names(&self) -> Vec<Name> {
        self.files().map(|(name, _)| name_of(name)).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        self.files().find(|(other, _)| other.as_bytes() == name).map(|(_, contents)| line(contents))
    }
}
