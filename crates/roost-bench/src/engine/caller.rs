//! Turns a job into calls of the client library, and their answers into samples.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use roost_check::{Call, Micros, Mode, Operation, Outcome, Reply};
use roost_client::{Client, Error, Watch};
use serde_json::value::RawValue;

use super::padding;
use crate::job::{Job, Sample};
use crate::run::{Recorder, Run};
use crate::world::Site;

/// Between a user's call and the one that follows from it.
pub const THOUGHT: Duration = Duration::from_millis(200);

type Answer = Result<roost_client::Reply<Box<RawValue>>, Error>;

/// One client of one site.
pub struct Caller {
    pub run: Arc<Run>,
    pub client: Client,
    pub session: u32,
    pub fresh_keys: bool,
    pub recorder: Rc<RefCell<Recorder>>,
}

impl Caller {
    pub async fn perform(&self, mut job: Job, mut due: Micros) {
        loop {
            let reply = self.ask(&job, due).await;
            let succeeded = reply.is_some_and(|reply| !matches!(reply, Reply::Refused(_)));
            let Some(next) = job.then.take().filter(|_| succeeded) else { return };
            tokio::time::sleep(THOUGHT).await;
            (job.call, due) = (next, self.run.clock.now());
        }
    }

    /// Makes one call and records it. Gives `None` if it had no answer.
    pub async fn ask(&self, job: &Job, due: Micros) -> Option<Reply> {
        let id = job.object.id(&self.run.name, &self.run.world.map);
        let object = self.client.object(self.run.world.language.name_of(job.object.class), &id);
        let (method, args) = spell(job);
        let sent = self.run.clock.now();
        let answer = match job.mode {
            Mode::Snapshot => object.snapshot(method, &args).await,
            _ if job.call == Call::Delete => object.delete().await.map(deleted),
            _ if job.call.is_read_only() => object.read(method, &args).await,
            _ if self.fresh_keys => {
                let key = format!("{:032x}", fastrand::u128(..));
                object.call_once(&key, method, &args).await
            }
            _ => object.call(method, &args).await,
        };
        let sample = self.sample(job, self.session, [due, sent], answer);
        self.run.live.count(&sample);
        self.record(sample)
    }

    fn record(&self, sample: Sample) -> Option<Reply> {
        self.recorder.borrow_mut().record(&sample);
        match sample.operation.outcome {
            Outcome::Answered { reply, .. } => Some(reply),
            Outcome::NotApplied | Outcome::Unknown => None,
        }
    }

    /// Records each event of a watch until it fails or the future is dropped.
    pub async fn watch(&self, job: Job) {
        let mut events = self.events(job);
        while events.next().await.is_some() {}
    }

    pub fn events(&self, job: Job) -> Events<'_> {
        let (method, args) = spell(&job);
        self.events_of(job, method, args)
    }

    /// For a method whose results [`Events::next_as`] turns into those of the job's call.
    pub fn events_of(&self, job: Job, method: &str, args: Option<Box<RawValue>>) -> Events<'_> {
        let id = job.object.id(&self.run.name, &self.run.world.map);
        let watch = self
            .client
            .object(self.run.world.language.name_of(job.object.class), &id)
            .watch(method, &args);
        let watch = watch.expect("the arguments are JSON already");
        Events { caller: self, job, watch, session: self.run.new_session(), reconnects: 0 }
    }

    fn resumed_in(&self, site: Site) -> String {
        format!("watch resumed in {}", self.run.world.map.name(site))
    }

    fn sample(&self, job: &Job, session: u32, [due, sent]: [Micros; 2], answer: Answer) -> Sample {
        let ended = self.run.clock.now();
        let owner = answer.as_ref().ok().and_then(|reply| reply.owner.as_deref());
        let owner = owner.and_then(|name| self.run.world.map.site(name));
        let outcome = match answer.and_then(|reply| parse(job, &reply)) {
            Ok(outcome) => outcome,
            Err(error) => self.outcome_of(&error),
        };
        let (call, mode, session) = (job.call.clone(), job.mode, Some(session));
        let operation = Operation { call, mode, session, key: None, sent, ended, outcome };
        Sample { object: job.object, site: job.site, due, owner, operation, is_unsent: false }
    }

    fn outcome_of(&self, error: &Error) -> Outcome {
        let (problem, live) = (error.problem(), &self.run.live);
        if let (Some(code), Some(version)) = (error.refusal(), problem.and_then(|it| it.version)) {
            return Outcome::Answered { reply: Reply::Refused(code.to_owned()), version };
        }
        match error {
            Error::Unreachable { .. } => live.note_trouble("unreachable", None),
            Error::Problem(problem) if problem.retryable => live.note_trouble(&problem.code, None),
            _ => live.note_trouble("unexpected error", Some(error.to_string())),
        }
        match error.outcome() {
            roost_client::Outcome::NotApplied => Outcome::NotApplied,
            roost_client::Outcome::Unknown => Outcome::Unknown,
        }
    }

    /// Records a job that was never sent. It is as late as one that got no answer, or a run that
    /// overloads the generator would look good.
    pub fn give_up(&self, job: &Job, due: Micros) {
        let (call, mode, session) = (job.call.clone(), job.mode, Some(self.session));
        let (ended, outcome) = (self.run.clock.now(), Outcome::NotApplied);
        let operation = Operation { call, mode, session, key: None, sent: due, ended, outcome };
        let (object, site) = (job.object, job.site);
        let sample = Sample { object, site, due, owner: None, operation, is_unsent: true };
        self.run.live.note_unsent();
        self.recorder.borrow_mut().record(&sample);
    }
}

/// A watch whose events are recorded, as a session of its own.
pub struct Events<'a> {
    caller: &'a Caller,
    job: Job,
    watch: Watch<Box<RawValue>>,
    session: u32,
    reconnects: u64,
}

impl Events<'_> {
    /// Gives `None` if the watch has failed.
    pub async fn next(&mut self) -> Option<Reply> {
        self.next_as(Ok).await
    }

    pub async fn next_as(
        &mut self,
        translate: impl FnOnce(Box<RawValue>) -> Result<Box<RawValue>, Error>,
    ) -> Option<Reply> {
        let Self { caller, job, watch, session, reconnects } = self;
        let asked = caller.run.clock.now();
        let answer = watch.next().await;
        let answer =
            answer.and_then(|it| Ok(roost_client::Reply { result: translate(it.result)?, ..it }));
        if std::mem::replace(reconnects, watch.reconnects()) < *reconnects {
            caller.run.live.note_trouble(&caller.resumed_in(job.site), None);
        }
        caller.record(caller.sample(job, *session, [asked; 2], answer))
    }
}

fn spell(job: &Job) -> (&'static str, Option<Box<RawValue>>) {
    let method = job.call.method().unwrap_or_default();
    let args = match job.call {
        Call::Get | Call::Items | Call::Counts => None,
        _ => Some(padding::args(&job.call, job.value_bytes)),
    };
    (method, args.map(|args| RawValue::from_string(args).expect("arguments are JSON")))
}

fn deleted(version: u64) -> roost_client::Reply<Box<RawValue>> {
    roost_client::Reply { result: RawValue::NULL.to_owned(), version, owner: None }
}

fn parse(job: &Job, reply: &roost_client::Reply<Box<RawValue>>) -> Result<Outcome, Error> {
    match padding::parse_result(&job.call, &reply.result) {
        Ok(result) => Ok(Outcome::Answered { reply: result, version: reply.version }),
        Err(error) => Err(Error::BadReply(format!("{:?}: {error}", job.call))),
    }
}
