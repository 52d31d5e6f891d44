# The shop's page charged an abandoned order, and lost an added buyer

A model tester found both, and Chromium shows them on 0.4.0.

**The order.** Buy was pressed, and `start` never arrived. The buyer put the seat back at another node, and later held it again. The first page's next load sent the remembered order, which bought the new hold.
An order now remembers when each of its holds was to end, and is sent again only while those very holds stand. Never to resume without a press was simpler, but a buyer who changes site in mid-order would have had to press twice.

A tab that stays open still repeats one `start` for up to 30 s without looking. To close that, the checkout would have to be told which holds it is for.

**The buyer.** An added buyer's name was in the tab's storage, which belongs to one origin. At another node the tab became the browser's first buyer, to whom its seats were taken. The name cannot stay in the address, since whoever is sent that would become the buyer.
So a cookie lists the browser's buyers, and the address and the window's name hold only a short name that picks one of them.
