//! Splitting a command that is given as text. No shell reads it, and Compose's rules are not quite a shell's.

pub fn split(text: &str) -> Result<Vec<String>, &'static str> {
    let (mut words, mut word, mut chars) = (Vec::new(), None::<String>, text.chars());
    // What ends the quotation or the substitution that is open. A substitution stays as it is written.
    let mut closer = None;
    while let Some(next) = chars.next() {
        match (closer, next) {
            (None, ' ' | '\t' | '\r' | '\n') => words.extend(word.take()),
            // Compose drops the rest, and the descriptor of a redirection with it.
            (None, ';' | '&' | '|' | '<' | '>') => {
                word.take_if(|word| next == '>' && !word.is_empty() && word.bytes().all(|byte| byte.is_ascii_digit()));
                break;
            }
            (None, '"' | '\'') => (closer, _) = (Some(next), word.get_or_insert_default()),
            (Some('"'), '"') | (Some('\''), '\'') => closer = None,
            (Some('`' | ')'), '\\') => word.get_or_insert_default().extend([next].into_iter().chain(chars.next())),
            (_, '\\') if closer != Some('\'') => {
                word.get_or_insert_default().push(match chars.next().ok_or("nothing follows a backslash")? {
                    'n' => '\n',
                    't' => '\t',
                    other => other,
                })
            }
            _ => {
                let word = word.get_or_insert_default();
                closer = match (closer, next) {
                    (None, '`') => Some('`'),
                    (None, '(') if word.ends_with('$') => Some(')'),
                    _ if closer == Some(next) => None,
                    (None | Some(')'), '(' | ')') => return Err("a parenthesis has no quotes"),
                    _ => closer,
                };
                word.push(next);
            }
        }
    }
    words.extend(word);
    if closer.is_some() { Err("a quote never ends") } else { Ok(words) }
}
