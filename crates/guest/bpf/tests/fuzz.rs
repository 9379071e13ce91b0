//! Whatever the checks accept must run to its end. The kernel's C tests have Linux judge what is accepted and computed.

use lockstep_bpf::{classic, extended};
use proptest::{collection::vec, prelude::*};

const CONTEXT_BYTES: usize = 12;

fn constant() -> impl Strategy<Value = u32> {
    prop_oneof![3 => 0..4u32, 2 => 0..70u32, 1 => any::<u32>()]
}

fn classic_instruction() -> impl Strategy<Value = classic::Instruction> {
    (prop_oneof![9 => 0..0xb0u16, 1 => any::<u16>()], 0..4u8, 0..4u8, constant())
        .prop_map(|(code, if_true, if_false, constant)| classic::Instruction { code, if_true, if_false, constant })
}

fn extended_instruction() -> impl Strategy<Value = extended::Instruction> {
    let registers = prop_oneof![0..4u8, (0..4u8, 0..4u8).prop_map(|(to, from)| from << 4 | to), any::<u8>()];
    (any::<u8>(), registers, prop_oneof![Just(0), -2..14i16], constant()).prop_map(
        |(opcode, registers, offset, value)| extended::Instruction {
            opcode,
            registers,
            offset,
            constant: value as i32,
        },
    )
}

/// Few random programs are valid. So this puts each instruction in front of the ending, and keeps it if the whole still is.
fn grow<I: Copy>(start: &[I], candidates: Vec<I>, ending: &[I], mut is_valid: impl FnMut(&[I]) -> bool) {
    let mut program = [start, ending].concat();
    assert!(is_valid(&program));
    for candidate in candidates {
        program.insert(start.len(), candidate);
        if !is_valid(&program) {
            program.remove(start.len());
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 500, ..ProptestConfig::default() })]

    #[test]
    fn a_classic_program_that_is_accepted_reads_only_its_input(
        candidates in vec(classic_instruction(), 200),
        input: [u32; classic::INPUT_WORDS],
    ) {
        let give_accumulator = classic::Instruction { code: 0x16, if_true: 0, if_false: 0, constant: 0 };
        grow(&[], candidates, &[give_accumulator], |instructions| {
            classic::Program::new(instructions).map(|program| program.run(|index| input[index])).is_some()
        });
    }

    #[test]
    fn an_extended_program_that_is_accepted_reads_only_its_context_and_gives_a_bit(
        candidates in vec(extended_instruction(), 200),
        context: [u8; CONTEXT_BYTES],
    ) {
        let step = |opcode, registers, offset| extended::Instruction { opcode, registers, offset, constant: 0 };
        let start = [step(0xb7, 0, 0), step(0x61, 0x12, 0), step(0x61, 0x13, 4)];
        grow(&start, candidates, &[step(0x95, 0, 0)], |instructions| {
            extended::Program::new(instructions, CONTEXT_BYTES).map(|program| program.run(&context)).is_ok()
        });
    }
}
