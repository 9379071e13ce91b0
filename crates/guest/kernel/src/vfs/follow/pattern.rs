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

/// A folder's mount and number, then the index of a pattern, and how many of its parts lead to that folder.
type Stop = ((u32, u64), usize, usize);

/// What must be looked at again when a name changes in one folder.
#[derive(Default)]
struct Dependents {
    /// Those whose next part has a `*`.
    listing: BTreeSet<Stop>,
    /// For a name, the stops and the names there that lead through it, perhaps by links.
    by_name: BTreeMap<Name, BTreeSet<(Stop, Name)>>,
}

/// It holds no path, which would keep a mount busy.
#[derive(Default)]
pub struct Search {
    patterns: Vec<Vec<Name>>,
    /// Each is expanded once, however many ways lead to it. It comes with one of those.
    stops: BTreeMap<Stop, Vec<u8>>,
    /// By the folders' numbers.
    dependents: BTreeMap<u64, Dependents>,
    /// The names that have changed, each with a stop to go on from.
    changed: BTreeSet<(Stop, Name)>,
    /// How many names it has looked up.
    pub steps: usize,
    /// How many of those came before the present update.
    earlier_steps: usize,
    /// Each file that is new to it, or may be, with the path by which it was reached.
    pub found: Vec<(Vec<u8>, Rc<Inode>)>,
}

/// A place, its path, the index of a pattern, and how many of its parts have been used.
type Visit = (Path, Vec<u8>, usize, usize);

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

fn identity(place: &Path) -> (u32, u64) {
    (place.mount.id, place.dentry.own_inode().number)
}

/// The folder, unless it is none or the kernel makes it up.
fn stored_folder(place: &Path) -> Option<&Rc<Inode>> {
    place.inode().directory().ok().filter(|it| it.generator().is_none()).map(|_| place.dentry.own_inode())
}

/// Where a name leads, through at most this many links. `look` hears of each name on the way, and may end the walk.
fn step(
    root: &Path,
    folder: &Path,
    name: &[u8],
    links: &mut u32,
    look: &mut dyn FnMut(&Path, &[u8]) -> bool,
) -> Option<Path> {
    stored_folder(folder).filter(|_| look(folder, name))?;
    let found = match name {
        b"." => folder.clone(),
        b".." => folder.parent(root).unwrap_or_else(|| folder.clone()).topmost(),
        _ => folder.child(name).ok()??.topmost(),
    };
    let Body::Symlink(target) = &found.inode().body else { return Some(found) };
    *links = links.checked_sub(1)?;
    let start = if target.starts_with(b"/") { root.clone() } else { folder.clone() };
    parts(target).try_fold(start, |place, name| step(root, &place, name, links, look))
}

impl Search {
    pub fn new(root: &Path, patterns: &[String]) -> Self {
        let split = |pattern: &String| {
            let mut parts: Vec<Name> = parts(pattern.as_bytes()).map(Name::from).collect();
            parts.extend(parts.last().filter(|last| ***last == *ANY_FOLDERS).map(|_| b"*"[..].into()));
            parts
        };
        let mut search = Self { patterns: patterns.iter().map(split).collect(), ..Self::default() };
        (0..patterns.len()).for_each(|pattern| search.expand(root, [(root.clone(), Vec::new(), pattern, 0)].into()));
        search
    }

    /// Says whether that could change what it finds.
    pub fn note_change(&mut self, folder: &Inode, name: &Name) -> bool {
        for dependents in [folder.number, ANY_FOLDER].iter().filter_map(|key| self.dependents.get(key)) {
            let listing = dependents.listing.iter().filter(|&&(_, index, at)| matches(&self.patterns[index][at], name));
            self.changed.extend(listing.map(|&stop| (stop, name.clone())));
            self.changed.extend(dependents.by_name.get(name).into_iter().flatten().cloned());
        }
        !self.changed.is_empty()
    }

    /// Goes on from the names that have changed. It gives up if a folder is no longer where it was found, or the way is too long.
    pub fn update(&mut self, root: &Path) -> Option<()> {
        self.earlier_steps = self.steps;
        for (stop, name) in core::mem::take(&mut self.changed) {
            let place = self.place_of(root, stop)?;
            let below = self.descend(root, &place, stop, &name);
            self.expand(root, below.into_iter().collect());
        }
        self.has_steps_left().then_some(())
    }

    fn has_steps_left(&self) -> bool {
        self.steps - self.earlier_steps <= MAX_STEPS
    }

    fn place_of(&self, root: &Path, stop: Stop) -> Option<Path> {
        let next = |place: Path, name| step(root, &place, name, &mut { MAX_LINKS }, &mut |_, _| true);
        parts(self.stops.get(&stop)?).try_fold(root.clone(), next).filter(|place| identity(place) == stop.0)
    }

    /// Folders can nest too deep for recursion.
    fn expand(&mut self, root: &Path, mut pending: VecDeque<Visit>) {
        while let Some((place, path, pattern, used)) = pending.pop_front() {
            let Some(part) = self.patterns[pattern].get(used).cloned() else {
                self.found.extend(place.inode().regular().map(|_| (path, place.inode().clone())));
                continue;
            };
            let stop = (identity(&place), pattern, used);
            let is_new = |_: &_| self.has_steps_left() && self.place_of(root, stop).is_none();
            let Some(folder) = stored_folder(&place).filter(is_new) else { continue };
            if *part == *ANY_FOLDERS {
                pending.push_back((place.clone(), path.clone(), pattern, used + 1));
            }
            self.stops.insert(stop, path);
            let names = if part.contains(&b'*') {
                self.steps += 1;
                self.dependents_of(&place).listing.insert(stop);
                let listed = folder.list().unwrap_or_default().into_iter();
                listed.map(|entry| entry.name).filter(|name| matches(&part, name)).collect()
            } else {
                vec![part]
            };
            pending.extend(names.iter().filter_map(|name| self.descend(root, &place, stop, name)));
        }
    }

    fn descend(&mut self, root: &Path, place: &Path, stop: Stop, name: &Name) -> Option<Visit> {
        let (_, pattern, used) = stop;
        let part = &self.patterns[pattern][used];
        // As in a shell, `**` passes through no link.
        let (mut links, used) = if **part == *ANY_FOLDERS { (0, used) } else { (MAX_LINKS, used + 1) };
        let mut is_listed = part.contains(&b'*');
        let below = step(root, place, name, &mut links, &mut |folder, through| {
            self.steps += 1;
            if !core::mem::take(&mut is_listed) {
                self.dependents_of(folder).by_name.entry(through.into()).or_default().insert((stop, name.clone()));
            }
            self.has_steps_left()
        })?;
        Some((below, [&self.stops.get(&stop)?[..], b"/", name].concat(), pattern, used))
    }

    fn dependents_of(&mut self, folder: &Path) -> &mut Dependents {
        let is_below = folder.dentry.layers().is_some_and(|layers| !layers.is_copied_up());
        self.dependents.entry(if is_below { ANY_FOLDER } else { folder.inode().number }).or_default()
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
