//! Pages of lists, events and presence. A gateway's calls are made here by hand.

use std::time::Duration;

use roost_sdk::presence::{Lease, Step};
use roost_sdk::testing::World;
use roost_sdk::{
    App, Caller, Cell, Class, Events, Failure, List, ListPage, Refusal, State, Table, Timestamp,
    Turn, class,
};

#[derive(State)]
struct Room {
    log: List<String>,
    is_locked: Cell<bool>,
}

#[derive(Debug, thiserror::Error, Refusal)]
enum No {
    #[error("the room is locked")]
    Locked,
    #[error("the room is full")]
    Full,
}

#[class]
impl Room {
    pub fn note(&mut self, turn: &mut Turn<Self>, text: String) -> Result<(), No> {
        self.log.push(&text);
        turn.broadcast(Self::CALL.notes(), &text);
        if self.is_locked.get() { Err(No::Locked) } else { Ok(()) }
    }

    pub fn lock(&mut self, is_locked: bool) {
        self.is_locked.set(&is_locked);
    }

    pub fn page(&self, from: Option<i64>) -> ListPage<String> {
        self.log.page(from)
    }

    pub fn notes(&self) -> Events<String> {
        Events::default()
    }

    #[roost(transient)]
    pub fn sneak(&self, turn: &mut Turn<Self>) {
        turn.send("other", Self::CALL.lock(true));
    }

    #[roost(user = user, on_leave = left)]
    pub fn join(&mut self, turn: &mut Turn<Self>, user: String) -> Result<(), No> {
        self.note(turn, format!("+{user}"))
    }

    #[roost(users, on_leave = left)]
    pub fn knock(&mut self, turn: &mut Turn<Self>, user: String) -> Result<(), No> {
        if *turn.caller() == Caller::User(user) { Ok(()) } else { Err(No::Locked) }
    }

    #[roost(internal)]
    fn left(&mut self, turn: &mut Turn<Self>, user: String) -> Result<(), No> {
        self.note(turn, format!("-{user}"))
    }
}

fn world() -> World {
    World::new(App::new().with_class::<Room>())
}

const LASTS: Duration = Duration::from_secs(15);

fn lease(name: u64) -> Lease {
    Lease { name, lasts: LASTS }
}

/// Gives the version since which the lease stands.
fn step(world: &World, step: &Step) -> u64 {
    let call = step.call();
    let since = world.call_json("room", "r", &call.method, str::from_utf8(&call.args).unwrap());
    since.unwrap().parse().unwrap()
}

fn enter(world: &World, gateway: u64, visit: u64, user: &str) -> u64 {
    step(world, &Step::enter(lease(gateway), visit, &Room::CALL.join(user).into()))
}

#[test]
fn a_page_is_bounded_in_entries_and_bytes_and_its_marks_join_it_to_the_last() {
    let world = world();
    for (id, bytes, lengths) in [("small", 1, [256, 64]), ("large", 4000, [66, 5])] {
        (0..300).for_each(|nth| world.call(id, Room::CALL.note(&format!("{nth:bytes$}"))).unwrap());
        let page = |from| world.call(id, Room::CALL.page(from)).unwrap();
        assert_eq!([Some(0), None].map(|from| page(from).entries.len()), lengths);
        assert_eq!(page(None).entries.last().unwrap().position, 299);
        assert_eq!(page(Some(-2)), page(Some(298)));
        assert_eq!(page(Some(i64::MIN)), page(Some(0)));
        assert_eq!(page(Some(4)).previous, page(Some(3)).entries[0].mark);
        assert_eq!(page(Some(i64::MAX)).previous, page(Some(299)).entries[0].mark);
    }
}

#[test]
fn an_equal_entry_of_a_new_list_has_another_mark() {
    let world = world();
    let marks = ["old", "new"].map(|first| {
        world.delete::<Room>("r");
        [first, "same"].iter().for_each(|text| world.call("r", Room::CALL.note(text)).unwrap());
        world.call("r", Room::CALL.page(Some(2))).unwrap().previous
    });
    assert!(!marks.contains(&0), "each page follows an entry");
    assert_ne!(marks[0], marks[1], "a follower would miss that the list was replaced");
}

#[test]
fn only_turns_that_commit_broadcast_and_only_to_those_with_the_right() {
    let world = world();
    let notes = world.listen("r", Room::CALL.notes()).unwrap();
    world.call("r", Room::CALL.note("heard")).unwrap();
    world.call("other", Room::CALL.note("elsewhere")).unwrap();
    let too_long = world.call("r", Room::CALL.note(&"x".repeat(5000)));
    assert!(matches!(too_long, Err(Failure::TooLarge(_))));
    world.call("r", Room::CALL.lock(true)).unwrap();
    world.call("r", Room::CALL.note("undone")).unwrap_err();
    assert_eq!(notes.take(), ["heard"]);
    assert!(matches!(
        world.user("ann").listen("r", Room::CALL.notes()),
        Err(Failure::Forbidden(_))
    ));
    assert!(matches!(world.call("r", Room::CALL.sneak()), Err(Failure::Panicked(_))));
}

