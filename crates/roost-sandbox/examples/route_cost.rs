//! Prints the CPU time that the sandbox takes for a route. `docs/internals/sandbox.md` has the command.
//!
//! The argument is the folder of a bundle of `sdk/typescript/test/apps/echo.ts`.

use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::{StreamExt, stream};
use roost_sandbox::{LoadError, NoFetch, Sandbox, thread_cpu_time};
use roost_sdk::edge::{ObjectCall, Objects, Problem};
use roost_sdk::shape::Gaps;

const BATCHES: usize = 21;
const BATCH: u32 = 2000;
/// As on a busy node, where the memory of a waiting run has left the caches by the time that it goes on.
const AT_ONCE: usize = 400;

struct Answering(Arc<Gaps>);

impl Objects for Answering {
    fn call(&self, _: ObjectCall) -> BoxFuture<'static, Result<Bytes, Problem>> {
        Box::pin(async { Ok("1".into()) })
    }

    fn writes(&self, _: &ObjectCall) -> bool {
        false
    }

    fn mint_id(&self) -> String {
        "id".into()
    }

    fn gaps(&self) -> Arc<Gaps> {
        Arc::clone(&self.0)
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), LoadError> {
    let folder = PathBuf::from(std::env::args_os().nth(1).expect("usage: route_cost FOLDER"));
    let app = Sandbox::compile(&folder)?.load(&folder, Arc::new(NoFetch))?;
    let objects = Arc::new(Answering(Arc::default()));
    for path in ["/plain", "/once", "/echo/ada"] {
        let serve = |_| {
            let request = http::Request::post(path).body(Bytes::new()).expect("it is valid");
            app.serve(request, None, objects.clone())
        };
        let mut batches = Vec::new();
        for _ in 0..BATCHES {
            let began = thread_cpu_time();
            let answers = stream::iter(0..BATCH).map(serve).buffer_unordered(AT_ONCE);
            assert!(answers.all(async |it| it.status().is_success()).await);
            batches.push((thread_cpu_time() - began) / BATCH);
        }
        batches.sort();
        println!("{path:<10} {:>9.1?}", batches[BATCHES / 2]);
    }
    Ok(())
}
