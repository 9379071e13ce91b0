//! Taking one packet through the stages of one hook.

use super::{
    ChainId, Counter, Datum, Family, Flow, Handle, Nat, NatTarget, Operation, Outcomes, Place, Ruleset, Stage, Table,
    operation::REGISTER_BYTES, outcomes::Kind,
};
use crate::{
    Hook, Packet, Verdict, Visit,
    conntrack::{Connections, Range, Tracking},
    packet::read_address,
};
use alloc::{rc::Rc, vec::Vec};
use core::net::{IpAddr, Ipv4Addr, Ipv6Addr};

type Registers = [u8; REGISTER_BYTES];

pub struct Run<'a, 'bytes> {
    pub ruleset: &'a Ruleset,
    pub connections: &'a mut Connections,
    /// How many all sets have.
    pub elements: &'a mut usize,
    pub random: &'a mut fastrand::Rng,
    pub visit: Visit<'a>,
    pub packet: &'a mut Packet<'bytes>,
    /// Those that a chain has added to, for as long as its outcome can be kept.
    pub counters: Option<Vec<Rc<Counter>>>,
}

fn number(registers: &Registers, at: Place) -> u32 {
    u32::from_ne_bytes(core::array::from_fn(|index| registers[at + index]))
}

fn go_on_if(matches: bool) -> Flow {
    if matches { Flow::Continue } else { Flow::Break }
}

impl Run<'_, '_> {
    pub fn stage(&mut self, stage: &mut Stage) -> Verdict {
        match stage {
            Stage::Track => self.connections.track(self.visit.now_ns, self.packet),
            Stage::Filter(chain, outcomes) => self.filter(*chain, outcomes),
            Stage::Translate(chains) => self.translate(chains),
            Stage::Confirm => self.connections.confirm(self.visit.now_ns, self.packet),
        }
    }

    fn filter(&mut self, chain: ChainId, outcomes: &mut Outcomes) -> Verdict {
        let kind = Kind::of(self.packet);
        outcomes.repeat(&kind, self.packet).unwrap_or_else(|| {
            self.counters = Some(Vec::new());
            let verdict = self.base_chain(chain);
            if let Some(counters) = self.counters.take() {
                outcomes.keep(kind, verdict, counters);
            }
            verdict
        })
    }

    fn count(&mut self, counter: &Rc<Counter>) {
        counter.count(self.packet);
        self.counters.iter_mut().for_each(|counters| counters.push(counter.clone()));
    }

    fn translate(&mut self, chains: &[ChainId]) -> Verdict {
        let side = self.visit.hook.side().expect("only such hooks translate");
        let Some(part) = self.packet.context.tracking.part().cloned() else { return Verdict::Accept };
        for &chain in chains.iter().take_while(|_| part.is_open_to_nat(side)) {
            match self.base_chain(chain) {
                Verdict::Accept => {}
                other => return other,
            }
        }
        // With no rule, a source port still changes if a translated connection has taken it.
        if part.is_open_to_nat(side) {
            self.connections.bind(self.visit.now_ns, self.random, &part, side, Range::default());
        }
        self.packet.apply_nat(side);
        Verdict::Accept
    }

    fn base_chain(&mut self, (table, handle): ChainId) -> Verdict {
        let table = &*self.ruleset.tables[table];
        self.chain(table, handle, &mut [0; REGISTER_BYTES]).unwrap_or_else(|| {
            let base = table.chains[handle].base.as_ref().expect("it is on a hook");
            base.counter.iter().for_each(|counter| self.count(counter));
            if base.accepts { Verdict::Accept } else { Verdict::Drop }
        })
    }

    /// Gives nothing if it returns. Validation has bounded the depth.
    fn chain(&mut self, table: &Table, handle: Handle, registers: &mut Registers) -> Option<Verdict> {
        for rule in &table.chains[handle].rules {
            let mut flows = rule.operations.iter().map(|operation| self.operate(table, operation, registers));
            match flows.find(|&flow| flow != Flow::Continue).unwrap_or(Flow::Break) {
                Flow::Continue | Flow::Break => {}
                Flow::Jump(chain) => match self.chain(table, chain, registers) {
                    None => {}
                    verdict => return verdict,
                },
                Flow::Goto(chain) => return self.chain(table, chain, registers),
                Flow::Return => return None,
                Flow::Accept => return Some(Verdict::Accept),
                Flow::Drop => return Some(Verdict::Drop),
                Flow::Reject(how) => return Some(Verdict::Reject(how)),
            }
        }
        None
    }

