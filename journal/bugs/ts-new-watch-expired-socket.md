# A new TypeScript watch ran under an old token

Covers `clients/ts-new-watch-expired-socket`. Found by the model tester of the clients.

**How it showed.** A second watch threw `token_expired`, although `token()` gave a good one. After a change of user it would have run as the old user.

**Cause.** All watches shared one socket, whatever token had opened it.

**Fix.** There is a socket for each gateway and token. A 401 on a socket is retried, and the read over HTTP that begins each connection decides whether the token is bad.
A close for a lapsed token no longer moves the client's calls off a healthy gateway. A Rust client has one token for life.

**Test.** "a new watch runs under the present token" and "a token that lapses on a socket costs neither the watch nor its gateway", which failed before.

**Cost.** A `token` function that signs anew each time gives each watch a socket of its own.
