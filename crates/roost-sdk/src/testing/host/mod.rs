//! The smallest host that keeps a cluster's rules for turns, timers, messages, failed work and
//! expiry.

mod closing;
mod hidden;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Duration;

use bytes::Bytes;

use self::closing::Closing;
pub use self::closing::closing_failure;
use super::asker::{AnswerSlot, Asker};
use super::kept::{Kept, KeptWork, Ringing, WaitingEffect, Work};
use super::visits::{OpenVisit, REFUSED_FOR, Visits};
use crate::app::LongMigration;
use crate::failed::{Cause, History, NEVER, discarded};
use crate::limits::{InvalidId, is_valid_id};
use crate::runtime::{
    Address, Call, Changes, Classes, Ending, Invocation, LONGEST_CHAIN, Message, StartedWork, Timer,
};
use crate::shape::{Gaps, Misfit, ShapeRecord};
use crate::{App, Caller, Claims, Failure, Outcome, Timestamp};
use roost_api::closing::{Delay, IS_CLOSING};
use roost_api::hidden::{LAPSE_TIMER, is_class_of_schedules};

/// 2027-01-01, so that dates in tests look like real ones.
const START: Timestamp = Timestamp(1_798_761_600_000);

/// As a gateway tries a call again.
const BETWEEN_TRIES: Duration = Duration::from_millis(10);
const LONGEST_POSTPONEMENT: Duration = Duration::from_secs(5);

const HAS_ENDED: &str = "the failed work has ended since it was listed";

pub struct Host {
    app: Arc<App>,
    shapes: ShapeRecord,
    /// What the deployed build lacks of `shapes`.
    pub gaps: Arc<Gaps>,
    now: Timestamp,
    objects: BTreeMap<Address, Object>,
    /// They outlast their objects.
    versions: BTreeMap<Address, u64>,
    /// For each callback that has yet to come, its object, and the one that was asked if any.
    owed: Vec<(Address, Option<Address>)>,
    mail: VecDeque<Mail>,
    /// Counts the timers that have been set.
    timers_set: u64,
    effects: Vec<WaitingEffect>,
    pub kept: KeptWork,
    minted_ids: u64,
    /// Each with its topic.
    pub listeners: Vec<(Address, String, Sender<Bytes>)>,
    pub visits: Visits,
    /// A shorter or a first `expire_after` waits for each object's next write.
    pub keeps_longer_spans: bool,
}

#[derive(Default)]
struct Object {
    schema: u32,
    rows: Arc<BTreeMap<Bytes, Bytes>>,
    /// Each with its place among all that have been set.
    timers: BTreeMap<String, (Timer, u64)>,
    /// The timers whose last turn only set them again for now, since the object last changed, and
    /// those whose chains are too long.
    spinning: BTreeSet<String>,
    /// For each timer that a timer has set for now, how many turns in a row have done so.
    chains: BTreeMap<String, u32>,
    written: Timestamp,
    /// How long it lasts from then.
    span: Option<Duration>,
    closing: Option<Closing>,
    delay: Option<Delay>,
}

enum Mail {
    Message { from: Address, message: Message, asker: Asker, came: Timestamp },
    Reply { from: Address, to: Address, call: Call, asker: Asker },
}

/// How a turn that did not fail has ended.
enum Turned {
    Answered(Outcome<Bytes>),
    Postponed,
    /// It would have deleted its object too soon, and has changed nothing.
    PutOff,
    /// The callback of the mail at this place answers.
    AfterMail(usize),
    AfterEffect(usize),
}

#[derive(Clone, Copy, PartialEq)]
enum Occasion<'a> {
    /// A message whose sender waits for the result.
    Asked,
    Timer(&'a str, Ringing),
    Other,
}

/// In the order in which an object's alarms of one time ring.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Alarm {
    TimerRetry(u64),
    Timer(u64, String),
    Retry(u64),
    Entry(u64),
    Expiry,
}

impl Host {
    pub fn new(app: App) -> Self {
        let (gaps, objects, versions, mail, effects, kept) = Default::default();
        app.check_types().unwrap_or_else(|misfit| panic!("{misfit}"));
        let mut shapes = ShapeRecord::default();
        shapes.deploy(&app.description()).expect("any build may be the first");
        let app = Arc::new(app);
        Self {
            app,
            shapes,
            gaps,
            now: START,
            objects,
            versions,
            owed: Vec::new(),
            mail,
            timers_set: 0,
            effects,
            kept,
            minted_ids: 0,
            listeners: Vec::new(),
            visits: Visits::default(),
            keeps_longer_spans: false,
        }
    }

