# While a client's routes read over 32 objects, its watches show nothing

**Open.** A model tester found it, on real processes of a build of 0.6.0. 0.5.0 does not have it.

**How to show it.** A TypeScript client, 100 ms from its gateway, sends 35 requests a second to a route that reads 33 objects. Its watch of another object stalls, and showed none of 36 sales. With 32 objects it shows all.

**Cause.** Each `seen=more` clears the session's floors and begins an era. A watch needs a floor, and its owner read gives one only if no new era begins meanwhile. By reading, the Rust client is alike.
