//! Lets a callback answer the call or the message whose turn asked for it.
//!
//! That turn commits with a [`AnswerPromise`], and a client's call is recorded as any write is, with a
//! placeholder for its result. So no repeat runs it again. The callback's turn puts its answer in the
//! record, in the same log entry as its changes. All of this is rows, so it outlasts whatever they do.

use bytes::Bytes;
use roost_api::runtime::{Failure, Message, Rows};
use roost_types::request::{Answer, Problem, Verdict};

use super::dedup::answer_key;
use super::gates::{HeldOutput, HeldReply, PromisedTry};
use super::leader::Owner;
use super::object::Object;
use super::rows::{AnswerPromise, CallbackMark, Lineage, PromiseId, PromiseNotes, row};
use super::tasks::Task;

/// The caller saves the object after each of these.
impl Owner<'_> {
    pub fn make_promise(
        &mut self,
        object: &mut Object,
        id: PromiseId,
        promise: &AnswerPromise,
        notes: &PromiseNotes,
    ) {
        let mut name = id.row();
        if notes.answerer.is_some() && self.txn.space(&object.space).get(&name).is_some() {
            name = row(&[&name, &object.header.next_serial().to_be_bytes()]);
        }
        object.header.awaited += 1;
        self.txn.put(&object.space, name, &(promise, notes));
    }

    /// Tells whoever waits for a task how its turn ended. If the outcome is a placeholder, they go on
    /// to wait for that promise, which the `answerer` is to keep.
    pub fn pass_on_outcome(
        &mut self,
        object: &mut Object,
        task: Task,
        lineage: Lineage,
        result: Result<Bytes, Failure>,
        answerer: Option<CallbackMark>,
    ) {
        let (id, next) = (PromiseId::of_callback(lineage), PromiseId::of_placeholder(&result));
        let nobody = AnswerPromise::Attempt(None);
        let (promise, unheard) = match task {
            Task::Message { from, message: Message { reply: Some(callback), .. } } => {
                (AnswerPromise::Reply { to: from, callback, lineage }, None)
            }
            Task::Own { timer: None, call, .. } => {
                let Some((promise, notes)) = self.tasks().take_promise(object, id, &call) else {
                    return;
                };
                (promise, notes.unheard)
            }
            _ if result.is_ok() && next.is_none() => return,
            Task::Message { from, message } => (nobody, Some((from, message.call))),
            Task::Own { call, .. } => (nobody, Some((object.key.clone(), call))),
            _ => unreachable!("no other task has a turn"),
        };
        if let Some(next) = next {
            self.make_promise(object, next, &promise, &PromiseNotes { answerer, unheard });
        } else if let (Err(refusal), Some(send)) = (&result, unheard) {
            self.tasks().keep_send_refused_later(object, send, lineage, refusal);
        }
        let answer = Answer { result, version: object.header.version };
        match promise {
            AnswerPromise::Reply { .. } if next.is_some() => return,
            AnswerPromise::Reply { to, callback, lineage: asked } => {
                let call = callback.call(answer.result.as_deref());
                return self.tasks().send_reply(object, &to, call, asked.traced(lineage.trace));
            }
            AnswerPromise::Key { name, lifetime } => {
                answer_key(&mut self.txn, object, (&name, lifetime), id, &answer);
            }
            AnswerPromise::Attempt(Some(attempt)) => {
                self.state.attempts.record(&mut self.txn, object, attempt, &answer);
            }
            AnswerPromise::Attempt(None) => {}
        }
        for waiting in self.state.promised.take(&object.key, id) {
            match next {
                Some(next) => self.state.promised.add(&object.key, next, waiting),
                None => self.answer_try(object, waiting, answer.clone()),
            }
        }
    }

    fn answer_try(&mut self, object: &Object, waiting: PromisedTry, answer: Answer) {
        let (PromisedTry { to, timing, since }, now) = (waiting, self.txn.cx.now.instant);
        let location = object.location(self.txn.shard);
        let verdict = Verdict::AnsweredAfter { answer, location, wait: now - since };
        let reply =
            HeldReply { to, verdict, logged: true, timing, since: Some(now), read_shortcut: None };
        // The promise has just been removed, so this is the open entry.
        let index = self.txn.last_write(&object.space);
        self.state.output.hold(index, HeldOutput::Reply(Box::new(reply)));
    }

    /// What to say to a repeat whose record holds a placeholder, if no callback will replace that.
    pub fn verdict_if_broken(&self, object: &Object, answer: &Answer) -> Option<Verdict> {
        let id = PromiseId::of_placeholder(&answer.result)?;
        let is_open = self.txn.read::<AnswerPromise>(&object.space, &id.row()).is_some();
        (!is_open).then_some(Verdict::Declined(Problem::CallbackDropped))
    }
}
