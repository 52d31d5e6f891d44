//! What a delete, a put-back, a move, a migration and an import do to each kind of an object's rows.
//!
//! The code for each of those five reads its column, so a kind cannot be added without an answer to all.

use roost_storage::Patch;

use super::layout::{
    ASKED, AWAITED, DATA_PREFIX, DELAY_ROW, EFFECT, FAILED, FAILED_EFFECTS_ROW, HEADER_ROW,
    IMPORT_ROW, KEY, KEY_GENERATION, LAST_WRITE_ROW, LIVES_ROW, LOST_VISITS_ROW, OWED, PASSING,
    PAST_MOVES_ROW, PROMISE, RECEIPTS, REPLACEMENT, REPLACEMENT_ROW, RESERVATION_ROW, STAGING_ROW,
    TASK, TIMER, UNSENT,
};

/// A deadline or a `DELETE`. What it keeps goes when the empty object retires, but for receipts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OnDelete {
    Dropped,
    /// Those of timers go as the timers are cancelled, and the rest stay.
    Timers,
    /// The import, put-back or migration that it belongs to is given up.
    Abandoned,
    Kept,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OnPutBack {
    /// The backup's take the place of the object's own.
    Replaced,
    /// So do those of timers, if the operator chooses the backup's timers. The rest stay.
    Timers,
    /// The backup's is joined with the object's own.
    Merged,
    /// The backup's have been acted on since, or mean nothing here.
    Kept,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OnMove {
    Copied,
    /// The next shard writes its own.
    Local,
}

/// One that is too long for a turn. A short one is a write like any other.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OnMigration {
    Replaced,
    Kept,
}

/// Of an export, into an id that is not in use.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OnImport {
    /// It says what the object is, so it comes even without the rest of its cut.
    State,
    /// As state, but it is filed anew, beside the id's own.
    Keys,
    /// Without the rest of the cut, only those of timers come, and only if the operator says so.
    Timers,
    /// It comes only with the rest of the cut.
    Work,
    /// No export has it. The import works it out from the whole file.
    Derived,
    /// It is exported as the object's own row once its replacement has committed, and else left out.
    Staged,
    LeftOut,
}

#[derive(Clone, Copy)]
pub struct Fates {
    pub delete: OnDelete,
    pub put_back: OnPutBack,
    pub moving: OnMove,
    pub migration: OnMigration,
    pub import: OnImport,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Extent {
    /// The prefix is the whole key.
    One,
    Many,
}

macro_rules! row_kinds {
    ($($kind:ident $extent:ident $prefix:ident | $delete:ident $put_back:ident $moving:ident $migration:ident $import:ident)*) => {
        /// `layout` says what each holds.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum RowKind {
            $($kind),*
        }

        impl RowKind {
            const ALL: &[Self] = &[$(Self::$kind),*];

            pub fn prefix(self) -> &'static [u8] {
                match self {
                    $(Self::$kind => $prefix),*
                }
            }

            fn extent(self) -> Extent {
                match self {
                    $(Self::$kind => Extent::$extent),*
                }
            }

            pub fn fates(self) -> Fates {
                match self {
                    $(Self::$kind => Fates {
                        delete: OnDelete::$delete,
                        put_back: OnPutBack::$put_back,
                        moving: OnMove::$moving,
                        migration: OnMigration::$migration,
                        import: OnImport::$import,
                    }),*
                }
            }
        }
    };
}

