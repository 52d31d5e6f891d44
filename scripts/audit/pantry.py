"""One large cart whose items are removed in long stretches and then put back, all or a few.

Scans jump stretches of removed rows, and copies end their pages early among them.
"""

import random
from concurrent.futures import ThreadPoolExecutor

from targets import PANTRY
from users import User

ITEMS = 2000
LONGEST_STRETCH = 700


class Pantry:
    def __init__(self, users: list[User], seed: int) -> None:
        self.users, self.dice = users, random.Random(seed)
        self.stock: set[int] = set()

    def turn_a_stretch_over(self) -> None:
        first = self.dice.randrange(ITEMS - LONGEST_STRETCH)
        stretch, luck = range(first, first + LONGEST_STRETCH), self.dice.random()
        if luck < 0.05:
            self.users[0].write(PANTRY, "delete")
            self.stock.clear()
        elif luck < 0.4:
            self.toggle(self.stock.intersection(stretch))
        else:
            self.toggle(set(stretch[:: 1 if luck < 0.7 else 100]) - self.stock)

    def toggle(self, numbers: set[int]) -> None:
        left = sorted(numbers)

        def work(user: User, share: list[int]) -> None:
            for number in share:
                if number in self.stock:
                    user.write(PANTRY, "remove", item=f"{number:04}")
                else:
                    user.write(PANTRY, "add", item=f"{number:04}", qty=1)
                if user.dice.random() < 0.02:
                    user.read(PANTRY, "items")

        hands = len(self.users)
        with ThreadPoolExecutor(hands) as pool:
            list(pool.map(work, self.users, (left[n::hands] for n in range(hands))))
        self.stock ^= numbers
        self.dice.choice(self.users).read(PANTRY, "items")
