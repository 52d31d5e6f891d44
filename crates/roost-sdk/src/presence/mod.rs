//! Keeps count of who is present at an object, and runs its methods as they join and leave.
//!
//! A *visitor* is one call of a method that has `on_leave`. Each gateway through which they are
//! connected has a *visit*, and holds all its visits to the object by one *lease*. The method runs
//! with a visitor's first visit, and `on_leave` after the last has ended or its lease has lapsed. So
//! the two strictly take turns.
//!
//! All of this is ordinary rows and timers of the object, which one hidden method changes. A delete or a
//! put-back makes the object forget visits, so nobody then leaves until gateways have had time to enter them.

mod scene;

use std::iter::successors;
use std::ops::Bound::{Excluded, Unbounded};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::Rc;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use roost_api::hidden::{LAPSE_TIMER, TIME_TO_ENTER};
use roost_api::json_text::to_json;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use self::scene::Scene;
use crate::class::{
    Audience, DEFAULT_KEY_LIFETIME, EncodedResult, MethodDefinition, encode_result, parse,
};
use crate::fingerprint::fingerprint;
use crate::ordered::Ordered;
use crate::runtime::{Call, Invocation, MethodKind, Rows, Timer};
use crate::shape::{Carried, Obstacle};
use crate::state::{Draft, Field, FieldType};
use crate::{Caller, Cell, Claims, Failure, Table, Timestamp, limits};

/// No method of a tenant's can have this name.
const METHOD: &str = "~presence";

/// A crowd leaves in parts, between which calls pass.
const LAPSED_AT_ONCE: usize = 64;
const BETWEEN_LAPSES: Duration = Duration::from_millis(10);

const SEARCH_TIMER: &str = "~search";

/// A call of the hidden method. Its result is the version since which the lease has stood. If that is
/// later than a visit's own entry gave, the object has forgotten the visit.
#[derive(Serialize, Deserialize)]
pub enum Step {
    /// Begins the lease too, if it does not stand. A repeat changes nothing.
    Enter {
        lease: Lease,
        visit: u64,
        method: String,
        args: String,
    },
    Exit {
        lease: u64,
        visit: u64,
    },
    Renew(Lease),
    Lapse {
        lease: u64,
        since: u64,
    },
    Leave {
        visitor: String,
        /// It only looks among the visitors after this one. Release 0.5.0 can read a field that it lacks.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        searches_on: bool,
    },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Lease {
    /// Its gateway draws it at random, as it does the number of each visit.
    pub name: u64,
    pub lasts: Duration,
}

impl Step {
    pub fn enter(lease: Lease, visit: u64, Call { method, args }: &Call) -> Self {
        let args = String::from_utf8_lossy(args).into_owned();
        Self::Enter { lease, visit, method: method.clone(), args }
    }

    pub fn call(&self) -> Call {
        Call { method: METHOD.into(), args: to_json(self) }
    }
}

pub(crate) fn definition() -> MethodDefinition {
    MethodDefinition {
        name: METHOD,
        doc: "",
        read_only: false,
        key_lifetime: DEFAULT_KEY_LIFETIME,
        audience: Audience::Users,
        claims: Default::default(),
        schedule: None,
        kind: MethodKind::Presence,
        priority: crate::Priority::Normal,
        signature: None,
        internal_result: None,
        arguments: Box::new(|| &[]),
        run: Box::new(|_, _| unreachable!("it needs its class, so the app runs it")),
    }
}

/// The hidden method, if it has this name. Visitors may outlast their class's last `on_leave`, and
/// must still be able to leave.
pub(crate) fn definition_if_named(method: &str) -> Option<&'static MethodDefinition> {
    static DEFINITION: LazyLock<MethodDefinition> = LazyLock::new(definition);
    (method == METHOD).then(|| &*DEFINITION)
}

#[derive(Serialize, Deserialize, JsonSchema)]
struct Visitor {
    /// With none, `on_leave` has yet to run.
    visits: u64,
    on_leave: String,
    args: String,
    /// What the build under which it joined made of `args`, which may have had an unknown word, say.
    #[serde(skip_serializing_if = "Option::is_none")]
    read_as: Option<String>,
    /// Those with which a user joined, if the method read them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    claims: Option<String>,
    /// It is kept with the claims.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    scene: Option<Scene>,
}

/// The arguments of the class's method of that name.
type ArgumentsOf<'a> = &'a dyn Fn(&str) -> &'static [Carried];

/// Runs one of the class's own methods within this turn, for that caller with those claims, at that time.
type RunHook<'a> =
    &'a dyn Fn(&Call, &Caller, Option<&Claims>, Timestamp) -> Result<MethodKind, Failure>;

