//! What a thread writes as it crashes. It can neither allocate nor use much stack, so a note is
//! gathered from the work's own strings by one system call.
//!
//! A note is one line of fields that end in zero bytes. No field has a control character.

use std::io::IoSlice;
use std::os::fd::BorrowedFd;
use std::time::Duration;

use roost_core::time::Timestamp;
use xxhash_rust::xxh3::xxh3_64;

use super::asked::asker_of;
use crate::exec::blocks::{Crash, Fault, Scope, Work};

const FAULTS: [(Fault, &str); 4] = [
    (Fault::StackOverflow, "overflow"),
    (Fault::Abort, "abort"),
    (Fault::Trap, "trap"),
    (Fault::Exit, "exit"),
];

/// Marks a caller whom the call itself does not name.
const ON_BEHALF: &str = "for ";

pub struct Note<'a> {
    pub node: &'a str,
    pub build: &'a str,
    /// Since the Unix epoch.
    pub at: Duration,
    pub fault: Fault,
    pub work: &'a dyn Work,
}

impl Note<'_> {
    /// Says whether all of it was written. A signal handler may call this.
    pub fn write(&self, to: BorrowedFd<'_>) -> bool {
        let Self { node, build, at, fault, work } = *self;
        let fault = FAULTS.iter().find(|it| it.0 == fault).map_or("", |it| it.1);
        let (mut nanos, mut arguments) = (itoa::Buffer::new(), itoa::Buffer::new());
        let nanos = nanos.format(at.as_nanos() as u64);
        let arguments = arguments.format(work.digest_of_arguments());
        let mut user = itoa::Buffer::new();
        let (mark, asker) = match work.digest_of_asker() {
            None => (ON_BEHALF, asker_of(work)),
            named => ("", named),
        };
        let (mark, user) = asker.map_or(("", ""), |digest| (mark, user.format(digest)));
        let (tenant, id, [first, second, third]) = (work.tenant(), work.id(), work.handler());
        // The line begins with its break, so that a torn note spoils no later one.
        let pieces = [
            "\n", node, "\0", build, "\0", nanos, "\0", fault, "\0", first, second, third, "\0",
            tenant, "\0", id, "\0", arguments, "\0", mark, user, "\0",
        ];
        let length = pieces.iter().map(|piece| piece.len()).sum();
        rustix::io::writev(to, &pieces.map(|piece| IoSlice::new(piece.as_bytes()))) == Ok(length)
    }
}

/// The crashes of the whole notes in `text`. Each has the same id however often it is read.
pub fn read(text: &[u8]) -> Vec<(u64, Crash)> {
    let lines = text.split(|&byte| byte == b'\n');
    lines.filter_map(|line| Some((xxh3_64(line), parse(str::from_utf8(line).ok()?)?))).collect()
}

/// The calls in `text` that this node made on a caller's behalf, each with that caller.
pub fn askers(text: &[u8]) -> impl Iterator<Item = (Scope, u64)> {
    text.split(|&byte| byte == b'\n').filter_map(|line| {
        let line = str::from_utf8(line).ok()?;
        let asker = line.rsplit('\0').nth(1)?.strip_prefix(ON_BEHALF)?;
        Some((parse(line)?.culprit, asker.parse().ok()?))
    })
}

fn parse(line: &str) -> Option<Crash> {
    let fields = Vec::from_iter(line.split('\0'));
    let [node, build, nanos, fault, handler, tenant, id, arguments, user, ""] = fields[..] else {
        return None;
    };
    let is_one_call = !id.is_empty();
    Some(Crash {
        culprit: Scope {
            handler: handler.into(),
            tenant: is_one_call.then(|| tenant.into()),
            id: is_one_call.then(|| id.into()),
            arguments: is_one_call.then_some(arguments.parse().ok()?),
            user: user.parse().ok(),
        },
        fault: FAULTS.iter().find(|it| it.1 == fault)?.0,
        node: node.into(),
        build: build.into(),
        at: Timestamp(0) + Duration::from_nanos(nanos.parse().ok()?),
    })
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use roost_core::ids::ObjectKey;
    use roost_sdk::runtime::{Call, Caller};

    use super::*;
    use crate::exec::blocks::MethodCall;

    #[test]
    fn a_note_that_is_torn_anywhere_blames_nothing_and_the_next_is_still_read() {
        let object = ObjectKey::new("shop", "tree", "é/1").unwrap();
        let call = Call { method: "depth".into(), args: "{}".into() };
        let (at, work) = (Duration::from_secs(7), &MethodCall(&object, &call, &Caller::Itself));
        let note = Note { node: "n", build: "b", at, fault: Fault::Trap, work };
        let file = tempfile::NamedTempFile::new().unwrap();
        assert!(note.write(file.as_fd()));

        let text = std::fs::read(file.path()).unwrap();
        let whole = read(&text);
        let [(_, crash)] = &whole[..] else { panic!("{whole:?}") };
        assert_eq!(crash.culprit.to_string(), r#"one call of tree.depth on "é/1" (tenant shop)"#);
        assert_eq!((crash.fault, crash.at), (Fault::Trap, Timestamp(7000)));
        for length in 0..text.len() {
            assert_eq!(read(&[&text[..length], &text].concat()), whole);
        }
    }
}