    pub fn app(&self) -> Arc<App> {
        Arc::clone(&self.app)
    }

    pub fn deploy(&mut self, app: App) -> Result<(), Misfit> {
        app.check_types()?;
        // To a cluster, the same build again is a restart.
        if app.description() != self.app.description() {
            self.shapes.check_proposed(&app.description())?;
            let earlier = self.shapes.clone();
            self.shapes.deploy(&app.description())?;
            self.shapes.retire_migrated_members(earlier.classes());
        }
        for (address, object) in &mut self.objects {
            let Some(span) = app.class(&address.class).map(|it| it.expire_after) else { continue };
            let longer = span.zip(object.span).map(|(new, old)| new.max(old));
            object.span = if self.keeps_longer_spans { longer } else { span };
        }
        self.app = Arc::new(app);
        self.resume_waiting_work();
        self.set_schedules();
        Ok(())
    }

    /// As nodes do after each deploy, and now and then. So one that cannot be set yet is no failure.
    pub fn set_schedules(&mut self) {
        for (object, call) in Arc::clone(&self.app).schedules() {
            let _ = self.call(&object, &call, (&Caller::Itself, Claims::none()));
        }
    }

    /// Returns whether any build has had such a thing.
    pub fn retire(&mut self, path: &str) -> bool {
        let unseen = self.shapes.retirement_of_unseen(path);
        let exists = self.shapes.retire(path)
            || unseen.is_some_and(|retirement| self.shapes.import(&retirement).is_ok());
        self.shapes.let_work_drop(path);
        self.resume_waiting_work();
        exists
    }

    fn resume_waiting_work(&mut self) {
        self.gaps = self.shapes.gaps_of(&self.app.description()).into();
        self.kept.review(self.now);
        Vec::from_iter(self.objects.keys().cloned()).iter().for_each(|it| self.review_closing(it));
        self.advance(Duration::ZERO);
    }

    pub fn now(&self) -> Timestamp {
        self.now
    }

    pub fn exists(&self, object: &Address) -> bool {
        self.objects.contains_key(object)
    }

    pub fn delete(&mut self, object: &Address) {
        let was_closing = self.is_closing(object);
        self.erase_as_write(object);
        if was_closing {
            self.advance(Duration::ZERO); // For the messages that were held.
        }
    }

    fn erase_as_write(&mut self, object: &Address) {
        if self.exists(object) {
            *self.versions.entry(object.clone()).or_default() += 1;
        }
        self.erase(object);
    }

    fn erase(&mut self, object: &Address) {
        let timers = self.objects.remove(object).map(|it| it.timers).unwrap_or_default();
        let had_leases = timers.keys().any(|name| name.starts_with(LAPSE_TIMER));
        self.visits.on_deleted(object, self.now, had_leases);
        self.kept.release_held(object, self.now);
        self.kept.cancel_timers(object, |_| true);
    }

    pub fn writes(&self, class: &str, method: &str) -> bool {
        self.app.class(class).and_then(|class| class.method(method)).is_some_and(|it| !it.read_only)
    }

    pub fn mint_id(&mut self) -> String {
        self.minted_ids += 1;
        format!("{}@test", self.minted_ids)
    }

    pub fn call(
        &mut self,
        object: &Address,
        call: &Call,
        caller: (&Caller, &Claims),
    ) -> Outcome<Bytes> {
        let waits = "the callback that is to answer waits for an effect, or for failed work";
        let answer = self.start(object, call, caller).get().cloned();
        answer.unwrap_or_else(|| Err(Failure::refused("unavailable", waits)))
    }

    pub fn start(
        &mut self,
        object: &Address,
        call: &Call,
        caller: (&Caller, &Claims),
    ) -> AnswerSlot {
        if !is_valid_id(&object.id) {
            return Arc::new(Err(Failure::BadArguments(InvalidId.to_string())).into());
        }
        let deadline = self.now + LONGEST_POSTPONEMENT;
        let mut pause = Duration::ZERO;
        while self.now < deadline {
            if self.is_closing(object) {
                return Arc::new(Err(closing_failure()).into());
            }
            let turned = self.turn(object, call, caller, Occasion::Other, false);
            if !matches!(turned, Ok(Turned::Postponed)) {
                let slot = AnswerSlot::default();
                self.pass_on(Asker::Client(Arc::clone(&slot)), turned);
                self.advance(Duration::ZERO);
                return slot;
            }
            self.advance(std::mem::replace(&mut pause, BETWEEN_TRIES));
        }
        let late = Failure::refused("unavailable", "the call was postponed until its time was up");
        Arc::new(Err(late).into())
    }

