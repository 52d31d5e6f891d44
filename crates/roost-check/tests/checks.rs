//! Each check passes a right history and fails a wrong one that differs from it in one answer.

use roost_check::Promise::{Durable, Fresh, Linearizable, NotApplied, OnceOnly, SessionOrder};
use roost_check::Reply::{Null, Number, Values};
use roost_check::{
    Call, Class, Counts, History, Limits, Mode, Operation, Outcome, Promise, Reply, Seat,
};

/// Requests to one object, each sent after the one before has ended.
#[derive(Clone)]
struct Story {
    class: Class,
    operations: Vec<Operation>,
    now_ms: u64,
}

impl Story {
    fn of(class: Class) -> Self {
        Self { class, operations: Vec::new(), now_ms: 0 }
    }

    fn ends(mut self, call: Call, outcome: Outcome) -> Self {
        let (sent, ended) = (self.now_ms * 1000, (self.now_ms + 1) * 1000);
        let mode = Mode::Linearizable;
        self.operations.push(Operation {
            call,
            mode,
            session: None,
            key: None,
            sent,
            ended,
            outcome,
        });
        self.wait_ms(2)
    }

    fn gets(self, call: Call, reply: Reply, version: u64) -> Self {
        self.ends(call, Outcome::Answered { reply, version })
    }

    fn does(self, call: Call, version: u64) -> Self {
        self.gets(call, Reply::Null, version)
    }

    fn tries(self, call: Call) -> Self {
        self.ends(call, Outcome::Unknown)
    }

    fn with(mut self, edit: impl FnOnce(&mut Operation)) -> Self {
        edit(self.operations.last_mut().unwrap());
        self
    }

    fn wait_ms(mut self, ms: u64) -> Self {
        self.now_ms += ms;
        self
    }

    fn history(&self) -> History {
        let mut history = History::default();
        self.operations.iter().for_each(|each| history.record(self.class, "it", each.clone()));
        history
    }

    fn broken(&self) -> Option<Promise> {
        let report = roost_check::check(&self.history(), Limits::default());
        report.violations.first().map(|violation| violation.promise)
    }

    /// The next call may get `right`, and breaks `promise` by getting `wrong`.
    #[track_caller]
    fn then(&self, call: Call, version: u64, right: Reply, wrong: Reply, promise: Promise) {
        assert_eq!(self.clone().gets(call.clone(), right, version).broken(), None);
        assert_eq!(self.clone().gets(call, wrong, version).broken(), Some(promise));
    }
}

const READ_ALL: Call = Call::Read { from: 0, limit: 100 };

fn put(value: u64) -> Call {
    Call::Put { value }
}

fn append(value: u64) -> Call {
    Call::Append { value }
}

fn hold(buyer: u64, seat: u32) -> Call {
    Call::Hold { buyer, seats: vec![seat], ttl_ms: 1000 }
}

fn buy(buyer: u64, seat: u32) -> Call {
    Call::Buy { buyer, seats: vec![seat] }
}

fn counts(free: u32, held: u32, sold: u32) -> Reply {
    Reply::Counts(Counts { free, held, sold })
}

fn refused(code: &str) -> Reply {
    Reply::Refused(code.to_owned())
}

fn two_puts() -> Story {
    Story::of(Class::Register).does(put(1), 1).does(put(2), 2)
}

fn hall() -> Story {
    Story::of(Class::SeatMap).does(Call::Create { seats: 3 }, 1)
}

#[test]
fn a_read_from_before_an_acknowledged_write_is_caught() {
    let late = two_puts().gets(Call::Get, Number(1), 1);
    assert_eq!(late.broken(), Some(Durable));
    assert_eq!(late.with(|read| read.sent = 0).broken(), None);
}

#[test]
fn two_writes_with_one_version_are_caught() {
    assert_eq!(two_puts().does(put(3), 2).with(|put| put.sent = 0).broken(), Some(Durable));
}

#[test]
fn a_write_that_was_seen_before_it_was_sent_is_caught() {
    let story = Story::of(Class::Register).gets(Call::Get, Number(1), 1);
    assert_eq!(story.clone().does(put(1), 1).broken(), Some(Linearizable));
    assert_eq!(story.tries(put(1)).broken(), Some(Linearizable));
}

#[test]
fn an_unknown_write_may_show_only_where_a_version_is_unaccounted_for() {
    let story = two_puts().tries(put(3));
    story.then(Call::Get, 2, Number(2), Number(3), Linearizable);
    story.then(Call::Get, 3, Number(3), Number(4), Linearizable);
}

