"""Inclusion paths of RFC 9162."""

from .layout import compute_digest


def is_included(layout: bytes, index: int, leaf_count: int, path: list[bytes], root: bytes) -> bool:
    """Report whether path leads from layout, as the leaf at index, to root."""
    if index >= leaf_count:
        return False
    node = compute_digest(b"\x00" + layout)
    last_index = leaf_count - 1
    for sibling in path:
        if last_index == 0:
            return False
        if index % 2 == 1 or index == last_index:
            node = compute_digest(b"\x01" + sibling + node)
            while index % 2 == 0 and index != 0:
                index, last_index = index >> 1, last_index >> 1
        else:
            node = compute_digest(b"\x01" + node + sibling)
        index, last_index = index >> 1, last_index >> 1
    return last_index == 0 and node == root
