package signature

import (
	"math/big"
	"slices"

	"github.com/cloudflare/circl/math/fp25519"
)

// This file has the point formulas of RFC 8032, section 5.1, which are complete. They see only public values, and do not
// run in constant time.

var (
	one = fp25519.Elt{1}
	// curveD is the constant d of the curve, and half is the inverse of 2.
	curveD = parseElement("37095705934669439343138083508754565189542113879843219016388785533085940283555")
	half   = parseElement("28948022309329048855892746252171976963317496166410141009864396001978282409975")
)

func parseElement(decimal string) (element fp25519.Elt) {
	value, _ := new(big.Int).SetString(decimal, 10)
	slices.Reverse(value.FillBytes(element[:]))
	return element
}

// point has extended coordinates: it is (x/z, y/z), and t is xy/z.
type point struct{ x, y, z, t fp25519.Elt }

var identity = point{y: one, z: one}

// addend is a point (x, y) in the form that point.add takes.
type addend struct {
	// halves are (y+x)/2 and (y-x)/2, and product is dxy.
	halves  [2]fp25519.Elt
	product fp25519.Elt
}

// decodePoint accepts only the canonical encoding of a point on the curve.
func decodePoint(encoded [32]byte) (p point, isValid bool) {
	p.y, p.z = encoded, one
	p.y[31] &= 0x7f
	var numerator, denominator fp25519.Elt
	fp25519.Sqr(&numerator, &p.y)
	fp25519.Mul(&denominator, &numerator, &curveD)
	fp25519.Sub(&numerator, &numerator, &one)
	fp25519.Add(&denominator, &denominator, &one)
	isOnCurve := fp25519.InvSqrt(&p.x, &numerator, &denominator)
	if fp25519.Modp(&p.x); p.x[0]&1 != encoded[31]>>7 {
		fp25519.Neg(&p.x, &p.x)
	}
	fp25519.Mul(&p.t, &p.x, &p.y)
	return p, isOnCurve && p.encode() == encoded
}

// encode requires that z is 1.
func (p *point) encode() [32]byte {
	x, y := p.x, p.y
	fp25519.Modp(&x)
	fp25519.Modp(&y)
	y[31] |= x[0] << 7
	return y
}

// hasYOf reports whether p has the y of encoded, modulo the field's order.
func (p *point) hasYOf(encoded fp25519.Elt) bool {
	encoded[31] &= 0x7f
	fp25519.Mul(&encoded, &encoded, &p.z)
	fp25519.Sub(&encoded, &encoded, &p.y)
	return fp25519.IsZero(&encoded)
}

// add adds q if sign is 0, and subtracts it if sign is 1.
func (p *point) add(q *addend, sign uint8) {
	var e, h fp25519.Elt
	factors := [2]fp25519.Elt{p.z}
	fp25519.AddSub(&p.y, &p.x)
	fp25519.Mul(&factors[1], &p.t, &q.product)
	fp25519.Mul(&h, &p.y, &q.halves[sign&1])
	fp25519.Mul(&e, &p.x, &q.halves[^sign&1])
	fp25519.AddSub(&factors[0], &factors[1])
	fp25519.AddSub(&h, &e)
	p.setProducts(&e, &factors[^sign&1], &factors[sign&1], &h)
}

// shiftLeft multiplies p by 2^bitCount.
func (p *point) shiftLeft(bitCount int) {
	var e, f, g, h fp25519.Elt
	for range bitCount {
		fp25519.Add(&e, &p.x, &p.y)
		fp25519.Sqr(&h, &p.x)
		fp25519.Sqr(&g, &p.y)
		fp25519.Sqr(&f, &p.z)
		fp25519.Sqr(&e, &e)
		fp25519.AddSub(&h, &g)
		fp25519.Add(&f, &f, &f)
		fp25519.Sub(&e, &h, &e)
		fp25519.Add(&f, &f, &g)
		p.setProducts(&e, &f, &g, &h)
	}
}

// setProducts is the last step of both formulas, with the RFC's names.
func (p *point) setProducts(e, f, g, h *fp25519.Elt) {
	fp25519.Mul(&p.z, f, g)
	fp25519.Mul(&p.x, e, f)
	fp25519.Mul(&p.y, g, h)
	fp25519.Mul(&p.t, e, h)
}

// normalizePoints makes each z 1, with one inversion for all points.
func normalizePoints(points []point) {
	if len(points) == 0 {
		return
	}
	// Until the second loop, t is the product of the earlier points' z.
	product := one
	for index := range points {
		points[index].t = product
		fp25519.Mul(&product, &product, &points[index].z)
	}
	fp25519.Inv(&product, &product)
	for index := len(points) - 1; index >= 0; index-- {
		p := &points[index]
		fp25519.Mul(&p.t, &p.t, &product)
		fp25519.Mul(&product, &product, &p.z)
		fp25519.Mul(&p.x, &p.x, &p.t)
		fp25519.Mul(&p.y, &p.y, &p.t)
		fp25519.Mul(&p.t, &p.x, &p.y)
		p.z = one
	}
}

// convertToAddends modifies points.
func convertToAddends(points []point) []addend {
	normalizePoints(points)
	addends := make([]addend, len(points))
	for index := range points {
		p, q := &points[index], &addends[index]
		fp25519.Mul(&q.halves[0], &p.y, &half)
		fp25519.Mul(&q.halves[1], &p.x, &half)
		fp25519.AddSub(&q.halves[0], &q.halves[1])
		fp25519.Mul(&q.product, &p.t, &curveD)
	}
	return addends
}