#[test]
fn an_unknown_write_applies_once_at_most() {
    let story = two_puts().tries(put(3)).gets(Call::Get, Number(3), 3).does(put(4), 4);
    story.then(Call::Get, 5, Number(4), Number(3), Linearizable);
}

#[test]
fn a_swap_succeeds_exactly_when_it_expects_the_value() {
    let cas = |expect| Call::Cas { expect: Some(expect), value: 9 };
    assert_eq!(two_puts().does(cas(2), 3).broken(), None);
    assert_eq!(two_puts().does(cas(1), 3).broken(), Some(Linearizable));
    assert_eq!(two_puts().gets(cas(2), refused("mismatch"), 2).broken(), Some(Linearizable));
    assert_eq!(two_puts().tries(cas(1)).gets(Call::Get, Number(9), 3).broken(), Some(Linearizable));
}

#[test]
fn a_write_reported_not_applied_must_never_show() {
    two_puts().ends(put(3), Outcome::NotApplied).then(
        Call::Get,
        3,
        Number(2),
        Number(3),
        NotApplied,
    );
}

#[test]
fn a_key_repeats_its_first_answer() {
    let keyed = |operation: &mut Operation| operation.key = Some(7);
    let first = Story::of(Class::Log).gets(append(5), Number(0), 1).with(keyed);
    let later = first.gets(append(6), Number(1), 2);
    assert_eq!(later.clone().gets(append(5), Number(0), 1).with(keyed).broken(), None);
    assert_eq!(later.gets(append(5), Number(2), 3).with(keyed).broken(), Some(OnceOnly));
}

#[test]
fn a_write_applied_twice_is_caught() {
    let story = Story::of(Class::Log).gets(append(5), Number(0), 1);
    story.then(READ_ALL, 2, Values(vec![5]), Values(vec![5, 5]), OnceOnly);
}

#[test]
fn a_snapshot_may_lag_by_two_seconds_and_no_more() {
    let read_after = |ms| {
        let story = two_puts().wait_ms(ms).gets(Call::Get, Number(1), 1);
        story.with(|read| read.mode = Mode::Snapshot).broken()
    };
    assert_eq!(read_after(1990), None);
    assert_eq!(read_after(2010), Some(Fresh));
}

#[test]
fn a_session_never_goes_backwards() {
    let read_in = |session| {
        let story = two_puts().with(|put| put.session = Some(1)).gets(Call::Get, Number(1), 1);
        story.with(|read| (read.mode, read.session) = (Mode::Snapshot, Some(session))).broken()
    };
    assert_eq!(read_in(2), None);
    assert_eq!(read_in(1), Some(SessionOrder));
}

#[test]
fn deleted_data_never_returns() {
    two_puts().does(Call::Delete, 3).then(Call::Get, 9, Null, Number(2), OnceOnly);
}

#[test]
fn each_unknown_delete_excuses_one_fresh_start() {
    let log = Story::of(Class::Log).gets(append(1), Number(0), 1);
    log.then(append(2), 3, Number(1), Number(0), Linearizable);
    let restarted = log.tries(Call::Delete).gets(append(2), Number(0), 3);
    restarted.then(append(3), 5, Number(1), Number(0), Linearizable);
}

#[test]
fn a_log_keeps_each_value_in_its_place() {
    let log = Story::of(Class::Log).gets(append(1), Number(0), 1).tries(append(2));
    let log = log.gets(append(3), Number(2), 3);
    for wrong in [vec![1, 3], vec![2, 1, 3], vec![1, 2], vec![1, 4, 3]] {
        log.then(READ_ALL, 3, Values(vec![1, 2, 3]), Values(wrong), Linearizable);
    }
}

#[test]
fn a_chat_shows_its_latest_posts() {
    let post =
        |story: Story, text| story.gets(Call::Post { user: 0, text }, Number(text), text + 1);
    let chat = (0..3).fold(Story::of(Class::Chat), post);
    chat.then(Call::Recent { limit: 2 }, 3, Values(vec![1, 2]), Values(vec![0, 1]), Linearizable);
}

