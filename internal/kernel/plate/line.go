package plate

import (
	"cmp"
	"image"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/kernel/font"
)

const (
	minGlyphCount = 4
	maxGlyphCount = 20
	// maxGapHeights is the widest gap, in glyph heights, across which any mark may belong to a line.
	maxGapHeights = 2
	// maxSeparatorHeights is the widest gap between glyphs of one size. It holds four spaces or hyphens.
	maxSeparatorHeights = 4
	// maxLookahead bounds the search for a glyph's right neighbor.
	maxLookahead = 128
)

// groupLines chains glyph-shaped components of similar height and baseline from left to right.
func groupLines(components []component) [][]image.Rectangle {
	var boxes []image.Rectangle
	for _, found := range components {
		if width, height := found.box.Dx(), found.box.Dy(); height >= font.Height && width <= 2*height && 4*width >= height {
			boxes = append(boxes, found.box)
		}
	}
	slices.SortStableFunc(boxes, func(a, b image.Rectangle) int { return cmp.Compare(a.Min.X, b.Min.X) })

	var lines [][]image.Rectangle
	isChained := make([]bool, len(boxes))
	for first := range boxes {
		var line []image.Rectangle
		for index := first; index >= 0 && !isChained[index]; index = findRightNeighbor(boxes, index) {
			isChained[index] = true
			line = append(line, boxes[index])
		}
		if len(line) >= minGlyphCount {
			lines = append(lines, line)
		}
	}
	return lines
}

// findRightNeighbor returns the index of the box that continues the line after boxes[index], or -1.
func findRightNeighbor(boxes []image.Rectangle, index int) int {
	box := boxes[index]
	height := box.Dy()
	for next := index + 1; next < min(len(boxes), index+maxLookahead); next++ {
		other := boxes[next]
		gap := other.Min.X - box.Max.X
		if gap > maxSeparatorHeights*height {
			break
		}
		if gap > maxGapHeights*height {
			if hasGlyphSize(box, height) && hasGlyphSize(other, height) && 2*abs(other.Min.Y-box.Min.Y) <= height {
				return next
			}
		} else if gap >= -height/8 &&
			4*abs(other.Min.Y-box.Min.Y) <= height && 4*abs(other.Max.Y-box.Max.Y) <= height {
			return next
		}
	}
	return -1
}

func hasGlyphSize(box image.Rectangle, height int) bool {
	return abs(box.Dy()-height) <= 1+height/10 && box.Dx() < box.Dy() && 3*box.Dx() >= box.Dy()
}

// listDistantComponents returns the components of half to twice a glyph's height that lie on the continuation of line.
func listDistantComponents(line []image.Rectangle, components []component) (distant []component) {
	bounds, height, origin := computeBounds(line), line[0].Dy(), getCenter(line[0])
	slope := getCenter(line[len(line)-1]).Sub(origin)
	for _, other := range components {
		offset, size := getCenter(other.box).Sub(origin), other.box.Size()
		isSimilar := 2*size.Y >= height && max(size.X, size.Y) <= 2*height && 4*size.X >= size.Y
		if isSimilar && !other.box.Overlaps(bounds) && 2*abs(offset.Y-offset.X*slope.Y/max(1, slope.X)) <= height {
			distant = append(distant, other)
		}
	}
	return distant
}

// isComplete reports whether no other component could be, or hide, a glyph of line. Without this
// check a broken or covered glyph would yield a shorter, wrong text.
func (c *candidate) isComplete(line []image.Rectangle, components []component) bool {
	bounds, height := computeBounds(line), line[0].Dy()
	band := image.Rect(bounds.Min.X-maxGapHeights*height, bounds.Min.Y, bounds.Max.X+maxGapHeights*height, bounds.Max.Y)
	for _, other := range components {
		isSpeck := 36*other.area < height*height
		// A bolt is thicker than a stroke and too small to cover a glyph. verifyLine looks closer at it.
		width, depth := other.box.Dx(), other.box.Dy()
		isSpeck = isSpeck || (2*max(width, depth) <= height && 5*min(width, depth) > height && 2*other.area > width*depth && !other.box.Overlaps(bounds))
		isHyphen := 4*other.box.Dy() <= height && other.box.Min.Y > bounds.Min.Y+height/4 && other.box.Max.Y < bounds.Max.Y-height/4
		// A frame or the plate's surroundings enclose the line, or pass it farther away than the
		// next glyph would start.
		isTaller := other.box.Min.Y < bounds.Min.Y-height/8 && other.box.Max.Y > bounds.Max.Y+height/8
		isFrame := bounds.In(other.box) || (isTaller && !other.box.Overlaps(bounds.Inset(-height/4)))
		if other.box.Overlaps(band) && !isSpeck && !isHyphen && !isFrame && !slices.Contains(line, other.box) &&
			!isStripeFragment(c.plane, other.box, c.contrast) {
			return false
		}
	}
	return true
}

func computeBounds(line []image.Rectangle) image.Rectangle {
	var bounds image.Rectangle
	for _, box := range line {
		bounds = bounds.Union(box)
	}
	return bounds
}

func abs(value int) int { return max(value, -value) }
