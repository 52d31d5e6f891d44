# The shop's page believed its own memory over the hall

Found by a model tester, who used the page in Chromium on the ten nodes of `roost dev`.

**How it showed.** A buyer pressed Buy, their node died, and at another node their own seats were "taken". They bought a second pair. The menu of sites wiped another tab's holds,
a second tab said "Nothing was charged" beside the tickets, and a seat that a server had freed and sold stayed "Held for you".

**Cause.** The chart names no buyers, so the page kept its holds in `localStorage`, which each origin has to itself, and ended them by the browser's clock. Earlier fixes had added doubts and hand-overs to that copy.

**Fix.** The copy is gone. The hall's `view` gives the chart and the buyer's own seats in one read, with each hold's end and the checkout that has locked a seat. The page draws only that, and follows any order that it finds there.
When an order ends, the page asks the hall before it says what became of the seats. The browser remembers only an order that the cluster may not have heard of.

| Option | Why not |
|---|---|
| An index of seats by buyer | A write more for each hold, and holds of an earlier release would be missing from it. |
| A second watch beside the chart | Between their updates, the buyer's seat shows as another's. |
| An order's id derived from its holds, so that two nodes make one checkout | It loses the site that a minted id has, and tabs that see different holds still make two. The hall gives the seats to one, and both tabs follow that. |

The same tester's smaller finds went with it. Chat lines wait for the one before, a new post no longer rebuilds the list, and a blank one is not sent. A double click counts once.
Seats are blank until the hall answers, a full hall says so, freed seats are named, an outage's notice is taken back, and "Add a buyer" opens the gateway in use.

**Cost.** Buyers no longer share one watch. Each open page reads the hall's taken seats, up to 308 rows, at each change, and once more after each click. That was not measured.
The method is not open to users, for that reason. During a rolling upgrade, a page whose hall is still on 0.3.0 should show no seats, and its warning. That was reasoned, not run.

**Tests.** `tabs.test.ts` and `chat.test.ts` in `apps/larkspur/web/test`. The page of 0.3.0 fails them.
