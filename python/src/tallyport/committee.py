"""The owners of an epoch, and what their signatures prove."""

from dataclasses import dataclass

from .errors import require
from .fields import Fields
from .layout import Tag, build_layout
from .manifest import Kernels, Owner
from .signature import is_valid_signature


@dataclass(frozen=True)
class Committee:
    """The owners that the founding manifest or one epoch proof has established."""

    consortium_id: bytes
    epoch: int
    owners: tuple[Owner, ...]
    kernels: Kernels
    amendment_digest: bytes
    """The consortium ID in epoch 0."""
    min_height: int
    """The height after the previous epoch's last checkpoint."""

    def build_layout(self, tag: Tag, *body_parts: bytes) -> bytes:
        """Return a layout of this consortium."""
        return build_layout(tag, self.consortium_id, *body_parts)

    def get_owner_names(self) -> tuple[str, ...]:
        """Return the names by owner index."""
        return tuple(owner.name for owner in self.owners)

    def get_owner_index(self, fields: Fields, key: str = "owner") -> int:
        """Return the index of the owner that a field names."""
        return fields.get_choice(key, self.get_owner_names())

    def encode_worker(self, vote: Fields) -> bytes:
        """Return the worker that the fields owner and worker of vote name."""
        return bytes((self.get_owner_index(vote),)) + vote.encode_integer("worker", 16)

    def verify_seat_signature(self, owner_index: int, layout: bytes, signature: bytes, label: str) -> None:
        """Require that the seat of owner_index has signed layout."""
        owner = self.owners[owner_index]
        require(is_valid_signature(owner.seat_signing_key, layout, signature), f"{label} has an invalid signature for the seat of {owner.name}")
