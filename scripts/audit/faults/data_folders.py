"""Copies, empties, damages and searches nodes' data folders, knowing nothing of their format."""

import random
import shutil
from contextlib import suppress
from pathlib import Path

from local_cluster import Node

SMALLEST_DAMAGED_BYTES = 4096


def copy_of(node: Node) -> Path:
    return Path(f"{node.data_dir}.old")


def files_of(node: Node) -> list[Path]:
    return [path for path in Path(node.data_dir).rglob("*") if path.is_file()]


def copy(nodes: list[Node]) -> None:
    for node in nodes:
        shutil.copytree(node.data_dir, copy_of(node))


def swap(nodes: list[Node]) -> None:
    """Puts back the copy where there is one, and otherwise leaves the folder empty."""
    for node in nodes:
        shutil.rmtree(node.data_dir)
        copy_of(node).mkdir(exist_ok=True)
        copy_of(node).rename(node.data_dir)


def damage(nodes: list[Node], dice: random.Random) -> None:
    """Flips one bit in each file, outside the space that the file has merely reserved."""
    for file in (file for node in nodes for file in files_of(node)):
        written = file.read_bytes().rstrip(b"\0")
        if len(written) > SMALLEST_DAMAGED_BYTES:
            offset = int(dice.random() * len(written))
            with file.open("r+b") as disk:
                disk.seek(offset)
                disk.write(bytes([written[offset] ^ 1 << dice.randrange(8)]))


def holds(node: Node, text: str) -> bool:
    for file in files_of(node):
        # The node is running, and may delete the file.
        with suppress(OSError):
            if text.encode() in file.read_bytes():
                return True
    return False
