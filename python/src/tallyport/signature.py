"""The strict Ed25519 rule of docs/formats.md, on top of OpenSSL."""

from functools import lru_cache

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

_FIELD_PRIME = 2**255 - 19
_GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
_IDENTITY = (1).to_bytes(32, "little")
# This scalar is -1 modulo the group order, and a multiple of 8 in [2^254, 2^255), so X25519's clamping keeps it.
_ORDER_TEST_KEY = X25519PrivateKey.from_private_bytes((5 * _GROUP_ORDER - 1).to_bytes(32, "little"))


@lru_cache(maxsize=4096)
def has_prime_order(key: bytes) -> bool:
    """Report whether key is the canonical encoding of a point of prime order.

    OpenSSL has no such test, but X25519 multiplies points of the same curve. _ORDER_TEST_KEY maps P + T, with T of
    small order, to -P. That has the same u-coordinate only if T is the identity. No point of the twist keeps its coordinate.
    """
    y = int.from_bytes(key, "little") % 2**255
    if not 1 < y < _FIELD_PRIME:
        return False
    u = ((1 + y) * pow(1 - y, -1, _FIELD_PRIME) % _FIELD_PRIME).to_bytes(32, "little")
    try:
        return _ORDER_TEST_KEY.exchange(X25519PublicKey.from_public_bytes(u)) == u
    except ValueError:  # The product is the identity, so the point has small order.
        return False


def is_valid_signature(key: bytes, layout: bytes, signature: bytes) -> bool:
    """Report whether key has prime order and has signed layout.

    OpenSSL requires a canonical S and compares the encoding of R without the cofactor. It accepts the identity as R.
    """
    if signature.startswith(_IDENTITY) or not has_prime_order(key):
        return False
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, layout)
    except InvalidSignature:
        return False
    return True
