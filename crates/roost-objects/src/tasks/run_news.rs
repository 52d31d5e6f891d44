//! What a node says of an effect's run that has given no result.
//!
//! It travels as a result does, so it follows an object that has moved. A handler's own errors all
//! have the code `effect_failed`, so none can pass for it. Nodes send it from wire version 7 on.

use std::time::Duration;

use bytes::Bytes;
use roost_api::runtime::Failure;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunNews {
    /// It did not begin, since it might not have ended before the next run.
    TooLate,
    /// The next run must wait for [`Self::EXTENSION`].
    StillRunning,
}

impl RunNews {
    pub const EXTENSION: Duration = Duration::from_secs(6);

    pub fn into_failure(self) -> Failure {
        Failure::refused(self.code(), "")
    }

    pub fn in_result(result: &Result<Bytes, Failure>) -> Option<Self> {
        let code = result.as_ref().err()?.refusal()?;
        [Self::TooLate, Self::StillRunning].into_iter().find(|news| news.code() == code)
    }

    fn code(self) -> &'static str {
        match self {
            Self::TooLate => "run_too_late",
            Self::StillRunning => "still_running",
        }
    }
}
