"""Compares the library with a literal transcription of the rule in docs/formats.md."""

import hashlib
import random

from tallyport.signature import has_prime_order, is_valid_signature

P = 2**255 - 19
L = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P
IDENTITY = (0, 1)


def add_projective_points(first, second):
    (x1, y1, z1), (x2, y2, z2) = first, second
    zz, product = z1 * z2 % P, D * x1 * x2 * y1 * y2 % P
    x_denominator, y_denominator = zz * zz + product, zz * zz - product
    return zz * y_denominator * (x1 * y2 + y1 * x2) % P, zz * x_denominator * (y1 * y2 + x1 * x2) % P, x_denominator * y_denominator % P


def combine_points(*terms):
    """Return the sum of scalar * point over terms."""
    total = (*IDENTITY, 1)
    for bit in reversed(range(max(scalar.bit_length() for scalar, _ in terms))):
        total = add_projective_points(total, total)
        for scalar, point in terms:
            if scalar >> bit & 1:
                total = add_projective_points(total, (*point, 1))
    inverse = pow(total[2], -1, P)
    return total[0] * inverse % P, total[1] * inverse % P


def encode_point(point):
    return (point[1] | (point[0] & 1) << 255).to_bytes(32, "little")


def decode_point(encoding):
    sign, y = divmod(int.from_bytes(encoding, "little"), 2**255)
    square = (y * y - 1) * pow(D * y * y + 1, -1, P) % P
    root = pow(square, (P + 3) // 8, P)
    candidates = (factor * root * pow(2, exponent, P) % P for factor in (1, -1) for exponent in (0, (P - 1) // 4))
    return next(((x, y) for x in candidates if y < P and x * x % P == square and x & 1 == sign), None)


BASE = decode_point(bytes.fromhex("58" + "66" * 31))
ORDER_8_POINT = decode_point(bytes.fromhex("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"))
SMALL_ORDER_POINTS = [combine_points((factor, ORDER_8_POINT)) for factor in range(8)]


def compute_challenge(r, key, message):
    return int.from_bytes(hashlib.sha512(r + key + message).digest(), "little") % L


def has_prime_order_by_specification(key):
    point = decode_point(key)
    return point not in (None, IDENTITY) and combine_points((L, point)) == IDENTITY


def is_valid_by_specification(key, message, signature):
    r, s = signature[:32], int.from_bytes(signature[32:], "little")
    if not has_prime_order_by_specification(key) or s >= L or decode_point(r) in SMALL_ORDER_POINTS:
        return False
    x, y = decode_point(key)
    return encode_point(combine_points((s, BASE), (compute_challenge(r, key, message), (P - x, y)))) == r


def test_prime_order():
    generator = random.Random(1)
    assert len(set(SMALL_ORDER_POINTS)) == 8
    keys = [encode_point(combine_points((scalar, BASE), (1, torsion))) for scalar in (0, 1, generator.randrange(L)) for torsion in SMALL_ORDER_POINTS]
    keys += [(y | sign << 255).to_bytes(32, "little") for y in (*range(19), *range(P - 1, 2**255)) for sign in (0, 1)]
    keys += [generator.randbytes(32) for _ in range(200)]
    expected = [has_prime_order_by_specification(key) for key in keys]
    assert [has_prime_order(key) for key in keys] == expected
    assert sum(expected) > 5


def test_accepts_exactly_the_specified_signatures():
    generator, accepted_count = random.Random(2), 0
    secret, nonce = generator.randrange(L), generator.randrange(L)
    # Each case satisfies the cofactored equation, so a lax verifier would accept it.
    r_cases = [(scalar, encode_point(combine_points((scalar, BASE), (1, torsion)))) for scalar in (nonce, 0) for torsion in SMALL_ORDER_POINTS]
    r_cases += [(0, value.to_bytes(32, "little")) for value in (P + 1, 1 | 1 << 255, P + 1 | 1 << 255)]  # non-canonical identities
    for key_scalar, key_torsion in [(secret, IDENTITY), (secret, SMALL_ORDER_POINTS[4]), (secret, ORDER_8_POINT), (0, IDENTITY), (0, ORDER_8_POINT)]:
        key = encode_point(combine_points((key_scalar, BASE), (1, key_torsion)))
        for r_scalar, r in r_cases:
            message = generator.randbytes(40)
            s = (r_scalar + compute_challenge(r, key, message) * key_scalar) % L
            for multiple in (0, 1, 8):
                signature = r + (s + multiple * L).to_bytes(32, "little")
                is_valid = is_valid_signature(key, message, signature)
                assert is_valid == is_valid_by_specification(key, message, signature)
                assert not is_valid_signature(key, message + b"x", signature)
                accepted_count += is_valid
    assert accepted_count == 1
