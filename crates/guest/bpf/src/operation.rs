//! The arithmetic and comparisons of both instruction sets, which the top four bits of an opcode choose.

/// How many bits an instruction works on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Width {
    Half,
    Full,
}

impl Width {
    fn bits(self) -> u64 {
        if self == Self::Half { 32 } else { 64 }
    }

    pub fn unsigned(self, value: u64) -> u64 {
        if self == Self::Half { (value as u32).into() } else { value }
    }

    fn signed(self, value: u64) -> i64 {
        if self == Self::Half { (value as i32).into() } else { value as i64 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Divide,
    Or,
    And,
    ShiftLeft,
    ShiftRight,
    Negate,
    Remainder,
    Xor,
    Move,
    ShiftRightSigned,
}

impl Arithmetic {
    pub fn of(opcode: u8) -> Option<Self> {
        use Arithmetic::*;
        let in_order = [
            Add,
            Subtract,
            Multiply,
            Divide,
            Or,
            And,
            ShiftLeft,
            ShiftRight,
            Negate,
            Remainder,
            Xor,
            Move,
            ShiftRightSigned,
        ];
        in_order.get(usize::from(opcode >> 4)).copied()
    }

    /// Linux refuses a constant zero to divide by, and a constant shift that is too far.
    pub fn takes(self, width: Width, constant: u64) -> bool {
        match self {
            Self::Divide | Self::Remainder => constant != 0,
            Self::ShiftLeft | Self::ShiftRight | Self::ShiftRightSigned => constant < width.bits(),
            _ => true,
        }
    }

    pub fn apply(self, width: Width, left: u64, right: u64) -> u64 {
        let (left, right, shift) = (width.unsigned(left), width.unsigned(right), right % width.bits());
        width.unsigned(match self {
            Self::Add => left.wrapping_add(right),
            Self::Subtract => left.wrapping_sub(right),
            Self::Multiply => left.wrapping_mul(right),
            Self::Divide => left.checked_div(right).unwrap_or(0),
            Self::Or => left | right,
            Self::And => left & right,
            Self::ShiftLeft => left << shift,
            Self::ShiftRight => left >> shift,
            Self::Negate => left.wrapping_neg(),
            Self::Remainder => left.checked_rem(right).unwrap_or(left),
            Self::Xor => left ^ right,
            Self::Move => right,
            Self::ShiftRightSigned => (width.signed(left) >> shift) as u64,
        })
    }
}

/// A test of two values, as which of their orders pass it.
#[derive(Clone, Copy, Debug)]
pub enum Comparison {
    Unsigned(fn(core::cmp::Ordering) -> bool),
    Signed(fn(core::cmp::Ordering) -> bool),
    SharesBits,
}

impl Comparison {
    pub fn of(opcode: u8) -> Option<Self> {
        use core::cmp::Ordering;
        Some(match opcode >> 4 {
            1 => Self::Unsigned(Ordering::is_eq),
            2 => Self::Unsigned(Ordering::is_gt),
            3 => Self::Unsigned(Ordering::is_ge),
            4 => Self::SharesBits,
            5 => Self::Unsigned(Ordering::is_ne),
            6 => Self::Signed(Ordering::is_gt),
            7 => Self::Signed(Ordering::is_ge),
            10 => Self::Unsigned(Ordering::is_lt),
            11 => Self::Unsigned(Ordering::is_le),
            12 => Self::Signed(Ordering::is_lt),
            13 => Self::Signed(Ordering::is_le),
            _ => return None,
        })
    }

    pub fn holds(self, width: Width, left: u64, right: u64) -> bool {
        match self {
            Self::Unsigned(passes) => passes(width.unsigned(left).cmp(&width.unsigned(right))),
            Self::Signed(passes) => passes(width.signed(left).cmp(&width.signed(right))),
            Self::SharesBits => width.unsigned(left & right) != 0,
        }
    }
}