struct Presence<'a> {
    invocation: &'a Invocation<'a>,
    draft: &'a Draft,
    arguments_of: ArgumentsOf<'a>,
    /// The class's.
    schema: u32,
    /// The version since which each has stood, which no other shares.
    leases: Table<u64, u64>,
    /// Visitors' names, by that version and the visit.
    visits: Table<(u64, u64), String>,
    visitors: Table<String, Visitor>,
    restored_from: Cell<Option<u64>>,
}

static FIELDS: LazyLock<[FieldType; 4]> = LazyLock::new(|| {
    [
        FieldType::of::<Table<u64, u64>>("~leases"),
        FieldType::of::<Table<(u64, u64), String>>("~visits"),
        FieldType::of::<Table<String, Visitor>>("~visitors"),
        FieldType::of::<Cell<Option<u64>>>("~restored_from"),
    ]
});

const VISITORS_FIELD: usize = 2;

/// The call of the class's own method that this call may make, if it is a [`Step`].
pub fn hook_of(call: &Call, rows: Arc<dyn Rows>) -> Option<Call> {
    let step = Some(call).filter(|it| it.method == METHOD).and_then(|it| parse(&it.args).ok())?;
    let (method, args) = match step {
        Step::Enter { method, args, .. } => (method, args),
        Step::Leave { visitor, searches_on: false } => {
            let draft = Rc::new(Draft::new(rows, Default::default()));
            let visitors: Table<String, Visitor> =
                Field::new(&draft, &FIELDS[VISITORS_FIELD]).into();
            // A row that cannot be read unwinds, and the turn itself will fail on it.
            let found = catch_unwind(AssertUnwindSafe(|| visitors.get(&visitor))).ok()??;
            (found.on_leave, found.args)
        }
        Step::Exit { .. } | Step::Renew(_) | Step::Lapse { .. } | Step::Leave { .. } => {
            return None;
        }
    };
    Some(Call { method, args: args.into() })
}

