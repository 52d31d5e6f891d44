# A crowd that overloaded a room made everybody in it leave

Found by a model tester.

**How it showed.** 1,000 users called one room far faster than it served. After 15 s, `on_leave` ran for five attendees whose sockets were open.

**Cause.** A gateway renews its attendees' lease by a plain write, which was shed with the crowd. The timer that ends the lease is never shed. All gateways' renewals are also one flow, which owes time after each turn, while a newcomer owes none.

**Fix.** Renewals, of topics too, have the highest rank at the gateway, and are refused at the owner only after the longest wait. Those of presence go to the front of the object's queue after each turn.

**Options.** A high rank alone leaves one renewal for each round of the crowd. A fixed place at the front would hide an operator's order from an object that serves nothing. A topic's renewal runs the app's method, so it must not pass callers without limit.

**Cost.** A busy object gives each gateway with attendees one short turn in 2 s, ahead of its callers.

**Test.** `every_gateways_renewal_passes_a_crowd`.