    /// Those that this build cannot read are kept as failed work.
    /// The oldest waiting effect of this name whose arguments `read` takes.
    pub fn take_effect<E>(
        &mut self,
        name: &str,
        read: impl Fn(&Bytes, &Gaps) -> Outcome<E>,
    ) -> Option<(WaitingEffect, E)> {
        loop {
            let oldest = self.effects.iter().position(|(_, effect, _)| effect.name == name)?;
            let waiting = self.effects.remove(oldest);
            match read(&waiting.1.args, &self.gaps) {
                Ok(args) => return Some((waiting, args)),
                Err(why) => self.kept.keep_effect(waiting, Cause::Unsupported, &why, self.now),
            }
        }
    }

    pub fn finish_effect(
        &mut self,
        (origin, effect, asker): WaitingEffect,
        outcome: Outcome<Bytes>,
    ) {
        match (&effect.then, outcome) {
            (None, Err(failure)) => {
                self.kept.keep_effect((origin, effect, asker), Cause::Exhausted, &failure, self.now)
            }
            (_, outcome) => self.call_back((origin, effect, asker), outcome),
        }
        self.advance(Duration::ZERO);
    }

    pub fn retry(&mut self, number: u64) {
        self.try_again(number);
        self.advance(Duration::ZERO);
    }

    pub fn discard(&mut self, number: u64) {
        let Kept { object, work, .. } = self.kept.all.remove(&number).expect(HAS_ENDED);
        let outcome = Err(discarded(work.kind()));
        self.answer(object.clone(), work, outcome);
        self.review_closing(&object);
        self.advance(Duration::ZERO);
    }

    pub fn advance(&mut self, span: Duration) {
        let end = self.now + span;
        loop {
            if let Some(due) = self.next_alarm().filter(|(at, ..)| *at <= self.now) {
                self.ring(&due.1, due.2);
            } else if let Some(mail) = self.next_mail() {
                self.deliver(mail);
            } else if let Some((address, name)) = self.next_spinning() {
                self.ring_timer(&address, name);
            } else if self.now < end {
                self.now = self.next_alarm().map_or(end, |(at, ..)| at.min(end));
            } else {
                return;
            }
        }
    }

    fn next_alarm(&self) -> Option<(Timestamp, Address, Alarm)> {
        let alarms = self.objects.iter().flat_map(|(address, object)| {
            let is_put_off = |timer| object.closing.as_ref().is_some_and(|it| it.puts_off(timer));
            let timers = object.timers.iter().filter(move |(name, (_, nth))| {
                !object.spinning.contains(*name) && !is_put_off(Some(*nth))
            });
            let timers = timers.map(|(name, (it, nth))| (it.at, Alarm::Timer(*nth, name.clone())));
            let may_expire =
                || self.app.class(&address.class).is_some() && !self.visits.has_any_at(address);
            let span = object.span.filter(|_| may_expire() && !is_put_off(None));
            let expiry = span.map(|span| (object.written + span, Alarm::Expiry));
            timers.chain(expiry).map(move |(at, alarm)| (at, address, alarm))
        });
        let retries = self.kept.all.iter().filter(|(_, kept)| kept.due != NEVER);
        let retries = retries.map(|(&number, kept)| match kept.work {
            Work::Timer { .. } => (kept.due, &kept.object, Alarm::TimerRetry(number)),
            _ => (kept.due, &kept.object, Alarm::Retry(number)),
        });
        let visits = self.visits.open.iter();
        let entries =
            visits.filter_map(|(&nth, it)| Some((it.enters_at?, &it.object, Alarm::Entry(nth))));
        alarms
            .chain(retries)
            .chain(entries)
            .min()
            .map(|(at, address, alarm)| (at, address.clone(), alarm))
    }

    fn ring(&mut self, address: &Address, alarm: Alarm) {
        match alarm {
            Alarm::TimerRetry(number) | Alarm::Retry(number) => self.try_again(number),
            Alarm::Entry(visit) => self.enter_again(visit),
            Alarm::Timer(_, name) => self.ring_timer(address, name),
            Alarm::Expiry if self.may_erase(address, None) => self.expire(address),
            Alarm::Expiry => {}
        }
    }