    fn operate(&mut self, table: &Table, operation: &Operation, registers: &mut Registers) -> Flow {
        let now_ns = self.visit.now_ns;
        self.counters.take_if(|_| !operation.goes_by_kind(self.packet));
        match *operation {
            Operation::Load(ref source, to) => return go_on_if(self.load(source, &mut registers[to..]).is_some()),
            Operation::Test { at, ref ranges, is_inverted } => {
                let holds = |[least, greatest]: &[_; 2]| {
                    let (least, greatest): (&[u8], &[u8]) = (Vec::as_slice(least), Vec::as_slice(greatest));
                    (least..=greatest).contains(&&registers[at..at + least.len()])
                };
                return go_on_if(ranges.iter().any(holds) != is_inverted);
            }
            Operation::Mask { from, to, ref mask, ref xor } => {
                (0..mask.len()).for_each(|at| registers[to + at] = registers[from + at] & mask[at] ^ xor[at])
            }
            Operation::Shift { from, to, bits } => {
                let value = number(registers, from);
                let shifted = if bits < 0 { value >> -bits } else { value << bits };
                registers[to..to + 4].copy_from_slice(&shifted.to_ne_bytes());
            }
            Operation::Swap { from, to, len, size } => {
                registers.copy_within(from..from + len, to);
                registers[to..to + len].chunks_exact_mut(size).for_each(<[u8]>::reverse);
            }
            Operation::Lookup { set, key, to, is_inverted } => {
                let found = table.sets[set].look_up(now_ns, &registers[key..]);
                match (found.as_ref().and_then(|element| element.datum.as_ref()), to) {
                    (Some(Datum::Verdict(flow)), Some(_)) => return *flow,
                    (Some(Datum::Value(value)), Some(to)) => registers[to..to + value.len()].copy_from_slice(value),
                    _ => return go_on_if(found.is_some() != is_inverted),
                }
            }
            Operation::Update(ref update) => {
                let set = &table.sets[update.set];
                let (before, is_done) = (set.count(), set.update(now_ns, update, registers));
                *self.elements = (*self.elements + set.count()).saturating_sub(before);
                return go_on_if(is_done != update.is_inverted);
            }
            Operation::SetMark { keep, value } => {
                self.packet.context.mark = self.packet.context.mark & keep ^ number(registers, value)
            }
            Operation::SetConnectionMark { keep, value } => {
                if let Some(mut known) = self.packet.context.tracking.part().map(|part| part.connection.borrow_mut()) {
                    known.mark = known.mark & keep ^ number(registers, value);
                }
            }
            Operation::DoNotTrack => {
                if let tracking @ Tracking::None = &mut self.packet.context.tracking {
                    *tracking = Tracking::Untracked;
                }
            }
            Operation::Count(ref counter) => self.count(counter),
            Operation::Limit(ref limit) => return go_on_if(limit.matches(now_ns, self.packet)),
            Operation::Recent(ref recent) => return go_on_if(recent.matches(now_ns, self.packet)),
            Operation::Nat(ref nat) if [Family::Both, self.family()].contains(&nat.family) => {
                return if self.bind(nat, registers) == Some(Verdict::Accept) { Flow::Accept } else { Flow::Drop };
            }
            Operation::Nat(_) => {}
            Operation::Reject(ways) => return Flow::Reject(ways[usize::from(self.family() == Family::V6)]),
            Operation::Verdict(flow) => return flow,
        }
        Flow::Continue
    }

    fn bind(&mut self, nat: &Nat, registers: &Registers) -> Option<Verdict> {
        let (Visit { hook, now_ns, in_link, out_link, routes }, to) = (self.visit, self.packet.to());
        let addresses = match nat.target {
            NatTarget::Given(_, places) => places.map(|it| it.map(|at| read_address(to.is_ipv6(), &registers[at..]))),
            NatTarget::Masquerade => Some([routes.address_on(out_link, to)?; 2]),
            NatTarget::Redirect if hook == Hook::Prerouting => Some([routes.address_on(in_link, to)?; 2]),
            NatTarget::Redirect if to.is_ipv4() => Some([IpAddr::from(Ipv4Addr::LOCALHOST); 2]),
            NatTarget::Redirect => Some([IpAddr::from(Ipv6Addr::LOCALHOST); 2]),
        };
        let ports = nat.ports.map(|places| places.map(|at| u16::from_be_bytes([registers[at], registers[at + 1]])));
        let (part, range) =
            (self.packet.context.tracking.part()?, Range { addresses, ports, is_random: nat.is_random });
        Some(self.connections.bind(now_ns, self.random, part, nat.target.side(), range))
    }
}
