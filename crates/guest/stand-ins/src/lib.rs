//! What the `kind` and the `docker` of a Kubernetes test answer, and what they refuse. Only `context` does I/O.
//!
//! The cluster and the images exist before the test does. So a command succeeds only if what it would have made is there.

pub mod context;
pub mod docker;
pub mod kind;
#[cfg(test)]
mod tests;

use clap::{Parser, error::ErrorKind};
use oci_spec::distribution::Reference;
use sha2::{Digest, Sha256};
use std::fmt;

#[derive(Debug, PartialEq)]
pub struct Refusal {
    pub message: String,
    pub help: String,
}

impl Refusal {
    pub fn new(message: impl Into<String>, help: impl Into<String>) -> Self {
        Self { message: message.into(), help: help.into() }
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}\n help: {}", self.message, self.help)
    }
}

impl std::error::Error for Refusal {}

pub fn digest(bytes: &[u8]) -> String {
    format!("sha256:{:x}", Sha256::digest(bytes))
}

/// As in `docker.io/library/redis:latest`.
pub fn whole_name(image: &str) -> String {
    image.parse::<Reference>().map_or_else(|_| image.to_owned(), |name| name.whole())
}

/// Refuses an image that pods cannot have.
pub fn find_image<'a>(images: &'a [String], name: &str) -> Result<&'a String, Refusal> {
    images.iter().find(|image| whole_name(image) == whole_name(name)).ok_or_else(|| {
        let help = "in [kubernetes], add it to `images`, or to `build` if the project builds it";
        Refusal::new(format!("the episode has no image {name:?}"), help)
    })
}

/// `answers` lists the commands that there are.
fn parse<T: Parser>(words: &[String], answers: &str) -> Result<T, Refusal> {
    T::try_parse_from([String::new()].iter().chain(words)).map_err(|error| {
        let message = match error.kind() {
            ErrorKind::InvalidSubcommand | ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand => {
                "this command is not supported".into()
            }
            _ => Vec::from_iter(error.to_string().lines().take_while(|line| !line.is_empty()).map(str::trim)).join(" "),
        };
        Refusal::new(message.trim_start_matches("error: "), format!("a test has {answers}"))
    })
}
