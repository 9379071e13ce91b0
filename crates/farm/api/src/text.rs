//! Figures as people read them.

/// A length of time, to about three figures.
pub fn seconds(seconds: f64) -> String {
    let whole = seconds.round() as u64;
    match seconds {
        0.0 => "0s".to_owned(),
        ..1e-5 => format!("{:.1}us", seconds * 1e6),
        ..1e-3 => format!("{:.0}us", seconds * 1e6),
        ..1e-2 => format!("{:.1}ms", seconds * 1e3),
        ..0.9995 => format!("{:.0}ms", seconds * 1e3),
        ..10.0 => format!("{seconds:.2}s"),
        ..59.95 => format!("{seconds:.1}s"),
        _ if whole < 3600 => format!("{}m{:02}s", whole / 60, whole % 60),
        _ if whole < 86_400 => format!("{}h{:02}m", whole / 3600, whole / 60 % 60),
        _ => format!("{}d{:02}h", whole / 86_400, whole / 3600 % 24),
    }
}

/// One that is known only to the second.
pub fn whole_seconds(count: u64) -> String {
    if count < 60 { format!("{count}s") } else { seconds(count as f64) }
}

pub fn nanoseconds(ns: u64) -> String {
    seconds(ns as f64 / 1e9)
}

/// Such as `1 fault` or `1,200 faults`.
pub fn counted(count: u64, thing: &str) -> String {
    let ending = if count == 1 {
        ""
    } else if thing.ends_with("ch") {
        "es"
    } else {
        "s"
    };
    format!("{} {thing}{ending}", indicatif::HumanCount(count))
}

/// A share of 1, to two or three figures. Only none reads 0%, and only all reads 100%.
pub fn percent(share: f64) -> String {
    match share * 100.0 {
        whole @ (0.0 | 100.0) => format!("{whole}%"),
        ..0.01 => "<0.01%".to_owned(),
        small @ ..1.0 => format!("{small:.2}%"),
        large => format!("{:.1}%", large.min(99.9)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_round_into_the_next_unit() {
        let shown = [0.000_002, 0.25, 0.999_9, 59.99, 540.2, 3599.9, 90_000.0].map(seconds);
        assert_eq!(shown, ["2.0us", "250ms", "1.00s", "1m00s", "9m00s", "1h00m", "1d01h"]);
    }
}
