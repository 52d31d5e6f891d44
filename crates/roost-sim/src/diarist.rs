//! A class that writes down each timer, message and effect that it starts and that reaches it.
//!
//! At the end of a run the diaries must match: see `audit.rs`.

use std::time::Duration;

use roost_sdk::{
    Cell, Class, Effect, List, Outcome, Refusal, State, Table, Timestamp, Turn, class, data,
};

#[derive(State)]
pub struct Diarist {
    diary: List<Note>,
    /// Makes the object large, so that copying it takes many chunks.
    ballast: Table<u64, String>,
    ballast_bytes: Cell<usize>,
}

/// Each token is used by one request only.
#[data]
pub enum Note {
    AlarmSet { token: u64 },
    Rang { token: u64, early: bool },
    Sent { token: u64, to: String },
    Received { token: u64, from: String },
    Replied { token: u64 },
    Discarded { token: u64 },
    Charged { token: u64 },
    Settled { token: u64, paid: bool },
    Stuffed { token: u64 },
}

#[data]
pub struct Charge {
    pub token: u64,
}

impl Effect for Charge {
    const NAME: &'static str = "charge";
    const MAX_ATTEMPTS: u32 = 4;
    type Output = ();
}

#[data]
pub struct Notify {
    pub token: u64,
}

impl Effect for Notify {
    const NAME: &'static str = "notify";
    type Output = ();
}

/// Some alarms fail for this long, so that they are undone and tried again.
const SNOOZE: Duration = Duration::from_millis(300);

#[derive(Debug, thiserror::Error, Refusal)]
enum Snooze {
    #[error("not yet")]
    NotYet,
}

#[class]
impl Diarist {
    /// Sets an alarm that, when it rings, sends a message.
    pub fn alarm(&mut self, turn: &mut Turn<Self>, token: u64, after_ms: u64, to: String) {
        let due = turn.now() + Duration::from_millis(after_ms);
        self.diary.push(&Note::AlarmSet { token });
        turn.set_timer(&token.to_string(), due, Self::CALL.ring(token, due, &to));
    }

    pub fn send(&mut self, turn: &mut Turn<Self>, token: u64, to: String) {
        turn.ask(&to, Self::CALL.receive(token, turn.id()), Self::CALL.replied(token));
        self.diary.push(&Note::Sent { token, to });
    }

    pub fn charge(&mut self, turn: &mut Turn<Self>, token: u64) {
        self.diary.push(&Note::Charged { token });
        turn.run_then(Charge { token }, Self::CALL.settled(token));
    }

    /// Has another diarist run the effect.
    pub fn charge_at(&mut self, turn: &mut Turn<Self>, token: u64, to: String) {
        turn.send(&to, Self::CALL.charge(token));
    }

    /// Sends a message that each diarist on the `way` passes to the next, and the last receives.
    pub fn pass_on(&mut self, turn: &mut Turn<Self>, token: u64, way: Vec<String>) {
        match &way[..] {
            [] => {}
            [last] => turn.send(last, Self::CALL.receive(token, turn.id())),
            [next, rest @ ..] => turn.send(next, Self::CALL.pass_on(token, rest.to_vec())),
        }
    }

    /// Runs an effect of another name.
    pub fn notify(&mut self, turn: &mut Turn<Self>, token: u64) {
        turn.run(Notify { token });
    }

    pub fn charge_after(&mut self, turn: &mut Turn<Self>, token: u64, after_ms: u64) {
        self.diary.push(&Note::AlarmSet { token });
        let due = turn.now() + Duration::from_millis(after_ms);
        turn.set_timer(&token.to_string(), due, Self::CALL.charge(token));
    }

    /// Sends a message `times` times by a timer, or with no receiver runs an effect.
    pub fn tick(&mut self, turn: &mut Turn<Self>, times: u64, gap_ms: u64, to: Option<String>) {
        let Some(token) = times.checked_sub(1) else { return };
        self.diary.push(&Note::AlarmSet { token });
        match &to {
            Some(to) => turn.send(to, Self::CALL.receive(token, turn.id())),
            None => turn.run(Notify { token }),
        }
        let due = turn.now() + Duration::from_millis(gap_ms);
        turn.set_timer("tick", due, Self::CALL.tick(token, gap_ms, to));
    }