// A promise comes before the receivers, since its prefix begins with theirs.
row_kinds! {
//  kind                                    | delete     put-back  move    migration  import
    Data            Many DATA_PREFIX        | Dropped    Replaced  Copied  Replaced   State
    Lives           One  LIVES_ROW          | Dropped    Merged    Copied  Kept       State
    LastWrite       One  LAST_WRITE_ROW     | Kept       Kept      Copied  Kept       State
    Key             Many KEY_GENERATION     | Kept       Kept      Copied  Kept       Keys
    ExpiringKey     Many KEY                | Kept       Kept      Copied  Kept       Keys
    Task            Many TASK               | Timers     Timers    Copied  Kept       Timers
    TimerName       Many TIMER              | Timers     Timers    Copied  Kept       Timers
    Delay           One  DELAY_ROW          | Dropped    Timers    Copied  Kept       Timers
    FailedWork      Many FAILED             | Timers     Kept      Copied  Kept       Timers
    Effect          Many EFFECT             | Kept       Kept      Copied  Kept       Work
    FailedEffects   One  FAILED_EFFECTS_ROW | Dropped    Kept      Copied  Kept       Work
    Unsent          Many UNSENT             | Kept       Kept      Copied  Kept       Work
    Promise         Many PROMISE            | Kept       Kept      Copied  Kept       Work
    AwaitedReceiver Many AWAITED            | Kept       Kept      Copied  Kept       Work
    OpenAsk         Many ASKED              | Kept       Kept      Copied  Kept       Derived
    OwedSender      Many OWED               | Kept       Kept      Copied  Kept       LeftOut
    PassingReplies  Many PASSING            | Kept       Kept      Copied  Kept       LeftOut
    Receipts        One  RECEIPTS           | Kept       Kept      Copied  Kept       LeftOut
    LostVisits      One  LOST_VISITS_ROW    | Kept       Kept      Copied  Kept       LeftOut
    Reservation     One  RESERVATION_ROW    | Kept       Kept      Copied  Kept       LeftOut
    PastMoves       One  PAST_MOVES_ROW     | Kept       Kept      Copied  Kept       LeftOut
    Staged          Many REPLACEMENT        | Abandoned  Kept      Copied  Kept       Staged
    StagingProgress One  REPLACEMENT_ROW    | Abandoned  Kept      Copied  Kept       LeftOut
    ImportProgress  One  IMPORT_ROW         | Abandoned  Kept      Copied  Kept       LeftOut
    Header          One  HEADER_ROW         | Kept       Kept      Local   Kept       LeftOut
    ArrivingCopy    One  STAGING_ROW        | Kept       Kept      Local   Kept       LeftOut
}

impl RowKind {
    /// `None` for a row that only an earlier release writes, or that an edited file has.
    pub fn of(row: &[u8]) -> Option<Self> {
        Self::ALL.iter().copied().find(|kind| match kind.extent() {
            Extent::One => row == kind.prefix(),
            Extent::Many => row.starts_with(kind.prefix()),
        })
    }

    pub fn all_with(has_fate: impl Fn(Fates) -> bool) -> impl Iterator<Item = Self> {
        Self::ALL.iter().copied().filter(move |kind| has_fate(kind.fates()))
    }

    /// A patch that drops every row with that fate.
    pub fn dropping(has_fate: impl Fn(Fates) -> bool) -> Patch {
        Self::all_with(has_fate).fold(Patch::default(), |patch, kind| match kind.extent() {
            Extent::One => patch.remove(kind.prefix()),
            Extent::Many => patch.clear(kind.prefix()),
        })
    }
}

pub fn fates_of(row: &[u8]) -> Option<Fates> {
    RowKind::of(row).map(RowKind::fates)
}

pub fn is_copied_by_move(row: &[u8]) -> bool {
    fates_of(row).is_none_or(|it| it.moving == OnMove::Copied)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_row_that_the_layout_gives_an_object_has_a_kind_of_its_own() {
        let layout = include_str!("layout.rs");
        let of_objects = layout.split("// The shard's own spaces").next().unwrap();
        let declared = of_objects.lines().filter(|it| it.starts_with("pub const"));
        let prefixes = Vec::from_iter(declared.map(|it| it.split('"').nth(1).unwrap()));
        assert!(prefixes.len() >= RowKind::ALL.len());
        for prefix in prefixes {
            assert!(RowKind::of(prefix.as_bytes()).is_some(), "row `{prefix}` has no kind");
        }
        for &kind in RowKind::ALL {
            assert_eq!(RowKind::of(kind.prefix()), Some(kind));
        }
    }
}