    fn enter_again(&mut self, number: u64) {
        let visit = self.visits.open[&number].clone();
        let entered = match self.is_closing(&visit.object) {
            true => Err(closing_failure()),
            false => self.turn(
                &visit.object,
                &visit.entry,
                (&visit.caller, &visit.claims),
                Occasion::Other,
                false,
            ),
        };
        let enters_at = match entered {
            Ok(Turned::Postponed) => Some(self.now + BETWEEN_TRIES),
            Ok(_) => None,
            Err(_) => Some(self.now + REFUSED_FOR),
        };
        self.visits.open.insert(number, OpenVisit { enters_at, ..visit });
    }

    /// The one that was set first. It rings only when there is nothing else to do.
    fn next_spinning(&self) -> Option<(Address, String)> {
        let timers = self.objects.iter().flat_map(|(address, object)| {
            object.spinning.iter().map(move |name| (object.timers[name].1, address, name))
        });
        timers.min().map(|(_, address, name)| (address.clone(), name.clone()))
    }

    fn ring_timer(&mut self, address: &Address, name: String) {
        let object = self.objects.get_mut(address).expect("it has this timer");
        object.spinning.remove(&name);
        let (Timer { at, call }, number) = object.timers.remove(&name).expect("it has this timer");
        self.run(
            address.clone(),
            Work::Timer { name, call, ringing: Ringing { number, due: at } },
            None,
        );
    }

    fn renew(&mut self, address: &Address) {
        let object = self.objects.get_mut(address).expect("only an object that exists is renewed");
        object.written = self.now;
    }

    fn next_mail(&mut self) -> Option<Mail> {
        let may_pass = |mail: &Mail| match mail {
            Mail::Message { from, message, .. } => {
                self.kept.senders_to(&message.to).all(|it| it != from)
            }
            Mail::Reply { .. } => true,
        };
        self.mail.remove(self.mail.iter().position(may_pass)?)
    }

    fn deliver(&mut self, mail: Mail) {
        let (to, work) = match mail {
            Mail::Message { from, message, asker, came } => {
                (message.to.clone(), Work::Message { from, message, asker, came })
            }
            Mail::Reply { from, to, call, asker } => {
                self.settle(&to, Some(from));
                return self.run(to, Work::Callback(call, asker), None);
            }
        };
        match is_valid_id(&to.id) {
            true => self.run(to, work, None),
            false => self.answer(to, work, Err(Failure::BadArguments(InvalidId.to_string()))),
        }
    }

    fn try_again(&mut self, number: u64) {
        let Kept { object, work, history, is_seen, .. } =
            self.kept.all.remove(&number).expect(HAS_ENDED);
        self.run(object, work, Some((number, history, is_seen)));
    }

    /// Keeps the work if it fails, under the number that it had if this is not its first try.
    fn run(&mut self, object: Address, work: Work, earlier: Option<(u64, History, bool)>) {
        if let Work::Effect(effect, asker) = work {
            return self.effects.push((object, effect, asker));
        }
        let is_held = self.is_held(&object, &work);
        let outcome = match is_held {
            true => Err(Failure::BadArguments(IS_CLOSING.into())),
            false => self.turn_for(&object, &work, earlier.is_some()),
        };
        match (outcome, work) {
            (Ok(Turned::PutOff), Work::Timer { name, call, ringing }) => {
                let timers = &mut self.objects.get_mut(&object).expect("it is closing").timers;
                timers.insert(name, (Timer { at: ringing.due, call }, ringing.number));
                return;
            }
            (Err(failure), work) if !work.ends_with(&failure) => {
                let (number, history, is_seen) = match earlier {
                    Some((number, history, is_seen)) => (number, Some(history), is_seen),
                    None => (self.kept.next_number(), None, false),
                };
                let mut history = History::after(history, &failure, self.now);
                if is_held {
                    history.cause = Cause::Closing;
                }
                let due = history.next_try(work.kind(), self.exists(&object), self.now);
                let kept = Kept { object: object.clone(), work, history, due, is_seen };
                self.kept.all.insert(number, kept);
            }
            (outcome, work) => self.answer(object.clone(), work, outcome),
        }
        self.review_closing(&object);
    }