    /// Runs `count` effects with callbacks every `gap_ms`, until it has run `left` in all.
    pub fn bill(&mut self, turn: &mut Turn<Self>, left: u64, count: u64, gap_ms: u64) {
        let Some(rest) = left.checked_sub(count) else { return };
        (rest..left).for_each(|token| self.charge(turn, token));
        let due = turn.now() + Duration::from_millis(gap_ms);
        turn.set_timer("bill", due, Self::CALL.bill(rest, count, gap_ms));
    }

    /// Rings `times` times, setting the same timer for "now" each time.
    pub fn chime(&mut self, turn: &mut Turn<Self>, times: u64) {
        if let Some(token) = times.checked_sub(1) {
            self.diary.push(&Note::AlarmSet { token });
            self.diary.push(&Note::Rang { token, early: false });
            turn.set_timer("chime", turn.now(), Self::CALL.chime(token));
        }
    }

    pub fn vanish_after(&mut self, turn: &mut Turn<Self>, after_ms: u64) {
        self.diary.push(&Note::AlarmSet { token: 0 });
        turn.set_timer("vanish", turn.now() + Duration::from_millis(after_ms), Self::CALL.vanish());
    }

    /// Sees the time, as only a writing method can, and stores nothing.
    pub fn now(&mut self, turn: &mut Turn<Self>) -> u64 {
        turn.now().0
    }

    /// Sets a timer that panics whenever it rings before `until`.
    pub fn stumble(&mut self, turn: &mut Turn<Self>, until: Timestamp) {
        turn.set_timer("stumble", turn.now(), Self::CALL.get_up(until));
    }

    #[roost(internal)]
    fn get_up(&mut self, turn: &mut Turn<Self>, until: Timestamp) {
        assert!(turn.now() >= until, "not yet");
    }

    /// Replaces or removes a few rows of ballast, about 100 kB in all.
    pub fn stuff(&mut self, token: u64) {
        self.diary.push(&Note::Stuffed { token });
        for n in token * 16..(token + 1) * 16 {
            let (row, bytes) = (n * 7 % 251, (n % 5 * 3001) as usize);
            let before = self.ballast.get(&row).map_or(0, |text| text.len());
            self.ballast_bytes.update(|total| *total = *total + bytes - before);
            match bytes {
                0 => self.ballast.remove(&row),
                _ => self.ballast.insert(&row, &"x".repeat(bytes)),
            }
        }
    }

    pub fn diary(&self) -> Vec<Note> {
        let bytes: usize = self.ballast.iter().map(|(_, text)| text.len()).sum();
        assert_eq!(bytes, self.ballast_bytes.get(), "the ballast is not whole");
        self.diary.iter_from(0).collect()
    }

    #[roost(internal)]
    fn ring(
        &mut self,
        turn: &mut Turn<Self>,
        token: u64,
        due: Timestamp,
        to: String,
    ) -> Result<(), Snooze> {
        self.diary.push(&Note::Rang { token, early: turn.now() < due });
        self.send(turn, token, to);
        let snoozes = token % 4 == 3 && (due..due + SNOOZE).contains(&turn.now());
        if snoozes { Err(Snooze::NotYet) } else { Ok(()) }
    }

    #[roost(internal)]
    fn receive(&mut self, token: u64, from: String) -> u64 {
        self.diary.push(&Note::Received { token, from });
        token
    }

    #[roost(internal)]
    fn replied(&mut self, token: u64, outcome: Outcome<u64>) {
        match outcome {
            Ok(echo) if echo == token => self.diary.push(&Note::Replied { token }),
            Err(why) if why.refusal() == Some("discarded") => {
                self.diary.push(&Note::Discarded { token })
            }
            _ => return,
        };
    }

    #[roost(internal)]
    fn settled(&mut self, token: u64, outcome: Outcome<()>) {
        self.diary.push(&Note::Settled { token, paid: outcome.is_ok() });
    }

    #[roost(internal)]
    fn vanish(&mut self, turn: &mut Turn<Self>) {
        turn.delete();
    }
}
