//go:build !purego

package ifma

import (
	"slices"
	"sync"
)

const windowCount = len(Term{}.Digits)

// point is in extended coordinates: x = X/Z, y = Y/Z, xy = T/Z.
type point struct{ x, y, z, t element }

// addend is a point in the form that an addition needs. selectMultiple depends on the field order.
type addend struct{ yPlusX, yMinusX, twiceZ, twiceDT element }

// group is eight terms: the multiples 0 to 8 of their points, and their digits by window.
type group struct {
	table  [9]addend
	digits [windowCount][laneCount]int8
}

// workspace holds every vector of one sum. It is large and free of pointers, so the allocator aligns
// it to a page, and no vector straddles a cache line as it would on the stack.
type workspace struct {
	sum, decoded point
	selected     addend
	temporary    [8]element
	groups       [MaxTerms / laneCount]group
}

var (
	workspacePool = sync.Pool{New: func() any { return new(workspace) }}
	identity      = point{y: one, z: one}
)

// HasSmallOrderSum reports whether every point is on the curve and 8 times the sum of terms is the
// identity. It takes at most MaxTerms terms, and is fastest if those with short scalars are adjacent.
func HasSmallOrderSum(terms []Term) bool {
	w := workspacePool.Get().(*workspace)
	defer workspacePool.Put(w)
	groups := w.groups[:0]
	for lanes := range slices.Chunk(terms, laneCount) {
		groups = groups[:len(groups)+1]
		if !w.prepareGroup(&groups[len(groups)-1], lanes) {
			return false
		}
	}
	// Straus's method: all terms share the doublings.
	w.sum = identity
	for window := windowCount - 1; window >= 0; window-- {
		w.doublePoint(&w.sum, 4)
		for index := range groups {
			if digits := &groups[index].digits[window]; *digits != [laneCount]int8{} {
				selectMultiple(&w.selected, &groups[index].table, digits)
				w.addPoint(&w.sum, &w.selected)
			}
		}
	}
	w.sumLanes()
	w.doublePoint(&w.sum, 3)
	return w.sum.x.isLaneZero(0) && w.sum.y.reduceLane(0) == w.sum.z.reduceLane(0)
}

// prepareGroup reports whether the points of up to eight terms decode. Further lanes get the identity.
func (w *workspace) prepareGroup(g *group, terms []Term) bool {
	w.decoded = identity
	for lane := range terms {
		w.decoded.y.setLane(lane, decodeLimbs(&terms[lane].Point))
	}
	if !w.recoverX(&w.decoded) {
		return false
	}
	clear(g.digits[:])
	for lane := range terms {
		// If recoverX found the root of the other sign, negate the scalar instead of the point.
		sign := 1 - 2*int8(byte(w.decoded.x.reduceLane(lane)[0]&1)^terms[lane].Point[31]>>7)
		for window, digit := range &terms[lane].Digits {
			g.digits[window][lane] = sign * digit
		}
	}
	convertToAddend(&g.table[0], &identity)
	convertToAddend(&g.table[1], &w.decoded)
	for multiple := 2; multiple < len(g.table); multiple++ {
		w.addPoint(&w.decoded, &g.table[1])
		convertToAddend(&g.table[multiple], &w.decoded)
	}
	return true
}

// recoverX sets x and t from y, with z = 1, as in RFC 8032 section 5.1.3 but with either sign of x. It
// reports whether every lane has a root.
func (w *workspace) recoverX(p *point) bool {
	u, v, a, b, factor := &w.temporary[0], &w.temporary[1], &w.temporary[2], &w.temporary[3], &w.temporary[4]
	multiply(u, &p.y, &p.y)
	multiply(v, u, &curveD)
	subtract(u, u, &one)
	add(v, v, &one)
	squareAndMultiply(a, v, 1, v) // v^3
	squareAndMultiply(b, a, 1, v) // v^7
	multiply(a, a, u)
	multiply(b, b, u)
	raiseToRootExponent(&p.x, b, (*[3]element)(w.temporary[5:]))
	multiply(&p.x, &p.x, a)
	squareAndMultiply(a, &p.x, 1, v)
	addAndSubtract(a, b, a, u) // v x^2 + u, and v x^2 - u
	*factor = one
	for lane := range laneCount {
		if !b.isLaneZero(lane) {
			if !a.isLaneZero(lane) {
				return false
			}
			factor.setLane(lane, sqrtMinusOne)
		}
	}
	multiply(&p.x, &p.x, factor)
	multiply(&p.t, &p.x, &p.y)
	return true
}

func convertToAddend(result *addend, p *point) {
	addAndSubtract(&result.yPlusX, &result.yMinusX, &p.y, &p.x)
	add(&result.twiceZ, &p.z, &p.z)
	multiply(&result.twiceDT, &p.t, &curveD)
	add(&result.twiceDT, &result.twiceDT, &result.twiceDT)
}

// addPoint adds q to p. It and doublePoint use the formulas and letters of RFC 8032 section 5.1.4.
func (w *workspace) addPoint(p *point, q *addend) {
	a, b, c, d := &w.temporary[0], &w.temporary[1], &w.temporary[2], &w.temporary[3]
	addAndSubtract(b, a, &p.y, &p.x)
	multiply(c, &p.t, &q.twiceDT)
	multiply(d, &p.z, &q.twiceZ)
	multiply(a, a, &q.yMinusX)
	multiply(b, b, &q.yPlusX)
	e, f, g, h := a, c, d, b
	addAndSubtract(g, f, d, c)
	addAndSubtract(h, e, b, a)
	multiply(&p.z, f, g)
	multiply(&p.x, e, f)
	multiply(&p.y, g, h)
	multiply(&p.t, e, h)
}

// doublePoint multiplies p by 2^count. Only an addition reads t, so only the last doubling sets it.
func (w *workspace) doublePoint(p *point, count int) {
	a, b, c, e := &w.temporary[0], &w.temporary[1], &w.temporary[2], &w.temporary[3]
	f, g, h := c, b, a
	for range count {
		add(e, &p.x, &p.y)
		multiply(c, &p.z, &p.z)
		multiply(a, &p.x, &p.x)
		multiply(b, &p.y, &p.y)
		multiply(e, e, e)
		add(c, c, c)
		addAndSubtract(h, g, a, b)
		subtract(e, h, e)
		add(f, c, g)
		multiply(&p.y, g, h)
		multiply(&p.x, e, f)
		multiply(&p.z, f, g)
	}
	multiply(&p.t, e, h)
}

// sumLanes leaves the sum of all lanes of w.sum in lane 0.
func (w *workspace) sumLanes() {
	for distance := laneCount / 2; distance > 0; distance /= 2 {
		convertToAddend(&w.selected, &w.sum)
		for _, coordinate := range []*element{&w.selected.yPlusX, &w.selected.yMinusX, &w.selected.twiceZ, &w.selected.twiceDT} {
			for limb := range coordinate {
				copy(coordinate[limb][:], coordinate[limb][distance:])
			}
		}
		w.addPoint(&w.sum, &w.selected)
	}
}
