//! Lets a TypeScript test drive `roost-sdk`'s [`World`], so both languages are tested against the
//! same model of a cluster. Each line of input is a JSON command, and gets one line in answer:
//! `{"Ok": ...}` or `{"Err": {"code": ..., "detail": ...}}`.
//!
//! `sdk/typescript/src/tools/testing.ts` is the other end.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, BufRead, Write};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use roost_sdk::edge::Problem;
use roost_sdk::guest::{encode_output, panic_message, to_json};
use roost_sdk::runtime::Call;
use roost_sdk::testing::{
    Attendance, FailedWork, Listener, StartedCall, StartedEffect, StartedRequest, World,
    problem_of, require_valid_id,
};
use roost_sdk::{App, Failure, Secrets};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::description::Description;
use crate::tasks::Headers;
use crate::types::{Bounds, Type};
use crate::{NoFetch, Sandbox};

type Answer<T = Value> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

#[derive(Deserialize)]
struct Line {
    /// The test chooses a number for each of its worlds.
    world: u32,
    /// The caller is a server unless this names a user. A visitor's name is empty.
    user: Option<String>,
    #[serde(default)]
    claims: serde_json::Map<String, Value>,
    #[serde(flatten)]
    command: Command,
}

#[derive(Deserialize)]
#[serde(tag = "command", rename_all = "camelCase")]
enum Command {
    /// The first one creates the world.
    Deploy {
        folder: PathBuf,
    },
    Close,
    Call(Target),
    Listen(Target),
    TakeEvents {
        listener: usize,
    },
    Attend(Target),
    Leave {
        attendance: usize,
    },
    /// Asks again about a call that was waiting.
    Answer {
        call: usize,
    },
    Request {
        method: String,
        url: String,
        headers: Headers,
        body: Vec<u8>,
        site: String,
        address: std::net::IpAddr,
    },
    /// Asks again about a request that was waiting.
    Response {
        request: usize,
    },
    SetSecret {
        name: String,
        value: String,
    },
    Now,
    Advance {
        milliseconds: u64,
    },
    Exists {
        class: String,
        id: String,
    },
    Delete {
        class: String,
        id: String,
    },
    Retire {
        path: String,
    },
    TakeEffect {
        name: String,
    },
    Succeed {
        effect: usize,
        output: Value,
    },
    GiveUp {
        effect: usize,
    },
    Failed,
    Retry {
        work: usize,
    },
    Discard {
        work: usize,
    },
}

#[derive(Deserialize)]
struct Target {
    class: String,
    id: String,
    method: String,
    args: String,
}

impl Target {
    fn call(&self) -> Answer<Call> {
        require_valid_id(&self.id)?;
        Ok(Call { method: self.method.clone(), args: self.args.clone().into() })
    }
}

#[derive(Default)]
struct Session {
    sandbox: Option<Sandbox>,
    worlds: HashMap<u32, World>,
    secrets: HashMap<u32, BTreeMap<String, String>>,
    /// By world and name, what each effect returns in the last release that has it.
    outputs: HashMap<(u32, String), &'static Type>,
    /// The test names these by their places. Those that keep their world alive have its number.
    effects: Vec<Option<(u32, StartedEffect<Bytes>)>>,
    failed: Vec<FailedWork>,
    calls: Vec<StartedCall<Value>>,
    requests: Vec<Option<(u32, StartedRequest)>>,
    listeners: Vec<Listener<Value>>,
    attendances: Vec<Option<(u32, Attendance)>>,
}

/// Answers commands until the input ends.
pub fn serve(input: impl BufRead, mut output: impl Write) -> io::Result<()> {
    // A route may wait for a timeout while this thread is blocked on it.
    let timers =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_time().build()?;
    let _entered = timers.enter();
    let mut session = Session::default();
    for line in input.lines() {
        let line = line?;
        // A `World` fails a test by panicking.
        let run = AssertUnwindSafe(|| session.run(serde_json::from_str(&line)?));
        let answer = catch_unwind(run).unwrap_or_else(|panic| Err(panic_message(&*panic).into()));
        crate::globals::pass_lines_to_log();
        let answer = answer.map_err(|error| match error.downcast::<Failure>() {
            Ok(failure) => json!(problem_of(*failure)),
            Err(error) => match error.downcast::<Problem>() {
                Ok(problem) => json!(problem),
                Err(error) => json!({"detail": error.to_string()}),
            },
        });
        writeln!(output, "{}", json!(answer))?;
        output.flush()?;
    }
    Ok(())
}

