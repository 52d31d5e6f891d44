//! Where a node's log goes. A line that an app's Rust code logs has its tenant's secrets masked.

use std::io::{self, Write};

use roost_process::log_queue;
use roost_sdk::Secrets;

pub fn writer() -> impl Write {
    WithoutSecrets(log_queue::writer())
}

/// Each write is a whole line, and comes on the thread that logged it.
struct WithoutSecrets<W>(W);

impl<W: Write> Write for WithoutSecrets<W> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let shown = Secrets::hide_known_in(String::from_utf8_lossy(line).into());
        self.0.write_all(shown.as_bytes()).map(|()| line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::io::{Read, Seek};

    use roost_sdk::HiddenSecrets;

    use super::*;

    #[test]
    fn a_line_of_a_handler_or_a_method_shows_no_secret() {
        let mut file = tempfile::tempfile().unwrap();
        let sink = file.try_clone().unwrap();
        let log = tracing_subscriber::fmt()
            .with_writer(move || WithoutSecrets(sink.try_clone().unwrap()));
        let secrets = Secrets::from(BTreeMap::from([("KEY".into(), "sk_\"live".into())]));
        let charge = || tracing::info!(key = "sk_\"live", "charging");
        tracing::subscriber::with_default(log.finish(), || {
            secrets.during(charge);
            HiddenSecrets::Known(secrets.clone()).during(charge);
        });
        let mut lines = String::new();
        file.rewind().and_then(|()| file.read_to_string(&mut lines)).unwrap();
        assert!(!lines.contains("live") && lines.matches("[KEY]").count() == 2, "{lines}");
    }
}