pub(crate) fn take_step(
    invocation: &Invocation<'_>,
    draft: &Rc<Draft>,
    (arguments_of, schema): (ArgumentsOf<'_>, u32),
    run: RunHook<'_>,
) -> Result<EncodedResult, Failure> {
    let mut presence = Presence::open(invocation, draft, arguments_of, schema);
    let is_restored = presence.end_restored_leases();
    let mut since = None;
    match parse(&invocation.call.args)? {
        Step::Enter { lease, visit, method, args } => {
            since = Some(presence.enter(lease, visit, (method, args), run)?);
        }
        Step::Exit { lease, visit } => {
            presence
                .leases
                .get(&lease)
                .into_iter()
                .for_each(|since| presence.end_visit((since, visit)));
        }
        Step::Renew(lease) => {
            since =
                presence.leases.get(&lease.name).inspect(|&since| presence.extend(lease, since));
        }
        // Its timer is of another time, and has just been set anew.
        Step::Lapse { .. } | Step::Leave { searches_on: true, .. } if is_restored => {}
        Step::Lapse { lease, since } => presence.lapse(lease, since),
        Step::Leave { visitor, searches_on: true } => presence.search(visitor),
        Step::Leave { visitor, searches_on: false } => presence.leave(&visitor, run)?,
    }
    encode_result(invocation.caller, &since.unwrap_or(invocation.version))
}

impl<'a> Presence<'a> {
    fn open(
        invocation: &'a Invocation<'a>,
        draft: &'a Rc<Draft>,
        arguments_of: ArgumentsOf<'a>,
        schema: u32,
    ) -> Self {
        let field = |nth: usize| Field::new(draft, &FIELDS[nth]);
        Self {
            invocation,
            draft,
            arguments_of,
            schema,
            leases: field(0).into(),
            visits: field(1).into(),
            visitors: field(VISITORS_FIELD).into(),
            restored_from: field(3).into(),
        }
    }

    /// A restore brings back the visits of another time, perhaps without their timers. Gateways enter the
    /// present ones anew, and the old ones last until they have had time to. Says whether there were any.
    fn end_restored_leases(&mut self) -> bool {
        if self.restored_from.get() == self.invocation.rows.restored_from() {
            return false;
        }
        let leases = Vec::from_iter(self.leases.iter());
        if leases.is_empty() && self.visitors.iter().next().is_none() {
            return false; // A write would bring a deleted object back.
        }
        self.note_restore();
        for (name, _) in leases {
            self.leases.remove(&name);
        }
        let first_from = |since| self.visits.range((since, 0)..).next().map(|((it, _), _)| it);
        for since in successors(first_from(0), |since| first_from(since + 1)) {
            self.extend(Lease { name: 0, lasts: TIME_TO_ENTER }, since);
        }
        self.search_after(String::new());
        true
    }

    /// The leases that stand are of the object's present life.
    fn note_restore(&mut self) {
        let restored_from = self.invocation.rows.restored_from();
        if self.restored_from.get() != restored_from {
            self.restored_from.set(&restored_from);
        }
    }

    fn search_after(&self, visitor: String) {
        self.set_timer(SEARCH_TIMER, BETWEEN_LAPSES, &Step::Leave { visitor, searches_on: true });
    }

    /// Finds the next of those who were about to leave, and whose timers a restore has not brought.
    fn search(&self, after: String) {
        let page = self.visitors.range((Excluded(after), Unbounded)).take(LAPSED_AT_ONCE);
        let mut page = Vec::from_iter(page);
        for (name, visitor) in &page {
            if visitor.visits == 0 && self.invocation.rows.timer(&leave_timer(name)).is_none() {
                self.plan_leaving(name, TIME_TO_ENTER);
            }
        }
        if let Some((last, _)) = page.pop() {
            self.search_after(last);
        }
    }

    fn enter(
        &mut self,
        lease: Lease,
        visit: u64,
        (method, args): (String, String),
        run: RunHook<'_>,
    ) -> Result<u64, Failure> {
        let standing = self.leases.get(&lease.name);
        if let Some(since) = standing.filter(|&since| self.visits.contains(&(since, visit))) {
            return Ok(since);
        }
        limits::enforce(args.len(), limits::VISITOR_BYTES, "a visitor's arguments may take");
        // The method may judge its caller, so no user rides on another's visit.
        let user = if let Caller::User(user) = self.invocation.caller { user } else { "" };
        let name = format!("{method}{}{user}", name_of(&args)?);
        let visitor = match self.visitors.get(&name) {
            Some(visitor) if user.is_empty() => visitor,
            Some(visitor) => {
                self.judge_claims(&visitor, &Call { method, args: args.into() }, run)?;
                visitor
            }
            None => {
                let Invocation { caller, claims, time, .. } = *self.invocation;
                let join = Call { method, args: args.clone().into() };
                let (joined, read) = self.draft.noting_reads(|| run(&join, caller, claims, time));
                let MethodKind::Join { on_leave } = joined? else {
                    return Err(Failure::NoSuchMethod);
                };
                let read_as = self.reading_of(on_leave, &args);
                // Release 0.5.0 would not touch a row with a property that it lacks.
                let is_kept = self.draft.has_read_claims.get()
                    && self.draft.guard.gaps().is_upgraded_to(0, 6);
                let claims =
                    claims.filter(|_| is_kept && !user.is_empty()).map(|it| it.json().into());
                let scene = claims.is_some().then(|| Scene::new(time, self.schema, read));
                Visitor { visits: 0, on_leave: on_leave.into(), args, read_as, claims, scene }
            }
        };
        // It is read again, since the method may have deleted the object.
        let since = self.leases.get(&lease.name).unwrap_or(self.invocation.version);
        if !self.draft.is_postponed.get() {
            if since == self.invocation.version {
                self.note_restore();
                self.leases.insert(&lease.name, &since);
                self.extend(lease, since);
            }
            self.draft.set_timer(&leave_timer(&name), None);
            self.visitors.insert(&name, &Visitor { visits: visitor.visits + 1, ..visitor });
            self.visits.insert(&(since, visit), &name);
        }
        Ok(since)
    }

    /// A user's further visit may have another token. So it is refused if, on leaving, they could not join
    /// with that one. A refusal that their first token would get too, as of a full room, is only for newcomers.
    /// It may hide a ban, so both tokens are then tried on what the first one met. The new one may have moved
    /// on with a row or the time, so it fails there only if no mix of then and now admits it.
    fn judge_claims(
        &self,
        visitor: &Visitor,
        join: &Call,
        run: RunHook<'_>,
    ) -> Result<(), Failure> {
        let leave = Call { method: visitor.on_leave.clone(), args: visitor.args.clone().into() };
        let attempt = |call, caller, claims, time| {
            catch_unwind(AssertUnwindSafe(|| run(call, caller, claims, time)))
        };
        let rejoin = |claims, scene: Option<&Scene>| {
            self.draft.rehearse(|| {
                let now = self.invocation.time;
                drop(attempt(&leave, &Caller::Itself, None, now));
                let put_back = || scene.map_or(now, |it| it.put_back(self.draft));
                let time = catch_unwind(AssertUnwindSafe(put_back))?;
                attempt(join, self.invocation.caller, claims, time)
            })
        };
        let first = visitor.claims.clone().map(Claims::of_json);
        let first_scene = visitor.scene.as_ref().filter(|it| it.is_of(self.schema));
        let fits_a_mix = |scene: &Scene| {
            let mut mixes = scene.mixed_with(self.draft, self.invocation.time);
            mixes.any(|it| matches!(rejoin(self.invocation.claims, Some(&it)), Ok(Ok(_))))
        };
        for scene in [None].into_iter().chain(first_scene.map(Some)) {
            let verdict = match rejoin(self.invocation.claims, scene) {
                // Its gateway may have admitted it by an earlier release.
                Ok(Err(failure @ Failure::Forbidden(_))) => return Err(failure),
                Ok(Ok(_)) => return Ok(()),
                _ if first.is_none() => return Ok(()),
                verdict => verdict,
            };
            match (verdict, rejoin(first.as_ref(), scene)) {
                (Ok(Err(now)), Ok(Err(then))) if now.refusal() == then.refusal() => {}
                (Err(_), Err(_)) => {}
                _ if scene.is_some_and(fits_a_mix) => {}
                (Ok(verdict), _) => return verdict.map(drop),
                (Err(panic), _) => resume_unwind(panic),
            }
        }
        Ok(())
    }

    /// `None` if even this build would misread it, so that a visitor can always leave under its own.
    fn reading_of(&self, on_leave: &str, args: &str) -> Option<String> {
        let call = Call { method: on_leave.into(), args: args.to_owned().into() };
        let read_as = Carried::rewrite_call((self.arguments_of)(on_leave), &call)?;
        self.find_misread(on_leave, &read_as).is_none().then_some(read_as)
    }

    fn find_misread(&self, on_leave: &str, read_as: &str) -> Option<Obstacle> {
        let call = Call { method: on_leave.into(), args: read_as.to_owned().into() };
        Carried::find_misread((self.arguments_of)(on_leave), self.invocation.class, &call)
    }

    fn extend(&self, Lease { name, lasts }: Lease, since: u64) {
        self.set_timer(
            &format!("{LAPSE_TIMER}{since}"),
            lasts,
            &Step::Lapse { lease: name, since },
        );
    }

    fn lapse(&mut self, lease: u64, since: u64) {
        if self.leases.get(&lease) == Some(since) {
            self.leases.remove(&lease);
        }
        let visits = self.visits.range((since, 0)..=(since, u64::MAX)).take(LAPSED_AT_ONCE);
        let visits = Vec::from_iter(visits.map(|(key, _)| key));
        if visits.len() == LAPSED_AT_ONCE {
            self.extend(Lease { name: lease, lasts: BETWEEN_LAPSES }, since);
        }
        visits.into_iter().for_each(|key| self.end_visit(key));
    }

    /// `on_leave` gets a turn of its own, so one that fails is kept like any timer, and holds up no other.
    fn end_visit(&mut self, key: (u64, u64)) {
        let Some(name) = self.visits.get(&key) else { return };
        self.visits.remove(&key);
        let Some(visitor) = self.visitors.get(&name) else { return };
        let visits = visitor.visits.saturating_sub(1);
        self.visitors.insert(&name, &Visitor { visits, ..visitor });
        if visits == 0 {
            self.plan_leaving(&name, Duration::ZERO);
        }
    }

    fn plan_leaving(&self, name: &str, after: Duration) {
        let step = Step::Leave { visitor: name.to_owned(), searches_on: false };
        self.set_timer(&leave_timer(name), after, &step);
    }

    fn leave(&mut self, name: &str, run: RunHook<'_>) -> Result<(), Failure> {
        if let Some(Visitor { visits: 0, on_leave, args, read_as, .. }) = self.visitors.get(name) {
            let wait = self.invocation.rows.lacks_visits_until().since(self.invocation.time);
            if !wait.is_zero() {
                self.plan_leaving(name, wait);
                return Ok(());
            }
            if let Some(misread) = read_as.and_then(|it| self.find_misread(&on_leave, &it)) {
                return Err(misread.failure());
            }
            self.visitors.remove(name);
            let Invocation { caller, claims, time, .. } = *self.invocation;
            run(&Call { method: on_leave, args: args.into() }, caller, claims, time)?;
        }
        Ok(())
    }

    fn set_timer(&self, name: &str, after: Duration, step: &Step) {
        let timer = Timer { at: self.invocation.time + after, call: step.call() };
        self.draft.set_timer(name, Some(timer));
    }
}

/// The same for arguments that mean the same.
fn name_of(args: &str) -> Result<String, Failure> {
    let sorted = to_json(&Ordered(&parse::<Value>(args.as_bytes())?));
    let name = String::from_utf8_lossy(&sorted).into_owned();
    // A `Value` rounds long numbers.
    let [exact, rounded] = [args.to_owned().into(), sorted]
        .map(|args| fingerprint(&Call { method: METHOD.into(), args }));
    Ok(if exact == rounded || name == "{}" { name } else { format!("{name}#{exact:016x}") })
}

fn leave_timer(visitor: &str) -> String {
    format!("~leave {visitor}")
}
