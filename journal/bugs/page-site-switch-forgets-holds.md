# A buyer who changed site was told that their own seat was taken

Found by the second model tester of the clients, in Chromium, at 22628a9 and d031bd6.

**How it showed.** Hold a seat, and pick another site in the page's menu. The button said "Choose a seat", and a click on the seat "A1 is taken.", while the hall had it held for this buyer.
For two minutes they could neither buy nor release it. A reload in place of the switch kept the hold.

**Cause.** Holds and the order under way were in `sessionStorage`, which is kept by origin, and each site is another origin. The menu carried only the sale and the buyer.

**Fix.** `Memory` owns both, and the menu carries them in the address's fragment. The new page takes them, and clears the fragment so that a reload cannot bring back a released hold. The switch
replaces the history's entry, since Back would lead to the old site's outdated copy. A fragment that cannot be read is ignored.

**Not taken.** Staying on one origin and only reordering the gateways is simpler, but its reload fails when that origin's site is down, which is when a buyer wants to switch. A method that lists a buyer's holds
would serve a second tab too, but the hall has no index of a server's holds by buyer.

**Tests.** "a buyer's holds follow them to another site" and "an order that is under way follows its buyer to another site", in `apps/larkspur/web/test/orders.test.ts`.

**Cost.** Back no longer undoes a switch.
