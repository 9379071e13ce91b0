//! What is left of a message without all that changes from run to run: numbers, ids, times and the names of objects.

/// A long message is cut at some length, and so in another word each time.
const WORDS_KEPT: usize = 60;
/// A quoted word after one of these is the name of an object, and says nothing of the cause.
const NOUNS: &str = "key keys value id name user client session pod pods node member peer file path table topic bucket";
/// A small number after one of these names an error, and is no value.
const CODES: &str = "status code errno signal http";
const DATES: &str = "Mon Tue Wed Thu Fri Sat Sun Jan Feb Mar Apr May Jun Jul Aug Sep Oct Nov Dec";
/// Which of them follows a number depends on its size.
const UNITS: &str = "ns us µs ms s B kB KB MB GB KiB MiB GiB";
const QUOTES: [char; 3] = ['"', '\'', '`'];

fn is_in(list: &str, word: &str) -> bool {
    list.split(' ').any(|listed| listed == word)
}

fn joins(letter: char) -> bool {
    ".:-/_".contains(letter)
}

fn is_value(word: &str) -> bool {
    let is_type = word.ends_with("Error") || word.ends_with("Exception");
    word.contains(char::is_numeric) && !is_type || is_hash(word) || is_in(DATES, word)
}

fn is_hash(word: &str) -> bool {
    word.len() >= 6 && word.chars().all(|letter| letter.is_ascii_hexdigit())
}

/// Adds the words of a phrase such as `web-7d9f8c-xkqzt`, `/tmp/tmpabc/wal` or `java.io.EOFException`.
fn add_phrase(words: &mut Vec<String>, phrase: &str) {
    let mut parent = "";
    for name in phrase.split('/').filter(|name| !name.is_empty()) {
        if std::mem::replace(&mut parent, name) == "tmp" {
            continue;
        }
        let mut previous = "";
        for (nth, part) in name.split('-').enumerate() {
            // Kubernetes ends names with a hash and five random letters. A UUID's parts may have only letters.
            let is_suffix = is_hash(std::mem::replace(&mut previous, part)) && part.len() == 5
                || part.len() >= 5 && !part.contains(|letter| "aeiouyAEIOUY".contains(letter)) && part.is_ascii();
            let is_hex = part.len() == 4 && part.chars().all(|letter| letter.is_ascii_hexdigit());
            if nth == 0 || !(is_suffix || is_hex) {
                let own = part.split(joins).filter(|word| !word.is_empty() && !is_value(word));
                // One write, or two writes.
                words.extend(own.map(|word| word.strip_suffix('s').unwrap_or(word).to_owned()));
            }
        }
    }
}

/// Whether the words that a message from this file quotes are only values, as its location tells it from others.
///
/// In Python one call of a library raises for many causes, and the quoted command, attribute or path says which.
/// Jest and TAP give an error's own words without its class, and TAP quotes them all.
pub fn quotes_values(file: &str, message: &str) -> bool {
    match file.rsplit('.').next() {
        Some("py") => ["KeyError", "AssertionError", "assert "].iter().any(|kind| message.contains(kind)),
        Some("js" | "cjs" | "mjs" | "jsx" | "ts" | "cts" | "mts" | "tsx") => message.contains("Error"),
        _ => true,
    }
}

/// A list of quoted words may be a command, so it stays even if the message `quotes_values`.
pub fn wording(message: &str, quotes_values: bool) -> String {
    let in_phrase = |letter: char| letter.is_alphanumeric() || joins(letter);
    let (mut words, mut rest) = (Vec::<String>::new(), message);
    let (mut previous, mut is_in_list) = ("", false);
    while let Some(start) = rest.find(in_phrase) {
        let (before, from) = rest.split_at(start);
        let (phrase, after) = from.split_at(from.find(|letter| !in_phrase(letter)).unwrap_or(from.len()));
        is_in_list = before.rfind(['[', ']']).map_or(is_in_list, |at| before[at..].starts_with('['));
        let is_quoted = before.ends_with(QUOTES) && after.starts_with(QUOTES);
        let is_name = words.last().is_some_and(|last| is_in(NOUNS, &last.to_lowercase()));
        let code = phrase.trim_end_matches(joins).parse::<u16>().ok().filter(|code| *code < 1000);
        let code = code.filter(|_| is_in(CODES, &previous.trim_end_matches(joins).to_lowercase()));
        words.extend(code.map(|code| code.to_string()));
        let is_unit = std::mem::replace(&mut previous, phrase).parse::<f64>().is_ok()
            && is_in(UNITS, phrase.trim_end_matches(joins));
        if !(is_unit || is_quoted && quotes_values && !is_in_list || (is_quoted || before == "=") && is_name) {
            add_phrase(&mut words, phrase);
        }
        // A list is the same however long it is.
        words.dedup();
        rest = after;
    }
    words.truncate(WORDS_KEPT);
    words.join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_do_not_show() {
        for [one, other] in [
            ["lost 1 write of 20 in 1.5s", "lost 17 writes of 300 in 2m3s"],
            ["Fri Jan  8 12:00:03 node1 at 10.0.0.1:2379 lags", "Sat Feb 13 01:41:00 node2 at 10.0.0.7:2379 lags"],
            ["pod web-7d9f8c6b5-xkqzt is not ready", "pod web-58c6d9-b2x9z is not ready"],
            ["txn 1b4e28ba-face-11d2-883f-0016d3cca427 hangs", "txn deadbeef-2fa1-41d2-beef-0016d3cca427 hangs"],
            ["key 'alice' is stale, user=bob", "key 'carol' is stale, user=dave"],
            ["cannot open /tmp/tmpqwerty/wal", "cannot open /tmp/tmp_a81kz/wal"],
            ["pod web-7d9f8c-abcde lags by 900 ms.", "pod web-xkqztbnmrw-b2x9z lags by 1.2 s."],
            ["txn 3fa91c lost 2 KiB", "txn fcadbe lost 900 B"],
            ["missing [key-1, key-2, key-3]", "missing [key-9]"],
        ] {
            assert_eq!(wording(one, false), wording(other, false));
        }
        assert_eq!(wording("KeyError: 'alice'", true), wording("KeyError: 'bob'", true));
    }

    #[test]
    fn causes_show() {
        let long = "the quick brown fox jumps over a lazy dog ".repeat(4);
        for [one, other] in [
            ["no 'leader' in time", "no 'quorum' in time"],
            [r#"level=fatal msg="corrupt""#, r#"level=fatal msg="full""#],
            ["S3Error: refused", "Http2Error: refused"],
            ["cannot open /data/wal", "cannot open /data/snapshot"],
            ["node-1-ready", "node-1-stale"],
            ["state pre-VOTED", "state pre-SPLIT"],
            ["read-only file system", "read-write file system"],
            [&format!("{long} lost"), &format!("{long} stale")],
            ["запись потеряна", "лидер потерян"],
        ] {
            assert_ne!(wording(one, false), wording(other, false));
        }
        assert_ne!(wording("Err: \"connection refused\"", true), wording("Err: \"bad checksum\"", true));
    }
}
