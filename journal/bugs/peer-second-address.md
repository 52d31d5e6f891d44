A node never tried a peer's second address, so losing IPv6 stopped a cluster that IPv4 still joined.

Found by a model tester of operations.

**How it showed.** Five nodes had names with an IPv6 and an IPv4 address, and IPv6 packets began to vanish. None of 20 shards served in the 44 s that were watched.
`roost status` reached all five nodes by the same names.

**Cause.** A link gave all the addresses to Tokio, which takes the next only once one has failed. A silent one does not fail within the dial's 3 s, and each
new dial began with the first again. Larkspur's payments had been [mended for this](library-defaults.md), but in Larkspur alone. There were five ways to dial:

| Who | Rule | With a silent first address |
|---|---|---|
| Links | Tokio's: in turn | Never connected |
| Measuring round trips | The first address only | Never measured, so the map kept its estimates |
| The Rust client, and so the command and the bench | hyper's: the other family after 300 ms, and within a family in turn, sharing 2 s | Lost 1 s with two addresses of one family. With many, each share is too short for a distant server |
| A bench generator that follows another | The standard library's: in turn, with no limit | Waited for the kernel's two minutes |
| Larkspur's payments | Another address every 250 ms | Connected, unless the first twelve were silent |

**Fix.** All five call `roost_dns::dial`. It is Larkspur's rule, with shorter head starts if there are more than four addresses, so that all are tried within a second.
A round trip is timed from the winning attempt's own start, or a silent address would add 250 ms to the map.

**Options that were rejected,** by reasoning.

| Option | Why not |
|---|---|
| Dial all addresses at once | Every healthy dial would open spare connections, which a peer logs and counts as refused strangers |
| Try the last winner first | It saves 250 ms a dial, but only during the fault, and it pins a client to one server behind round-robin DNS |
| Race the TLS handshakes too | A handshake across an ocean takes more than a head start, so healthy far links would be opened twice |

**What is left.** An address that accepts the connection wins, even if it then says nothing or is another server. While the first address is silent each dial takes
250 ms longer, and a refusal at the second is reported as a timeout. The TypeScript client dials through its platform.

**Tests.** `a_cluster_serves_though_the_first_address_of_every_node_is_silent` runs five nodes and the command, and fails with the old dial of links.
`a_payment_reaches_its_servers_second_address` covers Larkspur, and `roost-dns` tests the rule's timing on a paused clock.
