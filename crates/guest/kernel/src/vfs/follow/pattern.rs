//! Finding the files that a path with `*` names, in a way that no program can notice.

use crate::{
    prelude::*,
    vfs::{
        Path,
        tree::{Body, Inode, Name},
    },
};
use alloc::collections::BTreeSet;

const ANY_FOLDERS: &[u8] = b"**";
const MAX_LINKS: u32 = 40;
/// The most names that one search looks up.
pub const MAX_STEPS: usize = 100_000;
/// Stands for every folder. The names of an overlay's folder change in a layer that may not be there yet.
const ANY_FOLDER: u64 = 0;

/// The names, with `*`, on which a search depended, by their folders' numbers.
#[derive(Default)]
pub struct Lookups(BTreeMap<u64, BTreeSet<Name>>);

pub struct Search {
    root: Path,
    pub steps: usize,
    pub lookups: Lookups,
    /// Each file, with the path by which it was reached.
    pub found: Vec<(Vec<u8>, Rc<Inode>)>,
}

fn parts(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    path.split(|&byte| byte == b'/').filter(|part| !part.is_empty())
}

fn matches(pattern: &[u8], name: &[u8]) -> bool {
    let mut pieces = pattern.split(|&byte| byte == b'*');
    let Some(rest) = name.strip_prefix(pieces.next().unwrap_or_default()) else { return false };
    let Some(last) = pieces.next_back() else { return rest.is_empty() };
    let after = |rest: &[u8], piece: &[u8]| {
        (0..=rest.len()).find(|&at| rest[at..].starts_with(piece)).map(|at| at + piece.len())
    };
    rest.strip_suffix(last)
        .and_then(|rest| pieces.try_fold(rest, |rest, piece| Some(&rest[after(rest, piece)?..])))
        .is_some()
}

impl Lookups {
    /// Whether a change of this name could change what the search finds.
    pub fn include(&self, folder: &Inode, name: &[u8]) -> bool {
        [folder.number, ANY_FOLDER].iter().filter_map(|key| self.0.get(key)).flatten().any(|it| matches(it, name))
    }
}

impl Search {
    pub fn new(root: Path, patterns: &[String]) -> Self {
        let mut search = Self { root, steps: 0, lookups: Lookups::default(), found: Vec::new() };
        patterns.iter().for_each(|pattern| search.expand(&parts(pattern.as_bytes()).collect::<Vec<_>>()));
        search
    }

    fn expand(&mut self, pattern: &[&[u8]]) {
        // Folders can nest too deep for recursion.
        let mut pending = VecDeque::from([(self.root.clone(), Vec::new(), pattern)]);
        while let Some((place, path, rest)) = pending.pop_front() {
            let [part, later @ ..] = rest else {
                self.found.extend(place.inode().regular().map(|_| (path, place.inode().clone())));
                continue;
            };
            if *part == ANY_FOLDERS {
                pending.push_back((place.clone(), path.clone(), if later.is_empty() { &[b"*"] } else { later }));
            }
            for name in self.names(&place, part) {
                // As in a shell, `**` passes through no link.
                let (links, rest) = if *part == ANY_FOLDERS { (0, rest) } else { (MAX_LINKS, later) };
                let below = self.step(&place, &name, &mut { links });
                pending.extend(below.map(|below| (below, [&path[..], b"/", &name].concat(), rest)));
            }
        }
    }

    fn names(&mut self, folder: &Path, part: &[u8]) -> Vec<Name> {
        if !part.contains(&b'*') {
            return vec![part.into()];
        }
        let listed = self.depend_on(folder, part).and_then(|folder| folder.list().ok()).unwrap_or_default();
        listed.into_iter().map(|entry| entry.name).filter(|name| matches(part, name)).collect()
    }

    /// Gives the folder, unless it is none or the kernel makes it up.
    fn depend_on<'a>(&mut self, folder: &'a Path, name: &[u8]) -> Option<&'a Rc<Inode>> {
        self.steps += 1;
        folder.inode().directory().ok().filter(|it| it.generator().is_none() && self.steps <= MAX_STEPS)?;
        let own = folder.dentry.own_inode();
        let names = self.lookups.0.entry(if own.layers().is_some() { ANY_FOLDER } else { own.number }).or_default();
        if !names.iter().any(|known| matches(known, name)) {
            names.insert(name.into());
        }
        Some(own)
    }

    /// Where a name leads, through at most this many links.
    fn step(&mut self, folder: &Path, name: &[u8], links: &mut u32) -> Option<Path> {
        self.depend_on(folder, name)?;
        let found = match name {
            b"." => folder.clone(),
            b".." => folder.parent(&self.root).unwrap_or_else(|| folder.clone()).topmost(),
            _ => folder.child(name).ok()??.topmost(),
        };
        let Body::Symlink(target) = &found.inode().body else { return Some(found) };
        *links = links.checked_sub(1)?;
        let start = if target.starts_with(b"/") { self.root.clone() } else { folder.clone() };
        parts(target).try_fold(start, |place, name| self.step(&place, name, links))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Tries every way.
    fn matches_slowly(pattern: &[u8], name: &[u8]) -> bool {
        match pattern {
            [] => name.is_empty(),
            [b'*', rest @ ..] => (0..=name.len()).any(|at| matches_slowly(rest, &name[at..])),
            [first, rest @ ..] => name.first() == Some(first) && matches_slowly(rest, &name[1..]),
        }
    }

    fn words(letters: &'static [u8]) -> impl Iterator<Item = Vec<u8>> {
        let word =
            |len, number: usize| (0..len).map(|at| letters[number / letters.len().pow(at) % letters.len()]).collect();
        (0..6).flat_map(move |len| (0..letters.len().pow(len)).map(move |number| word(len, number)))
    }

    #[test]
    fn a_star_stands_for_any_part_of_a_name() {
        for (pattern, name) in words(b"ab*").flat_map(|pattern| words(b"ab").map(move |name| (pattern.clone(), name))) {
            assert_eq!(matches(&pattern, &name), matches_slowly(&pattern, &name), "{pattern:?} {name:?}");
        }
    }
}
