//! Guesses at what a mistyped word should have been.

/// The candidate nearest to `word`, if it is near enough to be a slip.
pub fn nearest<'a>(word: &str, candidates: impl IntoIterator<Item = &'a str>) -> Option<&'a str> {
    let word = word.to_lowercase();
    let slips = (word.len() / 3).clamp(1, 4);
    candidates
        .into_iter()
        .filter(|candidate| candidate.len().abs_diff(word.len()) <= slips)
        .map(|candidate| (strsim::osa_distance(&word, &candidate.to_lowercase()), candidate))
        .min_by_key(|&(distance, _)| distance)
        .filter(|&(distance, _)| distance <= slips)
        .map(|(_, candidate)| candidate)
}

/// Advice for an unknown `word`: the nearest candidate, or else the first few.
pub fn choose_from<'a>(word: &str, candidates: impl IntoIterator<Item = &'a str> + Clone) -> String {
    const SHOWN: usize = 20;
    if let Some(nearest) = nearest(word, candidates.clone()) {
        return format!("did you mean `{nearest}`?");
    }
    let mut listed: Vec<_> = candidates.into_iter().take(SHOWN + 1).collect();
    if let Some(last) = listed.get_mut(SHOWN) {
        *last = "...";
    }
    format!("use one of: {}", listed.join(", "))
}
