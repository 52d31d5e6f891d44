# The guide's sale kept a charge that got no answer

Found by the model tester of purchases.

**How it showed, and why.** The example's callback did nothing on `effect_failed`, though an attempt may have charged the card. It also stored nothing, so its failed callbacks were treated as a deleted object's.

**Fix.** A sale is one order with a stored stage. Its id names the charge, and it asks for a refund until the bank confirms one. The example is twice as long.

**Test.** `manual.test.ts` runs the guide's own text, and gives up the charge and the first refund.
