//! `include`: an episode file is laid over the files that it names, table by table, before anything is read from it.

use super::{
    FileError, advice,
    error::Problem,
    read_text,
    values::{At, OneOrMany},
};
use serde::{Deserialize, de::IntoDeserializer};
use std::{
    ops::Range,
    path::{Path, PathBuf},
};
use toml::{
    Spanned,
    de::{DeArray, DeTable, DeValue},
};

const MAX_FILES: usize = 16;
/// These lists grow. Any other is replaced.
const GROWING: [&str; 5] = ["member", "fault", "branch", "sweep", "mute"];

/// An episode's files, each after those that it includes.
#[derive(Default)]
pub struct Sources {
    /// A span tells which of them a value came from, since each is read at its own place in this.
    pub text: String,
    files: Vec<(PathBuf, Range<usize>)>,
}

/// The files that a text names, each with its location there.
pub fn named_by(text: &str, path: &Path) -> Result<Vec<(PathBuf, Range<usize>)>, Problem> {
    #[derive(Deserialize)]
    struct Head {
        include: Option<At<OneOrMany<PathBuf>>>,
    }
    // Nearly every episode is then parsed only once.
    let head = text.contains("include").then(|| toml::from_str::<Head>(text)).transpose();
    let head = head.map_err(|error| advice::explain(&error, text))?;
    let Some(include) = head.and_then(|head| head.include) else { return Ok(Vec::new()) };
    Ok(include.0.iter().map(|name| (path.with_file_name("").join(name), include.span())).collect())
}

impl Sources {
    pub fn read(text: &str, path: &Path) -> Result<Self, FileError> {
        let mut sources = Self::default();
        sources.add(text, path, &[]).map(|()| sources)
    }

    /// `above` has the real paths of the files that lead to this one.
    fn add(&mut self, text: &str, path: &Path, above: &[PathBuf]) -> Result<(), FileError> {
        // A script in a multi-line string must not get a carriage return because of the editor that saved it.
        let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n");
        let real = |path: &Path| path.canonicalize().unwrap_or_else(|_| path.to_owned());
        for (included, span) in named_by(&text, path).map_err(|problem| problem.in_file(path, &text))? {
            let refuse = |what: String, help: &str| {
                Problem::new(Some(span.clone()), format!("{}: {what}", included.display()), help).in_file(path, &text)
            };
            let above = [above, &[real(path)]].concat();
            if above.contains(&real(&included)) {
                return Err(refuse("it would include itself".into(), "remove one of the `include` keys"));
            } else if !included.is_file() {
                return Err(refuse("no such file".into(), "paths are relative to the file that names them"));
            } else if self.files.iter().all(|(known, _)| real(known) != real(&included)) {
                if self.files.len() + above.len() >= MAX_FILES {
                    return Err(refuse(format!("an episode has at most {MAX_FILES} files"), "join some of them"));
                }
                self.add(&read_text(&included)?, &included, &above)?;
            }
        }
        self.files.push((path.to_owned(), self.text.len()..self.text.len() + text.len()));
        self.text += &text;
        self.text.push('\n');
        Ok(())
    }

    fn merged<T>(&self, read: impl FnOnce(Spanned<DeTable>) -> T) -> Result<T, toml::de::Error> {
        let placed =
            Vec::from_iter(self.files.iter().map(|(_, range)| " ".repeat(range.start) + &self.text[range.clone()]));
        let mut merged = DeTable::new();
        for text in &placed {
            merged.remove("name");
            merged.remove("include");
            lay_over(&mut merged, DeTable::parse(text)?.into_inner(), true);
        }
        let own_start = self.files.last().map_or(0, |(_, range)| range.start);
        Ok(read(Spanned::new(own_start..own_start, merged)))
    }

    pub fn deserialize<T: for<'de> Deserialize<'de>>(&self) -> Result<T, Problem> {
        let read = self.merged(|table| T::deserialize(table.into_deserializer())).flatten();
        read.map_err(|error| advice::explain(&error, &self.text))
    }

    /// The file that has this location, or else the episode's own.
    fn file_at(&self, offset: Option<usize>) -> &(PathBuf, Range<usize>) {
        let has_it = |(_, range): &&(_, Range<usize>)| offset.is_none_or(|offset| range.start <= offset);
        self.files.iter().rfind(has_it).expect("the first file starts at 0")
    }

    /// What a path is relative to.
    pub fn folder_of<T>(&self, path: &At<T>) -> PathBuf {
        let (file, _) = self.file_at(Some(path.span().start));
        std::path::absolute(file).unwrap_or_default().with_file_name("")
    }

    pub fn locate(&self, problem: Problem) -> FileError {
        let offset = self.merged(|table| problem.key_offset(table.get_ref())).ok().flatten().or(problem.offset());
        let (path, range) = self.file_at(offset);
        let span = offset.map(|offset| offset - range.start..range.len());
        Problem::new(span, problem.message, problem.help).in_file(path, &self.text[range.clone()])
    }
}

/// Tables are joined key by key, and so are members of one name.
fn lay_over<'a>(under: &mut DeTable<'a>, over: DeTable<'a>, is_top: bool) {
    for (key, mut value) in over {
        match (under.remove(&key).map(Spanned::into_inner), value.get_mut()) {
            (Some(DeValue::Table(earlier)), DeValue::Table(own)) => slide_under(earlier, own),
            (Some(DeValue::Array(earlier)), DeValue::Array(own)) if is_top && GROWING.contains(&&**key.get_ref()) => {
                let mut later = Vec::from_iter(std::mem::replace(own, DeArray::new()));
                let name = |item: &Spanned<DeValue>| item.get_ref().get("name")?.get_ref().as_str().map(str::to_owned);
                for mut item in earlier {
                    let namesake =
                        later.iter().position(|other| key.get_ref() == "member" && name(other) == name(&item));
                    if let Some(base) = namesake.map(|index| std::mem::replace(&mut item, later.remove(index)))
                        && let (DeValue::Table(base), DeValue::Table(own)) = (base.into_inner(), item.get_mut())
                    {
                        slide_under(base, own);
                    }
                    own.push(item);
                }
                later.into_iter().for_each(|item| own.push(item));
            }
            _ => {}
        }
        under.insert(key, value);
    }
}

fn slide_under<'a>(under: DeTable<'a>, own: &mut DeTable<'a>) {
    let over = std::mem::replace(own, under);
    lay_over(own, over, false);
}
