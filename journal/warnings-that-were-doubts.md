# Which warnings are doubts

## The problem

[Doubts](doubts.md) were meant to end every warning that is followed by exit 0. Model testers still found three, one of which lost a sale. So we read all that the commands print, but for `import`, `export`, `resume` and `each`.

## The rule

A warning is a doubt if the command's own result may be other than it says. It stays a note if the result is true, and what it warns of fails loudly when it comes. Making every note a doubt was rejected: a script that must always accept a name no longer hears it.

| Command | It said | Now |
|---|---|---|
| `backup stop`, `backup start` | The store that is left may lack the last writes | `missing-writes`, before anything changes |
| `backup start` | The first bases are not all in | It waits while nothing holds them up, and otherwise raises `missing-writes` |
| `backup start` | A node has not tried the store | `silent-nodes`, after three calls |
| `backup erase` | Run this for the earlier stores too | It erases there, or raises `kept-copies`. An empty address counts as removed, and is named |
| `history` | The backup has a gap, or ends early | `missing-writes` |
| `changes --store` | Nothing | `missing-writes` |
| `block`, `unblock`, `declare-lost` | Some nodes have not heard | `silent-nodes` from three on, which was `remove`'s rule. Fewer can serve nothing until a peer tells them |
| `backup start` | The keys will expire, the bucket keeps versions, or the link is too slow to try a large file | Notes. The command has seen the backup work, and `roost status` now shows if it stops |
| Readers of a backup | A store or a file is missing, but was not needed | Notes. A read that needs it fails |
| `restore`, `unblock` | The owner will finish, or kept work will run, by itself | Notes. The change has been committed |
| `tenant set` | Only an admin can take a compiled-in name | A note. That deploy is refused |
| `recover` | Other shards do not serve | A note. Its own do |
| `status`, `backup status` | What is wrong | They exit 0 if they could report, as documented |

The tests are in `continuous/last_writes.rs`, `continuous/erasures.rs` and `silent_nodes.rs`.