#[test]
fn a_queue_gives_each_buyer_one_place_of_their_own() {
    let queue = Story::of(Class::Queue).gets(Call::Join { buyer: 1 }, Number(0), 1);
    queue.then(Call::Join { buyer: 1 }, 2, Number(0), Number(1), Linearizable);
    queue.then(Call::Join { buyer: 2 }, 2, Number(1), Number(0), Linearizable);
    queue.then(Call::Join { buyer: 2 }, 5, Number(1), Number(2), Linearizable);
    let place = |admitted| Reply::Place { position: 0, admitted };
    let admitted = queue.gets(Call::Admit { count: 1 }, Number(1), 2);
    admitted.then(Call::Position { buyer: 1 }, 2, place(true), place(false), Linearizable);
}

#[test]
fn a_cart_adds_up() {
    let items = |qty| Reply::Items([(1, qty)].into());
    let cart = Story::of(Class::Cart).does(Call::Add { item: 1, qty: 2 }, 1);
    cart.then(Call::Items, 1, items(2), items(1), Linearizable);
    cart.then(Call::Items, 2, items(2), items(4), OnceOnly);
    cart.tries(Call::Add { item: 1, qty: 5 }).then(Call::Items, 2, items(7), items(8), OnceOnly);
}

#[test]
fn a_seat_sold_twice_is_caught() {
    let sold = hall().does(hold(1, 0), 2).does(buy(1, 0), 3).wait_ms(5000);
    sold.then(hold(2, 0), 9, refused("taken"), Null, Linearizable);
    let seat = |buyer| Reply::Seat(Seat::Sold { buyer });
    sold.then(Call::Seat { seat: 0 }, 9, seat(1), seat(2), Linearizable);
}

#[test]
fn a_hold_lapses_only_once_its_time_is_up() {
    let held = hall().does(hold(1, 0), 2);
    held.then(buy(1, 0), 4, Null, refused("not_held"), Linearizable);
    assert_eq!(held.wait_ms(1000).does(hold(2, 0), 4).broken(), None);
}

#[test]
fn a_wrong_seat_count_is_caught() {
    let sale = hall().does(hold(1, 0), 2).does(buy(1, 0), 3).does(hold(2, 1), 4);
    sale.then(Call::Counts, 4, counts(1, 1, 1), counts(2, 0, 1), Linearizable);
    sale.wait_ms(1000).then(Call::Counts, 5, counts(2, 0, 1), counts(3, 0, 0), Linearizable);
}

#[test]
fn a_live_hold_keeps_out_every_other_hold() {
    let held = hall().does(hold(1, 0), 2);
    assert_eq!(held.clone().does(hold(1, 0), 3).broken(), Some(Linearizable));
    held.then(buy(2, 0), 2, refused("not_held"), refused("taken"), Linearizable);
    let seat = |buyer| Reply::Seat(Seat::Held { buyer });
    held.tries(hold(2, 0)).then(Call::Seat { seat: 0 }, 4, seat(1), seat(2), Linearizable);
}

#[test]
fn a_seat_named_twice_counts_once() {
    let held = hall().does(Call::Hold { buyer: 1, seats: vec![0, 0], ttl_ms: 1000 }, 2);
    let sold = held.does(Call::Buy { buyer: 1, seats: vec![0, 0] }, 3);
    sold.then(Call::Counts, 3, counts(2, 0, 1), counts(1, 0, 2), Linearizable);
}

#[test]
fn a_count_includes_every_live_hold_whatever_else_has_lapsed() {
    let lapsed = hall().does(hold(1, 0), 2).wait_ms(1000).does(hold(2, 1), 3);
    lapsed.then(Call::Counts, 4, counts(2, 1, 0), counts(3, 0, 0), Linearizable);
    let released = lapsed.tries(Call::Release { buyer: 2, seats: vec![1] });
    assert_eq!(released.gets(Call::Counts, counts(3, 0, 0), 5).broken(), None);
}

#[test]
fn an_unknown_purchase_that_was_counted_does_not_stand_in_for_a_later_one() {
    let first = hall().does(hold(1, 0), 2).tries(buy(1, 0)).gets(Call::Counts, counts(2, 0, 1), 3);
    let second = first.does(hold(2, 1), 4).does(buy(2, 1), 5);
    second.then(Call::Counts, 6, counts(1, 0, 2), counts(2, 0, 1), Linearizable);
}

#[test]
fn one_version_gives_one_answer() {
    let held = hall().tries(hold(1, 0)).gets(Call::Counts, counts(2, 1, 0), 2);
    let held = held.gets(Call::Seat { seat: 0 }, Reply::Seat(Seat::Held { buyer: 1 }), 2);
    held.then(Call::Counts, 2, counts(2, 1, 0), counts(3, 0, 0), Linearizable);
}

