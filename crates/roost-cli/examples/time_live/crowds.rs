//! A crowd at one of Larkspur's chats. Each post or event holds its number and when it was sent.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use roost_client::{Client, Entries, Listener, Protocol};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::{Args, Job, spread};

const ARRIVING_AT_ONCE: usize = 500;
/// After the last is sent.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Deserialize)]
struct Post {
    text: String,
}

enum Reader {
    Follower(Entries<Post>),
    Listener(Listener<String>),
}

pub async fn time(args: &Args, job: Job, protocol: Protocol, size: usize) -> Result<String> {
    let cluster = args.target.discover().await?;
    let pid = cluster.nodes[0].process.as_ref().context("the node is not local")?.pid;
    let writer = cluster.client().build()?;
    let room = writer.mint_id().await?;
    // So the page at the list's end is as long as in a chat that has run for a while.
    for _ in 0..64 {
        say(&writer, &room, Job::Follow, " ".repeat(args.bytes)).await?;
    }
    let clients = (0..size).map(|_| cluster.client().protocol(protocol).build());
    let clients = clients.collect::<Result<Vec<_>, _>>()?;
    if job == Job::Attend {
        return time_presence(&writer, room, clients).await;
    }
    let began = Instant::now();
    let arrive = async move |client: Client, room: String| {
        let chat = client.object("chat", &room);
        if job == Job::Listen {
            return Ok(Reader::Listener(chat.listen("typing").await?));
        }
        let mut posts = chat.follow("posts", &(), -1)?;
        posts.next().await?;
        Ok(Reader::Follower(posts))
    };
    let readers = all(clients.into_iter().map(|client| {
        let room = room.clone();
        async move { arrive(client, room).await }
    }));
    let (readers, arrived) = (readers.await?, began.elapsed());

    let (start, count, cpu) = (Instant::now(), args.rate * args.seconds, cpu_time(pid));
    let end = start + Duration::from_secs(args.seconds.into()) + PATIENCE;
    let reading = JoinSet::from_iter(readers.into_iter().map(|it| it.read(count, start, end)));
    let mut sending = JoinSet::new();
    for nth in 0..count {
        sleep_until(start + Duration::from_secs(1) * nth / args.rate).await;
        let filler = std::iter::repeat_with(fastrand::alphabetic).take(args.bytes - 10);
        let text = format!("{:010}{}", start.elapsed().as_micros(), String::from_iter(filler));
        let (writer, room) = (writer.clone(), room.clone());
        sending.spawn(async move { say(&writer, &room, job, text).await });
    }
    let writes = sending.join_all().await.into_iter().collect::<Result<_>>()?;
    let delays = reading.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat();
    let cores = (cpu_time(pid) - cpu).div_duration_f64(start.elapsed());
    let heard = 100.0 * delays.len() as f64 / (size as f64 * f64::from(count));
    let (delays, writes) = (spread(delays), spread(writes));
    Ok(format!("in {arrived:.0?}, {heard:.1}% after {delays}, calls {writes}, {cores:.2} cores"))
}

async fn say(client: &Client, room: &str, job: Job, text: String) -> Result<Duration> {
    let (method, args) = match job {
        Job::Listen => ("types", json!({"user": text})),
        _ => ("post", json!({"user": "ann", "text": text})),
    };
    let began = Instant::now();
    client.object("chat", room).call::<Value>(method, &args).await?;
    Ok(began.elapsed())
}

impl Reader {
    /// Gives the delay of each that came.
    async fn read(mut self, count: u32, start: Instant, end: Instant) -> Result<Vec<Duration>> {
        let mut delays = Vec::new();
        let read = async {
            for _ in 0..count {
                let text = match &mut self {
                    Self::Follower(posts) => posts.next().await?.value.text,
                    Self::Listener(events) => events.next().await?,
                };
                delays.push(start.elapsed() - Duration::from_micros(text[..10].parse()?));
            }
            anyhow::Ok(())
        };
        timeout_at(end, read).await.unwrap_or(Ok(()))?;
        Ok(delays)
    }
}

async fn time_presence(counter: &Client, room: String, clients: Vec<Client>) -> Result<String> {
    let (chat, size, began) = (counter.object("chat", &room), clients.len(), Instant::now());
    let visits = all(clients.into_iter().enumerate().map(|(nth, client)| {
        let room = room.clone();
        async move {
            let (args, began) = (json!({"user": nth.to_string()}), Instant::now());
            Ok((client.object("chat", &room).attend("join", &args).await?, began.elapsed()))
        }
    }));
    let (visits, joins): (Vec<_>, _) = visits.await?.into_iter().unzip();
    let arrived = began.elapsed();
    ensure!(chat.read::<usize>("present", &()).await?.result == size, "the count is wrong");
    let began = Instant::now();
    drop(visits);
    while chat.read::<usize>("present", &()).await?.result > 0 {
        sleep(Duration::from_millis(10)).await;
    }
    Ok(format!("in {arrived:.0?}, each {}, gone in {:.2?}", spread(joins), began.elapsed()))
}

async fn all<T: Send + 'static>(
    arrivals: impl Iterator<Item = impl Future<Output = Result<T>> + Send + 'static>,
) -> Result<Vec<T>> {
    let spawn = async |arrival| tokio::spawn(arrival).await?;
    stream::iter(arrivals).map(spawn).buffer_unordered(ARRIVING_AT_ONCE).try_collect().await
}

fn cpu_time(pid: u32) -> Duration {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).expect("the node runs").flatten();
    let stats = threads.filter_map(|it| fs::read_to_string(it.path().join("schedstat")).ok());
    Duration::from_nanos(stats.filter_map(|it| it.split(' ').next()?.parse::<u64>().ok()).sum())
}