    fn turn_for(&mut self, object: &Address, work: &Work, is_retry: bool) -> Outcome<Turned> {
        let (call, caller, occasion) = match work {
            Work::Message { from, message, .. } => (
                &message.call,
                Caller::Object(
                    if is_class_of_schedules(&from.class) { object } else { from }.clone(),
                ),
                if message.reply.is_some() { Occasion::Asked } else { Occasion::Other },
            ),
            Work::Timer { name, call, ringing } => {
                let due = if is_retry { self.now } else { ringing.due };
                (call, Caller::Itself, Occasion::Timer(name, Ringing { due, ..*ringing }))
            }
            Work::Callback(call, _) => (call, Caller::Itself, Occasion::Other),
            Work::Effect(..) => unreachable!("an effect has no turn"),
        };
        let is_delayed = is_retry || matches!(work, Work::Callback(..));
        self.turn(object, call, (&caller, Claims::none()), occasion, is_delayed)
    }

    /// Tells whoever waits for the work how it ended.
    fn answer(&mut self, object: Address, work: Work, outcome: Outcome<Turned>) {
        match work {
            Work::Message {
                from, message: Message { reply: Some(callback), .. }, asker, ..
            } => self.pass_on(
                Asker::Object { from, to: object, callback, asker: asker.into() },
                outcome,
            ),
            Work::Effect(effect, asker) => {
                let failure = outcome.err().expect("an effect has no turn to succeed in");
                self.call_back((object, effect, asker), Err(failure));
            }
            // An operator has discarded it.
            Work::Callback(_, Asker::Unheard { .. }) if outcome.is_err() => {}
            Work::Callback(_, asker) => {
                self.pass_on(asker, outcome.or(Err(Failure::callback_dropped())))
            }
            _ if outcome.is_err() => {}
            Work::Message { from, message, .. } => {
                self.pass_on(Asker::Unheard { from, message }, outcome)
            }
            Work::Timer { call, .. } => {
                let message = Message { to: object.clone(), call, reply: None };
                self.pass_on(Asker::Unheard { from: object, message }, outcome)
            }
        }
    }

    fn call_back(&mut self, (origin, effect, asker): WaitingEffect, outcome: Outcome<Bytes>) {
        if let Some(callback) = effect.then {
            self.settle(&origin, None);
            self.run(origin, Work::Callback(callback.call(outcome.as_deref()), asker), None);
        }
    }

    /// Comes straight after the turn, while its mail and its effects are still in their places.
    fn pass_on(&mut self, asker: Asker, turned: Outcome<Turned>) {
        match (turned.unwrap_or_else(|failure| Turned::Answered(Err(failure))), asker) {
            (_, Asker::Nobody) | (Turned::Answered(Ok(_)), Asker::Unheard { .. }) => {}
            (Turned::Answered(Err(refusal)), Asker::Unheard { from, message }) => {
                let (object, came) = (message.to.clone(), self.now);
                let work = Work::Message { from, message, asker: Asker::Nobody, came };
                let (number, history) =
                    (self.kept.next_number(), History::after(None, &refusal, came));
                let kept = Kept { object, work, history, due: NEVER, is_seen: false };
                self.kept.all.insert(number, kept);
            }
            (Turned::Answered(outcome), Asker::Client(slot)) => _ = slot.set(outcome),
            // It follows the messages that the answering turn has sent.
            (Turned::Answered(outcome), Asker::Object { from, to, callback, asker }) => {
                let call = callback.call(outcome.as_deref());
                self.mail.push_back(Mail::Reply { from: to, to: from, call, asker: *asker });
            }
            (Turned::AfterMail(place), waiting) => {
                let (Mail::Message { asker, .. } | Mail::Reply { asker, .. }) =
                    &mut self.mail[place];
                *asker = waiting;
            }
            (Turned::AfterEffect(place), waiting) => self.effects[place].2 = waiting,
            (Turned::Postponed | Turned::PutOff, _) => unreachable!("it runs again"),
        }
    }

