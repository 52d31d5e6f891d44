# The on-sale told a buyer who had paid that nothing was charged

A model tester found it, in Chromium.

**How it showed.** Buy was pressed in two tabs. One said "Your hold ran out. Nothing was charged." above the buyer's tickets. A second click on a seat said "that seat is taken" of the buyer's own hold.

**Cause.** The page took every `not_held` for a lapse, and the hall had one text for any claim.

**Fix.** After `not_held` the page asks the hall's owner what the buyer has, follows the other order to its end, and speaks of charges only for its own. The hall words a refusal by whose claim it is. A new stage or code would have told less, since the other order may yet be declined, and would change what clients match on.

**Cost.** One read and a short watch, for such an order only.

**Test.** "a second tab tells its buyer that their own hold and order are theirs", in Chromium.
