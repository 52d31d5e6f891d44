//! Goes on to a name's other addresses when one accepts a connection and then says nothing, or the
//! wrong thing. A proxy whose server is gone does that.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::sleep;

/// Longer than most handshakes across the world, so that few servers see a second connection.
const HEAD_START: Duration = Duration::from_secs(1);

/// `connect` reaches any address but those that it is given. No greeting is given up for the sake of
/// the next, so each needs its own time limit. If all fail, the error is the first.
pub async fn first_to_greet<S, T, E, C, G>(
    connect: impl Fn(Vec<SocketAddr>) -> C,
    greet: impl Fn(S) -> G,
) -> Result<T, E>
where
    C: Future<Output = Result<(SocketAddr, S), E>>,
    G: Future<Output = Result<T, E>>,
{
    let (address, socket) = connect(Vec::new()).await?;
    let (mut tried, mut failure) = (vec![address], None);
    let connect = &connect;
    let connect_later = |tried, wait| async move {
        sleep(wait).await;
        connect(tried).await
    };
    let mut greetings = FuturesUnordered::from_iter([greet(socket)]);
    let mut dials = FuturesUnordered::from_iter([connect_later(tried.clone(), HEAD_START)]);
    loop {
        tokio::select! {
            Some(outcome) = greetings.next() => match outcome {
                Ok(greeted) => return Ok(greeted),
                Err(error) => {
                    failure = failure.or(Some(error));
                    dials.clear();
                    dials.push(connect_later(tried.clone(), Duration::ZERO));
                }
            },
            Some(dialled) = dials.next() => if let Ok((address, socket)) = dialled {
                tried.push(address);
                greetings.push(greet(socket));
                dials.push(connect_later(tried.clone(), HEAD_START));
            },
            else => return Err(failure.expect("a greeting has failed")),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    /// Each address ends its greeting after so many milliseconds, and well or not.
    async fn outcome(greetings: &[(u64, bool)]) -> (Result<usize, usize>, u128) {
        let began = Instant::now();
        let connect = |tried: Vec<SocketAddr>| async move {
            let next = tried.len();
            greetings.get(next).map(|_| (([127, 0, 0, 1], next as u16).into(), next)).ok_or(next)
        };
        let greet = |at: usize| async move {
            sleep(Duration::from_millis(greetings[at].0)).await;
            greetings[at].1.then_some(at).ok_or(at)
        };
        (first_to_greet(connect, greet).await, began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_that_is_mute_costs_a_second_and_a_slow_one_is_not_given_up() {
        let mute = (20_000, false);
        assert_eq!(outcome(&[mute, (5, false), (10, true)]).await, (Ok(2), 1015));
        assert_eq!(outcome(&[(9000, true), mute]).await, (Ok(0), 9000));
        assert_eq!(outcome(&[mute]).await, (Err(0), 20_000));
    }
}
