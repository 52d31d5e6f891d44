// Types that several classes take. Each bound is checked before a method runs.

import { t } from "roost-sdk";

export const buyer = t.string({ min: 1, max: 128 });
export const seat = t.int({ min: 0 });
export const seats = t.array(seat, { min: 1, max: 20 });
/** The bank's token for a card. A card's number must never come here. */
export const card = t.string({ min: 1, max: 128 });
