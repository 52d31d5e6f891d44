# The shop's page said that nothing was charged, of a seat that was

Found in this round by a model tester of the clients, and reported as `page-says-nothing-was-charged`.

**How it showed.** A buyer reloaded during payment, was offered the seat again, and clicked. The page said "Your hold ran out. Nothing was charged." The bank had one charge, and the seat was theirs.

**Cause.** The tab remembered its holds but not its order. The second order met the first one's lock. The same could follow a `start` whose outcome was unknown, with no reload.

**Fix.** The tab stores the order's id before it sends it, and keeps it until the order's end has been shown. After a reload or an error it starts that same order again, which is refused as `exists` if it has begun, and
follows it. A duplicated tab can still make a second order, so the text now speaks only for its own order, and names both reasons for a lost hold.

**Test.** "a reload during payment goes on with the same order", in Chromium.

**Cost.** None.
