//! The edges of instrumented programs that a member has reached.

use base64::{Engine, prelude::BASE64_STANDARD};
use serde::{Deserialize, Serialize};

/// An instrumented program or library.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Module {
    /// Its own path if it is native, and otherwise the name of its file in `/symbols`.
    pub name: String,
    pub is_native: bool,
    pub edges: u32,
    /// Those that were reached, in a form that is Lockstep's own.
    pub reached: Edges,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edge {
    pub number: u32,
    /// From 1 to 8, for at least 1, 2, 3, 4, 8, 16, 32 and 128 hits.
    pub level: u8,
    /// In a native module, how far its code is from its guard.
    pub place: i32,
    /// When it was first hit, when it came to its level, and when the last `get_random()` before its first hit was.
    pub times_ns: [u64; 3],
}

/// Edges in the order of their numbers. Each is packed as its difference from the one before, since a record may have 100,000.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Edges(String);

type Difference = (u32, u8, i32, [i64; 3]);

impl FromIterator<Edge> for Edges {
    fn from_iter<T: IntoIterator<Item = Edge>>(edges: T) -> Self {
        let differences: Vec<Difference> = Vec::from_iter(edges.into_iter().scan(Edge::default(), |last, edge| {
            let Edge { number, place, times_ns, .. } = std::mem::replace(last, edge);
            let times_ns = [0, 1, 2].map(|nth| edge.times_ns[nth].wrapping_sub(times_ns[nth]).cast_signed());
            Some((edge.number.wrapping_sub(number), edge.level, edge.place.wrapping_sub(place), times_ns))
        }));
        Self(BASE64_STANDARD.encode(postcard::to_allocvec(&differences).expect("it is plain data")))
    }
}

impl Module {
    /// What cannot be unpacked is left out, since coverage only guides.
    pub fn reached(&self) -> impl Iterator<Item = Edge> + use<> {
        let bytes = BASE64_STANDARD.decode(&self.reached.0).unwrap_or_default();
        let (differences, edges) = (postcard::from_bytes::<Vec<Difference>>(&bytes).unwrap_or_default(), self.edges);
        differences.into_iter().scan(Edge::default(), move |last, (number, level, place, times_ns)| {
            let times_ns = [0, 1, 2].map(|nth| last.times_ns[nth].wrapping_add_signed(times_ns[nth]));
            *last = Edge {
                number: last.number.wrapping_add(number),
                level,
                place: last.place.wrapping_add(place),
                times_ns,
            };
            Some(*last).filter(|edge| edge.number < edges)
        })
    }

    /// Whether both are of one program, in whichever members.
    pub fn is(&self, other: &Self) -> bool {
        (&self.name, self.edges) == (&other.name, other.edges)
    }
}