#[test]
fn nobody_joins_as_another_or_by_a_plain_call_or_if_refused() {
    let ann = world().user("ann");
    assert!(matches!(ann.attend("r", Room::CALL.join("bob")), Err(Failure::Forbidden(_))));
    assert!(matches!(ann.call("r", Room::CALL.join("ann")), Err(Failure::BadArguments(_))));
    let world = world();
    world.call("r", Room::CALL.lock(true)).unwrap();
    let refusal = world.attend("r", Room::CALL.join("ann")).err().unwrap();
    assert_eq!(refusal.refusal(), Some("locked"));
}

#[test]
fn the_method_judges_each_user_though_their_arguments_are_the_same() {
    let world = world();
    world.user("ann").attend("r", Room::CALL.knock("ann")).unwrap();
    let refusal = world.user("bob").attend("r", Room::CALL.knock("ann")).err().unwrap();
    assert_eq!(refusal.refusal(), Some("locked"));
}

#[test]
fn a_crowd_leaves_with_its_gateways_lease_but_for_those_who_are_connected_elsewhere() {
    let world = world();
    (0..200).for_each(|visit| _ = enter(&world, 1, visit, &visit.to_string()));
    let notes = world.listen("r", Room::CALL.notes()).unwrap();
    let since = enter(&world, 2, 0, "7");
    for _ in 0..4 {
        world.advance(LASTS / 2);
        assert_eq!(step(&world, &Step::Renew(lease(2))), since);
    }
    let left = notes.take();
    assert!(left.len() == 199 && !left.contains(&"-7".into()), "{left:?}");
    world.advance(LASTS);
    assert_eq!(notes.take(), ["-7"]);
}

#[test]
fn a_gateway_learns_of_a_delete_even_if_a_newcomer_has_begun_its_lease_again() {
    let world = world();
    let since = enter(&world, 1, 1, "ann");
    assert_eq!(enter(&world, 1, 1, "ann"), since);
    world.delete::<Room>("r");
    assert!(step(&world, &Step::Renew(lease(1))) > since);
    enter(&world, 1, 2, "bob");
    assert!(step(&world, &Step::Renew(lease(1))) > since);
}

#[test]
fn joining_and_leaving_take_turns_even_if_leaving_fails() {
    let world = world();
    let notes = world.listen("r", Room::CALL.notes()).unwrap();
    let [ann, bob] = ["ann", "bob"].map(|user| world.attend("r", Room::CALL.join(user)).unwrap());
    world.call("r", Room::CALL.lock(true)).unwrap();
    [ann, bob].into_iter().for_each(|it| it.leave());
    assert_eq!(world.failed().len(), 2);
    world.attend("r", Room::CALL.join("ann")).unwrap();
    world.call("r", Room::CALL.lock(false)).unwrap();
    world.advance(LASTS);
    assert_eq!(notes.take(), ["+ann", "+bob", "-bob"]);
}

#[derive(State)]
struct Lounge {
    present: Cell<u32>,
}

#[class(expire_after = LASTS)]
impl Lounge {
    #[roost(on_leave = left)]
    pub fn join(&mut self, badge: u128) {
        self.present.update(|count| *count += u32::from(badge > 0));
    }

    #[roost(internal)]
    fn left(&mut self, badge: u128) {
        self.present.update(|count| *count -= u32::from(badge > 0));
    }

    pub fn present(&self) -> u32 {
        self.present.get()
    }

    pub fn version(&mut self, turn: &mut Turn<Self>) -> u64 {
        turn.version()
    }
}

fn present_after(world: &World, span: Duration) -> u32 {
    world.advance(span);
    world.call("l", Lounge::CALL.present()).unwrap()
}

#[test]
fn an_object_does_not_expire_while_it_has_a_visitor() {
    let world = World::new(App::new().with_class::<Lounge>());
    let visitor = world.attend("l", Lounge::CALL.join(1)).unwrap();
    assert_eq!(present_after(&world, 10 * LASTS), 1);
    visitor.leave();
    world.advance(LASTS);
    assert!(!world.exists::<Lounge>("l"));
}

