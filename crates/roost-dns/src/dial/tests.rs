use tokio::time::{Instant, sleep};

use super::*;

/// What an address does, and after how many milliseconds.
#[derive(Clone, Copy)]
enum Answer {
    Accepts(u64),
    Refuses(u64),
    Silent,
}
use Answer::{Accepts, Refuses, Silent};

/// Which address won, or else the error, and after how many milliseconds of paused time.
async fn outcome(answers: &[Answer]) -> (Result<u16, io::ErrorKind>, u128) {
    let began = Instant::now();
    let addresses = (0..answers.len() as u16).map(|port| ([127, 0, 0, 1], port).into());
    let attempt = |address: SocketAddr| async move {
        let (delay, outcome) = match answers[usize::from(address.port())] {
            Accepts(delay) => (delay, Ok(address.port())),
            Refuses(delay) => (delay, Err(io::ErrorKind::ConnectionRefused.into())),
            Silent => (127_000, Err(io::ErrorKind::TimedOut.into())),
        };
        sleep(Duration::from_millis(delay)).await;
        outcome
    };
    let winner = race(addresses.collect(), attempt).await;
    (winner.map_err(|error| error.kind()), began.elapsed().as_millis())
}

#[tokio::test(start_paused = true)]
async fn a_silent_address_costs_its_head_start_and_a_refusal_only_its_own_time() {
    assert_eq!(outcome(&[Silent, Accepts(10)]).await, (Ok(1), 260));
    assert_eq!(outcome(&[Refuses(5), Accepts(10)]).await, (Ok(1), 15));
}

#[tokio::test(start_paused = true)]
async fn the_first_address_is_preferred_and_is_not_given_up_when_slow() {
    assert_eq!(outcome(&[Accepts(200), Accepts(1)]).await, (Ok(0), 200));
    assert_eq!(outcome(&[Accepts(1900), Silent, Refuses(1)]).await, (Ok(0), 1900));
}

#[tokio::test(start_paused = true)]
async fn the_last_of_many_addresses_is_tried_within_a_second() {
    let answers = [&[Silent; 39][..], &[Accepts(10)]].concat();
    assert_eq!(outcome(&answers).await, (Ok(39), 985));
}

#[tokio::test(start_paused = true)]
async fn a_dial_fails_as_soon_as_every_address_has() {
    let refused = Err(io::ErrorKind::ConnectionRefused);
    assert_eq!(outcome(&[Refuses(5), Refuses(5)]).await, (refused, 10));
    assert_eq!(outcome(&[]).await, (Err(io::ErrorKind::Other), 0));
}

#[test]
fn the_families_take_turns() {
    let [a, b, c, d] =
        ["[::1]:1", "[::1]:2", "[::1]:3", "127.0.0.1:4"].map(|text| text.parse().unwrap());
    assert_eq!(alternate_families(vec![a, b, c, d]), [a, d, b, c]);
}
