"""The objects that the load uses and the checks look at, each named as `CLASS/ID`."""

HALL, HALL_SEATS = "seatmap/hall", 100_000
DOOR, DOOR_BUYERS = "queue/door", 3600
"""A queue whose timer admits one buyer a second."""
SALE = "shop"
SALE_HALL, SALE_QUEUE = f"seatmap/{SALE}", f"queue/{SALE}"
CART_IDS = ["cart0", "cart1", "cart2"]
PANTRY = "cart/pantry"
REGISTERS = ["register/a", "register/b", "register/c@nyc2", "register/d@lon2"]
ROAMING_LOGS = ["log/roaming", "log/roaming@lon4"]
WATCHED = [(HALL, "counts"), (REGISTERS[0], "get"), (ROAMING_LOGS[0], "length")]


def pinned_log(site: str) -> str:
    return f"log/pinned-{site}"
