//! The repeat of a write that applied gets its first answer, or an error that leaves it in doubt,
//! whatever a deploy has made of its method and whichever way it comes.

use roost_client::{Client, Error, Method, Outcome, Protocol};
use serde_json::{Value, json};

use crate::deployment::Cluster;

/// Each method's name, what the second release makes of it, and the status that a user's and a
/// server's repeat then get.
const METHODS: [(&str, &str, [u16; 2]); 7] = [
    ("kept", "write(open, () => 0)", [200, 200]),
    ("refuses", "read(open, () => { throw new Refusal('closed'); })", [200, 200]),
    ("reads", "read(open, () => 0)", [200, 200]),
    (
        "tightened",
        "write({ ...open, args: { ...args, sum: t.int({ max: 1 }) } }, () => 0)",
        [200, 200],
    ),
    ("closed", "write({ args }, () => 0)", [403, 200]),
    ("hidden", "write({ args, allow: 'internal' }, () => 0)", [404, 200]),
    ("removed", "() => 0", [404, 200]),
];

fn wallet(methods: impl Iterator<Item = (&'static str, &'static str)>, routes: &str) -> String {
    let methods = String::from_iter(methods.map(|(name, code)| format!("{name} = {code};\n")));
    format!(
        r#"
        import {{ app, cell, read, Refusal, route, t, write }} from "roost-sdk";
        const args = {{ user: t.string(), sum: t.int() }};
        const open = {{ args, allow: {{ user: "user" }} }};
        class Wallet {{ count = cell(t.int(), 0); {methods} }}
        const at = (method, path, allow) => route({{ method, path, allow }}, () => Response.json(0));
        export default app({{ classes: {{ wallet: Wallet }}, routes: [{routes}] }});
        "#
    )
}

fn first_release() -> String {
    let methods =
        METHODS.iter().map(|it| (it.0, "write(open, () => this.count.update((n) => n + 1))"));
    wallet(methods, "...['/gone', '/closed'].map((path) => at('POST', path, 'users'))")
}

fn second_release() -> String {
    wallet(METHODS.iter().map(|it| (it.0, it.1)), "at('POST', '/closed')")
}

fn key_and_args(protocol: Protocol, method: &str) -> (String, Value) {
    (format!("{method}-{protocol:?}"), json!({"user": "ann", "sum": 5}))
}

async fn call(client: &Client, protocol: Protocol, method: &str) -> Result<Value, Error> {
    let (key, args) = key_and_args(protocol, method);
    Ok(client.object("wallet", "w").call_once(&key, method, &args).await?.result)
}

/// Over HTTP the client does not know of the key, so the outcome is the node's own.
async fn send(client: &Client, protocol: Protocol, method: &str) -> Result<Value, Error> {
    if matches!(protocol, Protocol::WebSocket) {
        return call(client, protocol, method).await;
    }
    let (key, args) = key_and_args(protocol, method);
    let path = format!("/v1/objects/wallet/w/{method}?roost-key={key}");
    post_as_it_is(client, &path, &args).await
}

async fn post_as_it_is(client: &Client, path: &str, args: &Value) -> Result<Value, Error> {
    loop {
        match client.request::<Value>(Method::POST, path, args).await {
            Err(error) if error.is_passing() => {}
            ended => return Ok(ended?["result"].take()),
        }
    }
}

fn assert_in_doubt(error: &Error, status: u16, case: &str) {
    let problem = error.problem().unwrap();
    assert_eq!((problem.status, problem.outcome), (status, Outcome::Unknown), "{case}");
}

#[tokio::test]
async fn no_deploy_makes_a_repeat_deny_its_first_try() {
    let (cluster, mut callers) = (Cluster::start_production("").await, Vec::new());
    cluster.deploy(&first_release(), &[]).await.unwrap();
    for (column, role) in ["user", "server"].into_iter().enumerate() {
        for protocol in [Protocol::Http1, Protocol::Http2, Protocol::WebSocket] {
            let (client, mut firsts) = (cluster.client_of(&[role, "ann"], protocol).await, vec![]);
            for (method, ..) in METHODS {
                firsts.push(send(&client, protocol, method).await.unwrap());
            }
            callers.push((client, protocol, column, firsts));
        }
    }
    for method in ["wallet.hidden()", "wallet.removed()"] {
        cluster.run(&["retire", method]).await.unwrap();
    }
    cluster.deploy(&second_release(), &[]).await.unwrap();

    for (client, protocol, column, firsts) in &callers {
        for ((method, _, statuses), first) in METHODS.iter().zip(firsts) {
            let case = (method, protocol, column);
            for repeat in
                [send(client, *protocol, method).await, call(client, *protocol, method).await]
            {
                match statuses[*column] {
                    200 => assert_eq!(repeat.as_ref().ok(), Some(first), "{case:?}: {repeat:?}"),
                    status => assert_in_doubt(&repeat.unwrap_err(), status, &format!("{case:?}")),
                }
            }
        }
    }
    let user = &callers[0].0;
    for (path, status) in [("/gone", 404), ("/closed", 403)] {
        let repeat = user.request::<Value>(Method::POST, &format!("{path}?roost-key=k"), &()).await;
        assert_in_doubt(&repeat.unwrap_err(), status, path);
    }

    let (wallet, args) = (user.object("wallet", "w"), json!({"user": "ann", "sum": 5}));
    assert_eq!(wallet.call::<u64>("reads", &args).await.unwrap().result, 0);
    let new = wallet.call::<Value>("refuses", &args).await.unwrap_err();
    assert_eq!((new.refusal(), new.outcome()), (Some("closed"), Outcome::NotApplied));

    // A client of one's own, which raises its sequence only for a new write.
    let post = async |method, sequence| {
        let path = format!("/v1/objects/wallet/w/{method}?roost-key=own&roost-sequence={sequence}");
        post_as_it_is(user, &path, &args).await
    };
    for sequence in [1, 2] {
        assert_in_doubt(&post("refuses", sequence).await.unwrap_err(), 409, "a read");
        assert_eq!(post("kept", 1).await.unwrap(), 0);
    }
    cluster.stop().await;
}

// Roost's clients send the same bytes, and need the refusal kept.
#[tokio::test]
#[should_panic(expected = "KNOWN BUG")]
async fn known_bug_a_stamped_read_that_is_refused_leaves_its_sequence_for_a_write() {
    let cluster = Cluster::start_production("").await;
    cluster.deploy(&second_release(), &[]).await.unwrap();
    let user = cluster.client_of(&["user", "ann"], Protocol::Http1).await;
    let post = async |method| {
        let stamp = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis();
        let query = format!("roost-key=own&roost-sequence=1&roost-stamp={stamp}");
        let path = format!("/v1/objects/wallet/w/{method}?{query}");
        post_as_it_is(&user, &path, &json!({"user": "ann", "sum": 5})).await
    };
    let (read, write) = (post("refuses").await, post("kept").await);
    cluster.stop().await;
    assert_eq!(read.unwrap_err().problem().unwrap().status, 409);
    if let Err(error) = write {
        assert_eq!(error.problem().unwrap().code, "key_reused");
        panic!("KNOWN BUG: the read has used the sequence up");
    }
}
