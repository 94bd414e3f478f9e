package plate

import (
	"image"

	"github.com/kaldmark-port/tallyport/internal/kernel/raster"
)

// isStripeFragment reports whether box is a piece of a wall's vertical stripe, which the local threshold cuts off near a line
// of lineContrast. Unlike a faded character or an object on one, it has the mean luminance of the wall above and below it.
func isStripeFragment(plane raster.Plane, box image.Rectangle, lineContrast int) bool {
	const contrastDivisor, toleranceDivisor, minDepth = 3, 32, 4
	depth := min(box.Dy(), box.Min.Y, plane.Height-box.Max.Y)
	if depth < minDepth || contrastDivisor*measureContrast(plane, box) > lineContrast {
		return false
	}
	inside := measureMean(plane, box)
	above := measureMean(plane, image.Rect(box.Min.X, box.Min.Y-depth, box.Max.X, box.Min.Y))
	below := measureMean(plane, image.Rect(box.Min.X, box.Max.Y, box.Max.X, box.Max.Y+depth))
	return toleranceDivisor*max(abs(inside-above), abs(inside-below)) <= lineContrast
}

// trimStripeFragments returns line without such fragments at its ends.
func trimStripeFragments(plane raster.Plane, line []image.Rectangle) []image.Rectangle {
	contrast := measureContrast(plane, computeBounds(line))
	for len(line) > minGlyphCount && isStripeFragment(plane, line[0], contrast) {
		line = line[1:]
	}
	for len(line) > minGlyphCount && isStripeFragment(plane, line[len(line)-1], contrast) {
		line = line[:len(line)-1]
	}
	return line
}

// measureMean returns the mean luminance of a fixed number of pixels of box.
func measureMean(plane raster.Plane, box image.Rectangle) int {
	const side = 16
	sum := 0
	for index := range side * side {
		sum += int(plane.Row(box.Min.Y + index/side*box.Dy()/side)[box.Min.X+index%side*box.Dx()/side])
	}
	return sum / (side * side)
}
