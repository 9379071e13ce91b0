//! Numbers in settings and options.

/// Reads one as Linux does: in hexadecimal after `0x`, and in octal after `0`.
pub fn parse_integer<T: TryFrom<i128>>(text: &str) -> Option<T> {
    let (sign, text) = text.strip_prefix('-').map_or((1, text), |rest| (-1, rest));
    let (digits, radix) = match text.as_bytes() {
        [b'0', b'x' | b'X', ..] => (&text[2..], 16),
        [b'0', ..] => (text, 8),
        _ => (text, 10),
    };
    let size = u64::from_str_radix(digits, radix).ok().filter(|_| !digits.starts_with('+'))?;
    (sign * i128::from(size)).try_into().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_prefix_gives_the_base() {
        assert_eq!(["0", "10", "010", "0x1f", "-0X10"].map(parse_integer), [0, 10, 8, 31, -16].map(Some));
        assert_eq!(["", "-", "0x", "08", "+1", "--1", "-1", "256", "0xé"].map(parse_integer::<u8>), [None; 9]);
    }
}
