# The shop's page for a newcomer

A model that tried the shop in a browser found that it sold correctly, and was hard to use on a phone or through an outage.

| Problem | Chosen | Rejected |
|---|---|---|
| Seats of 7 px at a width of 390 | The hall scrolls sideways with seats of 26 px, and the till sticks to the bottom | Tapping to zoom, which makes one tap mean two things |
| 7,200 names, and a buyer that ended with its tab | 96 random bits in a cookie | `localStorage`, which each port of a local cluster has to itself, so tickets would stay behind at a change of site |
| The name in the address after a change of site | The page takes it out as it loads | Changing sites with no new page, which leaves the address naming a site that may die |
| A failed chat line was dropped | It stays, and is tried again under its first key | Putting it back in the field, which posts it twice if only the answer was lost |

Tabs used to be separate buyers, which made a quick demonstration. A button now opens one. A buyer's tabs shared their holds through storage events, until [that proved wrong](bugs/shop-believes-the-browser.md).
