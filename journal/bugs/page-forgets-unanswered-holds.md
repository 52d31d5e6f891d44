# The page was wrong about a seat whose hold or release got no answer

The hold was among the known issues. The release was a lead of a model tester of the clients.

- **How it showed.** After a lost answer to a hold, and a reload or a change of site, the buyer's own seat was shown as taken until it lapsed. After a lost answer to a release, a free seat was shown as theirs.
- **Cause.** The page kept unanswered holds only in a variable, and took an unanswered release for one that had failed.
- **Fix.** Before either call is sent, the tab stores the seat as in doubt, and no longer shows it as the buyer's. It then asks the hall each second, until a call for that seat is answered or the hold would have ended. One read is not enough, since the lost call may still apply.
- **Tests.** Two in `orders.test.ts`. "a hold whose answer was lost is not called taken" now needs no second click.
- **Cost.** A read a second for each such seat, for up to two minutes.