    fn turn(
        &mut self,
        address: &Address,
        call: &Call,
        (caller, claims): (&Caller, &Claims),
        occasion: Occasion<'_>,
        is_delayed: bool,
    ) -> Outcome<Turned> {
        let object = self.objects.get(address);
        let completion = self.app.invoke_with(
            &self.gaps,
            Invocation {
                class: &address.class,
                id: &address.id,
                call,
                caller,
                claims: Some(claims),
                time: self.now,
                version: self.versions.get(address).copied().unwrap_or_default(),
                schema: object.map(|object| object.schema),
                rows: self.rows_for(address, call),
            },
            LongMigration::RunsWhole,
        );
        let mut completion = completion?.checked(occasion == Occasion::Asked)?;
        if let Occasion::Timer(_, ringing) = occasion
            && completion.changes.delete
            && !self.may_erase(address, Some(ringing))
        {
            return Ok(Turned::PutOff);
        }
        for event in std::mem::take(&mut completion.changes.events) {
            self.listeners.retain(|(object, topic, listener)| {
                (object, topic) != (address, &event.topic)
                    || listener.send(event.json.clone()).is_ok()
            });
        }
        let turned = match (completion.changes.answered_by, completion.ending) {
            (Some(StartedWork::Message(nth)), _) => {
                Turned::AfterMail(self.mail.len() + nth as usize)
            }
            (Some(StartedWork::Effect(nth)), _) => {
                Turned::AfterEffect(self.effects.len() + nth as usize)
            }
            (None, Ending::Postponed) => Turned::Postponed,
            (None, Ending::Refusal(refusal)) => Turned::Answered(Err(*refusal)),
            (None, _) => Turned::Answered(Ok(completion.result)),
        };
        if !completion.changes.is_empty() || completion.changes.only_migrates {
            let spins = match occasion {
                Occasion::Timer(name, _) => (completion.changes.only_repeats(name, call))
                    .filter(|&at| at <= self.now)
                    .map(|_| name),
                _ => None,
            };
            self.note_steps(address, &completion.changes, is_delayed);
            self.follow_chains(address, &completion.changes, occasion);
            self.commit(address, completion.changes, spins);
        }
        Ok(turned)
    }

    fn follow_chains(&mut self, address: &Address, changes: &Changes, occasion: Occasion<'_>) {
        let Some(Object { chains, timers, .. }) = self.objects.get_mut(address) else { return };
        let length = match occasion {
            Occasion::Timer(name, _) => Some(chains.get(name).map_or(1, |it| it.saturating_add(1))),
            _ => None,
        };
        chains.retain(|name, _| timers.contains_key(name) && !changes.timers.contains_key(name));
        let for_now =
            changes.timers.iter().filter(|(_, it)| it.as_ref().is_some_and(|it| it.at <= self.now));
        chains.extend(for_now.filter_map(|(name, _)| Some((name.clone(), length?))));
    }

    /// `spins` is the turn's timer, if `changes` only set it again for now.
    fn commit(&mut self, address: &Address, mut changes: Changes, spins: Option<&str>) {
        *self.versions.entry(address.clone()).or_default() += 1;
        let fills = changes.fills();
        let is_upkeep = changes.only_migrates || changes.is_of_schedule && self.exists(address);
        if changes.is_of_schedule {
            changes.messages.drain(..).for_each(|it| self.send_scheduled(it));
        }
        let asks = changes.messages.iter().filter(|it| it.reply.is_some());
        let awaited = changes.effects.iter().filter(|it| it.then.is_some());
        let debtors = asks.map(|it| Some(it.to.clone())).chain(awaited.map(|_| None));
        self.owed.extend(debtors.map(|debtor| (address.clone(), debtor)));
        let came = self.now;
        let posted =
            |message| Mail::Message { from: address.clone(), message, asker: Asker::Nobody, came };
        self.mail.extend(changes.messages.into_iter().map(posted));
        self.effects.extend(
            changes.effects.into_iter().map(|started| (address.clone(), started, Asker::Nobody)),
        );
        self.kept.cancel_timers(address, |name| changes.timers.contains_key(name));
        if changes.delete {
            self.erase(address);
        }
        if !self.exists(address) && !fills {
            return;
        }
        let class = self.app.class(&address.class).expect("a turn of this class has just run");
        let object = self.objects.entry(address.clone()).or_default();
        (object.schema, object.span) = (class.schema, class.expire_after);
        match spins {
            Some(name) => object.spinning.extend([name.to_owned()]),
            None => object.spinning.clear(),
        }
        let runaways = object.chains.iter().filter(|(_, length)| **length >= LONGEST_CHAIN);
        object.spinning.extend(runaways.map(|(name, _)| name.clone()));
        overwrite(Arc::make_mut(&mut object.rows), changes.rows);
        let numbered = changes.timers.into_iter().map(|(name, timer)| {
            self.timers_set += 1;
            (name, timer.map(|timer| (timer, self.timers_set)))
        });
        overwrite(&mut object.timers, numbered);
        if !is_upkeep {
            self.renew(address);
        }
    }
}

fn overwrite<K: Ord, V>(
    map: &mut BTreeMap<K, V>,
    changes: impl IntoIterator<Item = (K, Option<V>)>,
) {
    for (key, change) in changes {
        match change {
            Some(value) => map.insert(key, value),
            None => map.remove(&key),
        };
    }
}