impl Session {
    fn run(&mut self, Line { world: number, user, claims, command }: Line) -> Answer {
        let as_server = self.worlds.get(&number);
        let as_user =
            as_server.zip(user).map(|(world, user)| world.user_with_claims(&user, claims.into()));
        let world = as_user.as_ref().or(as_server).ok_or("the world is closed");
        let mut answer = Value::Null;
        match command {
            Command::Deploy { folder } => {
                let (app, description) = load(&mut self.sandbox, &folder)?;
                match world {
                    Ok(world) => world.try_deploy(app)?,
                    Err(_) => drop(self.worlds.insert(number, World::of_releases(app))),
                }
                let outputs = description.effects.iter();
                self.outputs.extend(outputs.map(|it| ((number, it.name.clone()), &it.returns)));
            }
            Command::Close => {
                // A world reports its failed work when it is dropped, and these keep it alive.
                self.effects.iter_mut().for_each(|it| drop(it.take_if(|(of, _)| *of == number)));
                self.requests.iter_mut().for_each(|it| drop(it.take_if(|(of, _)| *of == number)));
                self.attendances
                    .iter_mut()
                    .for_each(|it| drop(it.take_if(|(of, _)| *of == number)));
                self.worlds.remove(&number);
            }
            Command::Listen(to) => {
                answer = json!(self.listeners.len());
                self.listeners.push(world?.listen_in(&to.class, &to.id, &to.call()?)?);
            }
            Command::TakeEvents { listener } => answer = self.listeners[listener].take().into(),
            Command::Attend(to) => {
                answer = json!(self.attendances.len());
                self.attendances
                    .push(Some((number, world?.attend_in(&to.class, &to.id, &to.call()?)?)));
            }
            Command::Leave { attendance } => {
                self.attendances[attendance].take().into_iter().for_each(|(_, it)| it.leave());
            }
            Command::Call(to) => {
                let call = world?.start_in(&to.class, &to.id, &to.call()?);
                answer = progress(&call, self.calls.len())?;
                self.calls.extend(answer.get("waiting").map(|_| call));
            }
            Command::Answer { call } => answer = progress(&self.calls[call], call)?,
            Command::Request { method, url, headers, body, site, address } => {
                let mut request = http::Request::builder().method(&*method).uri(url).body(body)?;
                *request.headers_mut() = headers.parse()?;
                let started =
                    world?.arriving(&site, address).start_request(request.map(Bytes::from));
                self.requests.push(Some((number, started)));
                answer = self.response(self.requests.len() - 1)?;
            }
            Command::Response { request } => answer = self.response(request)?,
            Command::SetSecret { name, value } => {
                self.secrets.entry(number).or_default().insert(name, value);
            }
            Command::Now => answer = json!(world?.now()),
            Command::Advance { milliseconds } => {
                world?.advance(Duration::from_millis(milliseconds))
            }
            Command::Exists { class, id } => answer = json!(world?.exists_in(&class, &id)),
            Command::Delete { class, id } => world?.delete_in(&class, &id),
            Command::Retire { path } => world?.retire(&path),
            Command::TakeEffect { name } => {
                if let Some(effect) = world?.take_effect_named(&name) {
                    let args: Value = serde_json::from_slice(&effect.args)?;
                    answer = json!({"effect": self.effects.len(), "args": args});
                    self.effects.push(Some((number, effect)));
                }
            }
            Command::Succeed { effect, output } => {
                let output = self.output_of(effect, output)?;
                self.started(effect)?.finish(Ok(output))
            }
            Command::GiveUp { effect } => self.started(effect)?.give_up(),
            Command::Failed => {
                let failed = world?.failed();
                answer = (self.failed.len()..).zip(&failed).map(describe).collect();
                self.failed.extend(failed);
            }
            Command::Retry { work } => world?.retry(&self.failed[work]),
            Command::Discard { work } => world?.discard(&self.failed[work]),
        }
        Ok(answer)
    }

    fn response(&mut self, place: usize) -> Answer {
        let (world, request) = self.requests[place].as_mut().ok_or("the world is closed")?;
        let secrets = Secrets::from(self.secrets.get(world).cloned().unwrap_or_default());
        let Some(response) = secrets.during(|| request.response()) else {
            return Ok(json!({"waiting": place}));
        };
        self.requests[place] = None;
        let (status, headers) = (response.status().as_u16(), Headers::data_of(response.headers()));
        Ok(json!({"result": {"status": status, "headers": headers, "body": response.body()}}))
    }

    /// As a cluster takes it from the effect's handler.
    fn output_of(&self, effect: usize, given: Value) -> Answer<Bytes> {
        let awaited = self.effects[effect].as_ref().and_then(|(world, started)| {
            self.outputs.get(&(*world, started.name_if_awaited()?.into()))
        });
        let Some(expected) = awaited else { return Ok(to_json(&())) };
        let output = expected.check_value(given, Bounds::Ignored);
        let output = output.map_err(|why| format!("the output does not fit its type: {why:#}"))?;
        Ok(encode_output(&output, true)?)
    }

    fn started(&mut self, effect: usize) -> Answer<StartedEffect<Bytes>> {
        Ok(self.effects[effect].take().ok_or("the effect has ended already")?.1)
    }
}

/// All bundles of one test come from one installation, so they have the same engine.
fn load(sandbox: &mut Option<Sandbox>, folder: &Path) -> Answer<(App, &'static Description)> {
    let sandbox = match sandbox {
        Some(sandbox) => sandbox,
        None => sandbox.insert(Sandbox::compile(folder)?),
    };
    Ok(sandbox.load_checked(folder, Arc::new(NoFetch))?)
}

fn progress(call: &StartedCall<Value>, place: usize) -> Answer {
    let result = call.answer().transpose()?;
    Ok(result.map_or_else(|| json!({"waiting": place}), |result| json!({"result": result})))
}

fn describe((place, work): (usize, &FailedWork)) -> Value {
    let FailedWork { class, id, kind, name, cause, error, tries, .. } = work;
    json!({
        "work": place, "class": class, "id": id, "kind": kind, "name": name,
        "cause": cause, "error": error, "tries": tries,
    })
}
