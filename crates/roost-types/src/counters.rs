//! What the core counts. Each field becomes the metric `roost_<name>_total`, and its comment
//! becomes that metric's help.

macro_rules! counters {
    ($($(#[doc = $help:literal])+ pub $name:ident: u64,)*) => {
        /// Totals since the node started.
        #[derive(Clone, Debug, Default)]
        pub struct Counters {
            $($(#[doc = $help])+ pub $name: u64,)*
        }

        impl Counters {
            pub fn add(&mut self, more: &Self) {
                $(self.$name += more.$name;)*
            }

            /// The name, the help and the total of each.
            pub fn describe(&self) -> Vec<(&'static str, &'static str, u64)> {
                vec![$((stringify!($name), concat!($($help),+).trim(), self.$name)),*]
            }
        }
    };
}

counters! {
    /// Calls of handlers.
    pub turns: u64,
    /// Turns that changed an object.
    pub writes: u64,
    /// Handlers that panicked.
    pub handler_panics: u64,
    /// Timers whose handler failed.
    pub timer_failures: u64,
    /// Attempts at effects that failed.
    pub effect_failures: u64,
    /// Objects created.
    pub births: u64,
    /// Empty ids that were reserved for the site that used them.
    pub reservations: u64,
    /// Objects moved.
    pub moves: u64,
    /// Moves given up.
    pub moves_aborted: u64,
    /// Objects whose time was found ahead of the cluster's, and now runs slow until it is true.
    pub objects_ahead: u64,
    /// Shards that this node handed to a neighbour because it was full.
    pub shards_spread: u64,
    /// Directory slots sent or received.
    pub slot_moves: u64,
    /// Objects that arrived twice or in part, since some shard has gone back.
    pub arrivals_refused: u64,
    /// Requests declined for overload.
    pub shed: u64,
    /// Requests that waited at this gateway, since their shard was behind.
    pub held: u64,
    /// Elections. A calm cluster has none.
    pub elections: u64,
    /// Votes called because a shard had no leader. Handovers are not among them.
    pub failovers: u64,
    /// Log entries made as a leader.
    pub entries: u64,
    /// Commits that were late enough for all four followers to be asked.
    pub late_commits: u64,
    /// Replies that this node sent as provisional ones, for their gateways to hear from the followers.
    pub provisional_replies: u64,
    /// Copies of a shard's rows to a member that were begun from the start.
    pub copies_begun: u64,
    /// Those that went on from what the member had already.
    pub copies_resumed: u64,
    /// Times that a shard's or an object's writers were held back so that a copy could catch up.
    pub writers_slowed: u64,
    /// Messages to other members of shards. Each covers every shard that the two share.
    pub shard_messages: u64,
    /// Tries of requests that this gateway sent after their first.
    pub retries: u64,
    /// Times that a link sent its overdue packets by a second path.
    pub hedges: u64,
    /// Probes of links that are slow, detoured or silent.
    pub probes: u64,
    /// Packets carried for two other sites.
    pub relayed: u64,
    /// Snapshot reads that this node answered itself.
    pub snapshot_reads_local: u64,
    /// Those of them that the thread which received them answered, without the core.
    pub snapshot_reads_on_client_threads: u64,
    /// Snapshot reads that a holder or a follower answered for this one.
    pub snapshot_reads_regional: u64,
    /// Snapshot reads that this node sent on to the owner.
    pub snapshot_reads_forwarded: u64,
}
