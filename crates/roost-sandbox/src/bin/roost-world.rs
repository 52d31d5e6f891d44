//! The process behind `roost-sdk/testing`. See [`roost_sandbox::world`].

use std::io;

fn main() -> io::Result<()> {
    // The test gets each panic as an error.
    std::panic::set_hook(Box::new(|_| ()));
    tracing_subscriber::fmt().with_writer(io::stderr).without_time().with_target(false).init();
    roost_sandbox::world::serve(io::stdin().lock(), io::stdout().lock())
}
