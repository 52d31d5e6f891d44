//! Random calls of each built-in class, over few enough seats, buyers and items to collide.

use roost_check::{Call, Class};

use crate::dice::Dice;

const SEATS: u32 = 6;

/// A read that shows as much of the object as one can.
pub fn read_all(class: Class) -> Call {
    match class {
        Class::Register => Call::Get,
        Class::Log => Call::Read { from: 0, limit: 10_000 },
        Class::Queue => Call::Position { buyer: 0 },
        Class::Chat => Call::Recent { limit: 10_000 },
        Class::Cart => Call::Items,
        Class::SeatMap => Call::Counts,
    }
}

pub fn read(class: Class, dice: &mut Dice) -> Call {
    match class {
        Class::Log if dice.bool() => Call::Read { from: dice.u64(..20), limit: dice.u64(1..20) },
        Class::Queue => Call::Position { buyer: dice.u64(..40) },
        Class::Chat => Call::Recent { limit: dice.u64(1..8) },
        Class::SeatMap if dice.bool() => Call::Seat { seat: dice.u32(..SEATS) },
        _ => read_all(class),
    }
}

pub fn write(class: Class, value: u64, dice: &mut Dice) -> Call {
    match class {
        Class::Register if dice.bool() => Call::Put { value },
        Class::Register => {
            Call::Cas { expect: dice.chance(0.9).then(|| value - dice.u64(1..4)), value }
        }
        Class::Log => Call::Append { value },
        Class::Queue if dice.chance(0.2) => Call::Admit { count: dice.u64(..3) },
        Class::Queue => Call::Join { buyer: if dice.bool() { dice.u64(..40) } else { value } },
        Class::Chat => Call::Post { user: dice.u64(..3), text: value },
        Class::Cart if dice.chance(0.2) => Call::Remove { item: dice.u64(..3) },
        Class::Cart => Call::Add { item: dice.u64(..3), qty: dice.u64(1..1000) },
        Class::SeatMap => seat_write(dice),
    }
}

fn seat_write(dice: &mut Dice) -> Call {
    let (buyer, first) = (dice.u64(..2), dice.u32(..SEATS));
    let seats = (first..=first + u32::from(dice.chance(0.2))).collect();
    match dice.u32(..10) {
        0..2 => Call::Create { seats: SEATS },
        2..7 => Call::Hold { buyer, seats, ttl_ms: dice.pick(&[5, 100, 600, 3000]) },
        7..9 => Call::Release { buyer, seats },
        _ => Call::Buy { buyer, seats },
    }
}