#[test]
fn a_loss_is_not_excused_by_a_removal_that_was_sent_after_it_showed() {
    let deleted = two_puts().gets(Call::Get, Null, 3).does(Call::Delete, 3);
    assert_eq!(deleted.broken(), Some(Linearizable));
    assert_eq!(deleted.with(|delete| delete.sent = 0).broken(), None);
    let twice = two_puts().tries(Call::Delete).gets(Call::Get, Null, 3).does(Call::Delete, 3);
    assert_eq!(twice.broken(), None);

    let (add, remove) = (Call::Add { item: 1, qty: 2 }, Call::Remove { item: 1 });
    let empty = |cart: Story| cart.gets(Call::Items, Reply::Items([].into()), 2);
    let cart = Story::of(Class::Cart).does(add, 1);
    let removed = empty(cart.clone()).does(remove.clone(), 2);
    assert_eq!(removed.broken(), Some(Linearizable));
    assert_eq!(removed.with(|remove| remove.sent = 0).broken(), None);
    assert_eq!(empty(cart.tries(remove.clone())).does(remove, 2).broken(), None);
}

#[test]
fn an_unknown_removal_takes_nothing_that_was_added_after_its_last_chance() {
    let add = |qty| Call::Add { item: 1, qty };
    let cart = Story::of(Class::Cart).does(add(2), 1).tries(Call::Remove { item: 1 });
    let (kept, lost) = (Reply::Items([(1, 3)].into()), Reply::Items([].into()));
    cart.does(add(3), 3).then(Call::Items, 3, kept, lost, Linearizable);
}

#[test]
fn a_queue_admits_only_those_who_joined_and_never_takes_it_back() {
    let queue = Story::of(Class::Queue).gets(Call::Join { buyer: 1 }, Number(0), 1);
    queue.then(Call::Admit { count: 5 }, 2, Number(1), Number(2), Linearizable);
    let (position, place) =
        (Call::Position { buyer: 1 }, |admitted| Reply::Place { position: 0, admitted });
    let admitted = queue.tries(Call::Admit { count: 1 }).gets(position.clone(), place(true), 2);
    admitted.then(position, 3, place(true), place(false), Linearizable);
}

#[test]
fn one_unknown_admission_admits_one_buyer() {
    let place = |position, admitted| Reply::Place { position, admitted };
    let queue = Story::of(Class::Queue)
        .gets(Call::Join { buyer: 1 }, Number(0), 1)
        .gets(Call::Join { buyer: 2 }, Number(1), 2)
        .tries(Call::Admit { count: 1 })
        .gets(Call::Position { buyer: 1 }, place(0, true), 3);
    queue.then(Call::Position { buyer: 2 }, 3, place(1, false), place(1, true), Linearizable);
}

#[test]
fn an_unknown_post_shows_only_where_a_version_is_unaccounted_for() {
    let post = |text| Call::Post { user: 0, text };
    let chat = Story::of(Class::Chat).gets(post(1), Number(0), 1).tries(post(2));
    let latest = Call::Recent { limit: 1 };
    chat.then(latest.clone(), 1, Values(vec![1]), Values(vec![2]), Linearizable);
    let shown = chat.gets(latest.clone(), Values(vec![2]), 2);
    shown.then(latest, 3, Values(vec![2]), Values(vec![1]), Linearizable);
}

#[test]
fn a_write_that_nothing_followed_is_reported_as_unconfirmed() {
    let unconfirmed =
        |story: Story| roost_check::check(&story.history(), Limits::default()).unconfirmed_writes;
    assert_eq!(unconfirmed(two_puts()), 1);
    assert_eq!(unconfirmed(two_puts().gets(Call::Get, Number(2), 2)), 0);
}

#[test]
fn a_long_history_with_many_unknown_writes_is_checked() {
    let step = |log: Story, n| match n % 3 {
        0 => log.tries(append(n)),
        _ => log.gets(append(n), Number(n), n + 1),
    };
    let log = (0..300_000).fold(Story::of(Class::Log), step);
    let all = Call::Read { from: 0, limit: 400_000 };
    assert_eq!(log.gets(all, Values((0..300_000).collect()), 300_000).broken(), None);
}

#[test]
fn a_history_survives_being_saved() {
    let history = hall().does(hold(1, 0), 2).tries(buy(1, 0)).history();
    let saved = serde_json::to_string(&history).unwrap();
    assert_eq!(serde_json::from_str::<History>(&saved).unwrap(), history);
}