#[test]
fn visitors_who_are_still_there_join_a_deleted_object_again() {
    let world = World::new(App::new().with_class::<Lounge>());
    let [stays, goes] = [1, 2].map(|badge| world.attend("l", Lounge::CALL.join(badge)).unwrap());
    world.delete::<Lounge>("l");
    goes.leave();
    assert_eq!(present_after(&world, Duration::from_secs(5)), 1);
    stays.leave();
    assert_eq!(present_after(&world, Duration::ZERO), 0);
}

#[test]
fn a_visitor_whom_a_delete_has_erased_does_not_leave_with_another_connection() {
    let world = world();
    let notes = world.listen("r", Room::CALL.notes()).unwrap();
    let _stays = world.attend("r", Room::CALL.join("ann")).unwrap();
    world.delete::<Room>("r");
    world.attend("r", Room::CALL.join("ann")).unwrap().leave();
    world.advance(2 * LASTS);
    assert_eq!(notes.take(), ["+ann", "+ann"]);
}

#[test]
fn a_delete_raises_the_version() {
    let world = World::new(App::new().with_class::<Lounge>());
    world.attend("l", Lounge::CALL.join(1)).unwrap().leave();
    let before = world.call("l", Lounge::CALL.version()).unwrap();
    world.delete::<Lounge>("l");
    assert!(world.call("l", Lounge::CALL.version()).unwrap() > before);
}

#[test]
fn a_call_to_an_id_that_no_object_can_have_is_refused() {
    assert!(matches!(world().call("", Room::CALL.lock(true)), Err(Failure::BadArguments(_))));
}

#[test]
fn visitors_whose_arguments_differ_only_in_a_late_digit_are_two() {
    let world = World::new(App::new().with_class::<Lounge>());
    for badge in [1 << 70, (1 << 70) + 1, 1 << 70] {
        world.attend("l", Lounge::CALL.join(badge)).unwrap();
    }
    assert_eq!(present_after(&world, Duration::ZERO), 2);
}

#[derive(State)]
struct Club {
    is_full: Cell<bool>,
    is_taken: Cell<bool>,
    joins: Cell<u32>,
}

#[class]
impl Club {
    #[roost(users, on_leave = left)]
    pub fn join(&mut self, turn: &mut Turn<Self>) -> Result<(), No> {
        if turn.claims().get("banned").is_some() {
            return Err(No::Locked);
        }
        if self.is_full.get() || self.is_taken.get() {
            return Err(No::Full);
        }
        self.is_taken.set(&true);
        self.joins.update(|joins| *joins += 1);
        turn.broadcast(Self::CALL.joined(), &());
        Ok(())
    }

    #[roost(internal)]
    fn left(&mut self) {
        self.is_taken.set(&false);
    }

    pub fn fill(&mut self) {
        self.is_full.set(&true);
    }

    pub fn joined(&self) -> Events<()> {
        Events::default()
    }

    pub fn standing(&self) -> (bool, u32) {
        (self.is_taken.get(), self.joins.get())
    }
}

#[test]
fn a_method_that_reads_claims_judges_each_token_of_an_attendee_and_counts_them_once() {
    let world = World::new(App::new().with_class::<Club>());
    let joined = world.listen("c", Club::CALL.joined()).unwrap();
    let attend = |claims| world.user_with_claims("ann", claims).attend("c", Club::CALL.join());
    let standing = || world.call("c", Club::CALL.standing()).unwrap();
    let first = attend(serde_json::json!({"jti": 1})).unwrap();
    let renewed = attend(serde_json::json!({"jti": 2})).unwrap();
    let refusal = attend(serde_json::json!({"banned": true})).err().expect("she is banned");
    assert_eq!(refusal.refusal(), Some("locked"));

    world.call("c", Club::CALL.fill()).unwrap();
    let though_full = attend(serde_json::json!({"jti": 3})).unwrap();
    let refusal = attend(serde_json::json!({"banned": true})).err().expect("she is banned");
    assert_eq!(refusal.refusal(), Some("locked"));
    assert_eq!((standing(), joined.take().len()), ((true, 1), 1));
    [first, renewed, though_full].into_iter().for_each(|it| it.leave());
    assert_eq!(standing(), (false, 1));
}

#[derive(State)]
struct Show {
    is_full: Cell<bool>,
    doors_shut_at: Cell<Option<Timestamp>>,
    closures: Table<u32, bool>,
}

#[class]
impl Show {
    #[roost(users, on_leave = left)]
    pub fn join(&mut self, turn: &mut Turn<Self>) -> Result<(), No> {
        let is_late = self.doors_shut_at.get().is_some_and(|it| turn.now() > it);
        if self.is_full.get() || is_late || self.closures.iter().next().is_some() {
            return Err(No::Full);
        }
        if turn.claims().get("banned").is_some() { Err(No::Locked) } else { Ok(()) }
    }

    #[roost(internal)]
    fn left(&mut self) {}

