//! What a writing method can do besides change its state. All of it commits with the turn's
//! writes, or not at all.

use std::marker::PhantomData;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::answer::Started;
use crate::argument::{to_argument, to_readable_json};
use crate::limits::{self, InvalidId};
use crate::runtime::{self, Address, Callback, Event, Invocation, Message, Timer};
use crate::state::Draft;
use crate::{Call, Caller, Claims, Class, Effect, Events, Failure, Then, Timestamp};

/// One call of a writing method of `C`.
pub struct Turn<'a, C> {
    invocation: &'a Invocation<'a>,
    draft: &'a Draft,
    class: PhantomData<C>,
}

impl<'a, C> Turn<'a, C> {
    #[doc(hidden)]
    pub fn new(invocation: &'a Invocation<'a>, draft: &'a Draft) -> Self {
        Self { invocation, draft, class: PhantomData }
    }

    pub fn id(&self) -> &'a str {
        self.invocation.id
    }

    /// The name of the object's tenant, which a restore keeps. In a test's `World` it is `default`.
    pub fn tenant(&self) -> &'a str {
        self.invocation.rows.tenant()
    }

    pub fn caller(&self) -> &'a Caller {
        self.invocation.caller
    }

    /// What the calling user's token says. Any other caller has none, and neither has a callback.
    pub fn claims(&self) -> &'a Claims {
        self.draft.has_read_claims.set(true);
        match (self.invocation.claims, self.caller()) {
            (Some(claims), Caller::User(_)) => claims,
            (None, Caller::User(_)) => limits::end_turn(crate::class::claims_unknown()),
            _ => Claims::none(),
        }
    }

    /// Fixed for the turn, and never earlier than the object's last write.
    pub fn now(&self) -> Timestamp {
        self.draft.note_time_read();
        self.invocation.time
    }

    /// The object's version before this turn. No two writes to one id see the same, even across a
    /// delete, so with the id it names something once and for all.
    pub fn version(&self) -> u64 {
        self.invocation.version
    }

    /// With the id, it names this write and no other, in any tenant or cluster. Work that is done again
    /// after a restore gets another.
    pub fn unique_name(&self) -> String {
        format!("{:016x}", self.invocation.rows.nonce().wrapping_add(self.version()))
    }

    /// Names the object's last few lives, oldest first, and last the present one. Each restore begins
    /// a life, whose name no other has in any tenant or cluster, and every export knows its own. An id
    /// that is deleted and used again may get its old name. Restores from before Roost 0.2
    /// leave no earlier life.
    pub fn lives(&self) -> Vec<u64> {
        self.invocation.rows.lives()
    }

    /// Whether the present life began with a restore by a node of Roost 0.4 or later. An app that
    /// grows wary of restores can thus spare the objects that have long been back in service.
    pub fn is_restored_since_0_4(&self) -> bool {
        self.invocation.rows.is_restored_since_0_4()
    }

    /// Whether the present life began while the tenant was in service, as by `roost import --only` or
    /// `roost restore`. No `after_restore` follows that, and other objects have not gone back.
    pub fn is_put_back(&self) -> bool {
        self.invocation.rows.is_put_back()
    }

    /// Names the export that this id was last imported from. A restore always changes it, and an
    /// import of other objects, which raises this one's version too, never does.
    pub fn restored_from(&self) -> Option<u64> {
        self.invocation.rows.restored_from()
    }

    /// Whether every node has this release of Roost or a later one, for good. `is_upgraded_to(0, 6)`
    /// turns true at the `roost finish-upgrade` that ends the upgrade to 0.5, and stays so.
    pub fn is_upgraded_to(&self, major: u16, minor: u16) -> bool {
        self.draft.guard.gaps().is_upgraded_to(major, minor)
    }

    /// Makes `call` once, no earlier than `at`. Replaces any timer of the same name.
    pub fn set_timer<R>(&mut self, name: &str, at: Timestamp, call: Call<C, R>) {
        self.draft.set_timer(name, Some(Timer { at, call: call.untyped }));
    }

    pub fn cancel_timer(&mut self, name: &str) {
        self.draft.set_timer(name, None);
    }

    /// Makes `call` on another object: once, and in order with this object's other messages to it.
    ///
    /// If no object [can have the id](limits::is_valid_id), this turn fails and changes nothing.
    pub fn send<To: Class, R>(&mut self, id: &str, call: Call<To, R>) {
        self.post(id, call, None);
    }

    /// Like [`send`](Self::send), and `then` receives the result or the refusal. It also hears of an
    /// id that is not valid, so that does not fail this turn.
    ///
    /// If `then` returns an [`Answer`](crate::Answer), so does this, and the method must return it.
    pub fn ask<To: Class, R, A: Started>(
        &mut self,
        id: &str,
        call: Call<To, R>,
        then: Then<C, R, A>,
    ) -> A {
        self.post(id, call, Some(then.callback));
        if A::IS_ANSWER {
            self.draft.answer_by_last_message();
        }
        A::started()
    }

    /// Runs `effect` at least once, after this turn is durable.
    pub fn run<E: Effect>(&mut self, effect: E) {
        self.start(effect, None);
    }

    /// Like [`run`](Self::run), and `then` receives the result, once. It may answer the caller, as
    /// that of [`ask`](Self::ask) may.
    pub fn run_then<E: Effect, A: Started>(&mut self, effect: E, then: Then<C, E::Output, A>) -> A {
        self.start(effect, Some(then.callback));
        if A::IS_ANSWER {
            self.draft.answer_by_last_effect();
        }
        A::started()
    }

    /// Sends `event` to those who are listening to `topic`, once all that this turn has seen is durable.
    /// It is not stored, and may be lost.
    pub fn broadcast<T: Serialize + DeserializeOwned>(
        &mut self,
        topic: Call<C, Events<T>>,
        event: &T,
    ) {
        let topic = topic.untyped.method;
        self.draft.push_event(Event { json: to_readable_json(&topic, event, None), topic });
    }

    /// Has the call run again shortly, for one that waits for something other than a callback of its
    /// own. The turn's changes are kept, and its result is dropped. A refusal undoes this like any change.
    ///
    /// # Panics
    /// In the turn of a message, a timer or a callback.
    pub fn postpone(&mut self) {
        assert!(self.is_call(), "only a client's call can be postponed");
        self.draft.is_postponed.set(true);
    }

    /// Drops the object's state and timers. Its messages and effects still go out.
    pub fn delete(&mut self) {
        self.draft.delete_object();
    }

    fn is_call(&self) -> bool {
        matches!(self.caller(), Caller::Server(_) | Caller::User(_))
    }

    fn post<To: Class, R>(&mut self, id: &str, call: Call<To, R>, reply: Option<Callback>) {
        // The app need not have the class, so it may not have checked the name.
        limits::assert_valid_class_name(To::NAME);
        let to = Address { class: To::NAME.into(), id: id.into() };
        self.post_untyped(Message { to, call: call.untyped, reply });
    }

    pub(crate) fn post_untyped(&mut self, message: Message) {
        let Address { class, id } = &message.to;
        if message.reply.is_none() && !limits::is_valid_id(id) {
            let shown = limits::shorten(id.clone(), limits::ID_BYTES);
            let why = format!("no message can reach the {class} {shown:?}: {InvalidId}");
            // A client can mend its request. Other work is kept until a deploy mends the code.
            let failure = if self.is_call() { Failure::BadArguments } else { Failure::Panicked };
            limits::end_turn(failure(why));
        }
        self.draft.push_message(message);
    }

    fn start<E: Effect>(&mut self, effect: E, then: Option<Callback>) {
        let (name, args) = (E::NAME.into(), to_argument(E::NAME, &effect));
        self.draft.push_effect(runtime::Effect { name, args, max_attempts: E::MAX_ATTEMPTS, then });
    }
}
