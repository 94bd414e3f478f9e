// Package ifma evaluates Ed25519 verification equations eight points at a time, with the 52-bit
// multiplier of AVX-512 IFMA. It runs in variable time, so it is for public data only.
//
// Each of the eight lanes holds its own field element or point, and all lanes run the same complete
// formulas, so no input takes a special path. Only the field operations and the table lookup are
// assembly. journal/signature-speed.md has the measurements.
package ifma

// Term is a point times a scalar.
type Term struct {
	// Point is decoded as ZIP-215 demands: y may be unreduced, and x may be zero with its sign bit set.
	Point [32]byte
	// Digits is the scalar in radix 16, least significant first, with digits from -8 to 8.
	Digits [64]int8
}

// MaxTerms limits the terms of one sum, so that their tables stay in the L2 cache.
const MaxTerms = 256