    pub fn open(&mut self, turn: &mut Turn<Self>) {
        self.doors_shut_at.set(&Some(turn.now() + Duration::from_secs(1)));
    }

    pub fn close(&mut self) {
        self.closures.insert(&1, &true);
    }

    pub fn fill(&mut self) {
        self.is_full.set(&true);
    }
}

#[test]
fn a_ban_takes_hold_though_the_method_refuses_newcomers_before_it_reads_claims() {
    for is_filled in [true, false] {
        let world = World::new(App::new().with_class::<Show>());
        let attend =
            |user, claims| world.user_with_claims(user, claims).attend("s", Show::CALL.join());
        let refusal = |user, claims| attend(user, claims).err()?.refusal().map(String::from);
        world.call("s", Show::CALL.open()).unwrap();
        let _first = attend("ann", serde_json::json!({"jti": 1})).unwrap();
        match is_filled {
            true => world.call("s", Show::CALL.fill()).unwrap(),
            false => world.advance(Duration::from_secs(2)),
        }
        assert_eq!(refusal("ann", serde_json::json!({"banned": true})).as_deref(), Some("locked"));
        assert_eq!(refusal("ann", serde_json::json!({"jti": 2})), None);
        assert_eq!(refusal("bob", serde_json::json!({})).as_deref(), Some("full"));
    }
}

#[derive(State)]
struct Foyer {
    session: Cell<u64>,
    is_shut: Cell<bool>,
}

#[class]
impl Foyer {
    #[roost(users, on_leave = left)]
    pub fn join(&mut self, turn: &mut Turn<Self>) -> Result<(), No> {
        let (session, claim) = (self.session.get(), |name| turn.claims().get(name)?.as_u64());
        if self.is_shut.get() {
            return Err(No::Full);
        }
        let is_good = claim("sid") == Some(session) && claim("from") <= Some(turn.now().0);
        if is_good { Ok(()) } else { Err(No::Locked) }
    }

    #[roost(internal)]
    fn left(&mut self) {}

    pub fn shut(&mut self, turn: &mut Turn<Self>, session: u64) -> Timestamp {
        self.is_shut.set(&true);
        self.session.set(&session);
        turn.now()
    }
}

#[test]
fn a_token_that_has_moved_on_with_a_row_or_the_time_is_good_behind_shut_doors() {
    for (sid, is_dated) in [(1, false), (0, true), (1, true)] {
        let world = World::new(App::new().with_class::<Foyer>());
        let attend = |sid: u64, from: u64| {
            let claims = serde_json::json!({"sid": sid, "from": from});
            world.user_with_claims("ann", claims).attend("l", Foyer::CALL.join())
        };
        let _first = attend(0, 0).unwrap();
        world.advance(Duration::from_secs(2));
        let now = world.call("l", Foyer::CALL.shut(sid)).unwrap().0;
        assert_eq!(attend(sid, if is_dated { now } else { 0 }).err(), None);
        for (sid, from) in [(7, 0), (sid, now + 60_000)] {
            assert_eq!(attend(sid, from).err().expect("it is bad").refusal(), Some("locked"));
        }
    }
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_ban_takes_hold_though_the_method_refuses_newcomers_by_a_range() {
    let world = World::new(App::new().with_class::<Show>());
    let attend = |claims| world.user_with_claims("ann", claims).attend("s", Show::CALL.join());
    let _first = attend(serde_json::json!({})).unwrap();
    world.call("s", Show::CALL.close()).unwrap();
    assert!(attend(serde_json::json!({"banned": true})).is_err(), "KNOWN BUG: she stays");
}

#[derive(State)]
struct Gate {
    guards: Cell<u32>,
}

#[class]
impl Gate {
    #[roost(users, claims = {"roles": "gate"}, on_leave = left)]
    pub fn guard(&mut self) {
        self.guards.set(&1);
    }

    #[roost(internal)]
    fn left(&mut self) {
        self.guards.set(&0);
    }
}

#[test]
fn an_attendees_further_visit_needs_the_claims_that_the_owners_code_requires() {
    let world = World::new(App::new().with_class::<Gate>());
    let on_duty = world.user_with_claims("ann", serde_json::json!({"roles": "gate"}));
    on_duty.attend("g", Gate::CALL.guard()).unwrap();
    let entry = Step::enter(lease(7), 7, &Gate::CALL.guard().into()).call();
    let args = str::from_utf8(&entry.args).unwrap();
    let off_duty = world.user("ann").call_json("gate", "g", &entry.method, args);
    assert!(matches!(off_duty, Err(Failure::Forbidden(_))), "{off_duty:?}");
    on_duty.call_json("gate", "g", &entry.method, args).unwrap();
}
