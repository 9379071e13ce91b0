//! Choosing pods, by their labels or by their names.

use crate::{Cluster, ContainerLog};
use std::str::FromStr;

#[derive(Clone, Debug)]
pub enum Selector {
    /// Each has a key, a value, and whether the pod must have that or must not.
    Labels(Vec<(String, String, bool)>),
    /// The start of `NAME` or of `NAMESPACE/NAME`.
    Name(String),
}

impl FromStr for Selector {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let term = |term: &str| {
            let split = |sign, is_equal| term.split_once(sign).map(|sides| (sides, is_equal));
            let ((key, value), is_equal) = split("!=", false).or(split("==", true)).or(split("=", true))?;
            Some((key.trim().to_owned(), value.trim().to_owned(), is_equal))
        };
        if !text.contains(['=', ',', '!', '(', ' ']) {
            return Ok(Self::Name(text.to_owned()));
        }
        let help = "write labels, as in `app=db,role!=backup`, or the start of a pod's name";
        text.split(',').map(term).collect::<Option<_>>().map(Self::Labels).ok_or_else(|| help.to_owned())
    }
}

impl Selector {
    /// A pod whose labels are unknown matches no labels.
    pub fn matches(&self, cluster: &Cluster, log: &ContainerLog) -> bool {
        match self {
            Self::Name(name) => match name.split_once('/') {
                Some((namespace, name)) => log.namespace == namespace && log.pod.starts_with(name),
                None => log.pod.starts_with(name),
            },
            Self::Labels(terms) => {
                let pod = cluster.pod_of(log);
                let label = |key: &String| match pod {
                    Some(pod) => pod["metadata"]["labels"][key].as_str(),
                    None => log.labels.get(key).map(String::as_str),
                };
                (pod.is_some() || !log.labels.is_empty())
                    && terms.iter().all(|(key, value, is_equal)| (label(key) == Some(value)) == *is_equal)
            }
        }
    }
}
