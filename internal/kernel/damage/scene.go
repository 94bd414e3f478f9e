package damage

import (
	"image"

	"github.com/kaldmark-port/tallyport/internal/kernel/raster"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// The model of a wall. journal/kernel-abstention.md has the measurements.
const (
	// maxWallDeviation is how far a pixel of an intact wall may be from the median of its column.
	maxWallDeviation = 12
	// maxMeanWallDeviation bounds the mean of that distance, which perspective and shadows raise.
	maxMeanWallDeviation = 4
	// maxForeignPercent bounds the share of pixels beyond maxWallDeviation.
	maxForeignPercent = 15
	// maxIntactForeignCount bounds their number in an image without a damaged cell.
	maxIntactForeignCount = 32

	// A cell shows an object if it has minObjectCount such pixels, or one that is farther beyond
	// maxWallDeviation than noiseFactor times the mean distance.
	minObjectCount, noiseFactor = 8, 4

	// A dent's surface has a Sobel magnitude in this range. Paint and sky are below it, and their outlines above.
	minShading, maxShading = 24, 160
	// maxCurvature bounds the second difference over two pixels on that surface. Blurred lettering exceeds it.
	maxCurvature = 14
	// maxSurfaceSpread bounds the range of the source within one pixel of it, apart from noise. Strokes that the reduction blurs exceed it.
	maxSurfaceSpread = 20
	// minSmoothPercent of a dent's pixels are within these bounds.
	minSmoothPercent = 20
	// These bounds hold up to a width of maxUsualAspect heights, and then grow with it up to maxCompressionPercent.
	maxUsualAspect, maxCompressionPercent = 2, 300
)

// cellCounts counts the pixels that do not belong to a corrugated wall.
type cellCounts struct {
	foreign int
	// shaded pixels have the gradient of a dent's surface, and smooth ones also its curvature.
	shaded, smooth int
	maxDeviation   int
}

func (c *cellCounts) add(other cellCounts) {
	*c = cellCounts{c.foreign + other.foreign, c.shaded + other.shaded, c.smooth + other.smooth, max(c.maxDeviation, other.maxDeviation)}
}

type scene struct {
	cells [cellCount]cellCounts
	// maxNoiseDeviation is the largest deviation that the image's noise explains.
	maxNoiseDeviation int
	hasThinLine       bool
}

// inspectScene rejects an image unless a wall with vertical corrugations fills it. padded has a
// border of one pixel around the map, edges is its edge map, and extremes describes its source.
func inspectScene(padded raster.Plane, edges []int16, extremes raster.Extremes) (*scene, error) {
	var found scene
	var wall profile
	// The map compresses a wide image horizontally, which makes its dents narrower and steeper.
	compressionPercent := min(max(100, 100*extremes.Lowest.Width/(maxUsualAspect*extremes.Lowest.Height)), maxCompressionPercent)
	spreads := extremes.ComputeSpreads()
	deviationSum, foreignCount, noiseSpread := 0, 0, computeMedian(spreads.Pixels)
	for x := range wall {
		var column [mapHeight]uint8
		for y := range column {
			column[y] = padded.Row(y + 1)[x+1]
		}
		wall[x] = computeMedian(column[:])
		for y, luminance := range column {
			if deviation := max(int(luminance)-wall[x], wall[x]-int(luminance)); deviation <= maxWallDeviation {
				deviationSum += deviation
			} else {
				foreignCount++
				counts := classifyForeignPixel(padded, edges, x, y, deviation, compressionPercent)
				if spreads.Interpolate(locateInPlane(spreads, x, y)) > maxSurfaceSpread+noiseSpread {
					counts.smooth = 0
				}
				found.cells[y/cellSide*columnCount+x/cellSide].add(counts)
			}
		}
	}
	if 100*foreignCount > maxForeignPercent*len(edges) || deviationSum > maxMeanWallDeviation*len(edges) || !wall.isCorrugated(extremes) {
		return nil, work.Rejectf(work.CodeUnsupportedScene,
			"no verdict: the image is not filled by an evenly lit wall with vertical corrugations, seen from the front")
	}
	found.maxNoiseDeviation = maxWallDeviation + noiseFactor*deviationSum/len(edges)
	found.hasThinLine = wall.hasThinLine(extremes, noiseSpread)
	return &found, nil
}

func classifyForeignPixel(padded raster.Plane, edges []int16, x, y, deviation, compressionPercent int) cellCounts {
	counts := cellCounts{foreign: 1, maxDeviation: deviation}
	if edge := int(edges[y*mapWidth+x]); edge < minShading || 100*edge > maxShading*compressionPercent {
		return counts
	}
	getLuminance := func(x, y int) int {
		return int(padded.Row(min(max(y, 0), mapHeight-1) + 1)[min(max(x, 0), mapWidth-1)+1])
	}
	counts.shaded, counts.smooth = 1, 1
	for _, step := range [...]image.Point{{1, 0}, {2, 0}, {0, 1}, {0, 2}} {
		curvature := getLuminance(x-step.X, y-step.Y) + getLuminance(x+step.X, y+step.Y) - 2*getLuminance(x, y)
		if 100*max(curvature, -curvature) > maxCurvature*max(100, min(step.X, 1)*compressionPercent) {
			counts.smooth = 0
		}
	}
	return counts
}

// checkVerdict rejects the image unless the verdict explains each object in it. It clears the objects' cells.
func (s *scene) checkVerdict(isDamaged bool) error {
	var total cellCounts
	for _, counts := range s.cells {
		total.add(counts)
	}
	isExplained := (isDamaged && 2*total.shaded > total.foreign) || (!isDamaged && total.foreign <= maxIntactForeignCount && !s.hasThinLine)
	for cell := range s.cells {
		if object := s.extractObject(cell%columnCount, cell/columnCount); object.foreign > 0 {
			isExplained = isExplained && isDamaged && 2*object.shaded > object.foreign && 100*object.smooth >= minSmoothPercent*object.foreign
		}
	}
	if isExplained {
		return nil
	}
	return work.Rejectf(work.CodeUnsupportedScene,
		"no verdict: part of the image is neither intact wall nor a dent, and may be lettering, another object or other damage")
}

// extractObject clears the cells with an object that are connected to (column, row), and returns their sum.
func (s *scene) extractObject(column, row int) (object cellCounts) {
	if column < 0 || column >= columnCount || row < 0 || row >= rowCount {
		return object
	}
	counts := &s.cells[row*columnCount+column]
	if counts.foreign < minObjectCount && counts.maxDeviation <= s.maxNoiseDeviation {
		return object
	}
	object, *counts = *counts, cellCounts{}
	for neighbor := range 9 {
		object.add(s.extractObject(column+neighbor%3-1, row+neighbor/3-1))
	}
	return object
}

func computeMedian(luminances []uint8) int {
	var counts [256]int
	for _, luminance := range luminances {
		counts[luminance]++
	}
	median := 0
	for rank := counts[0]; 2*rank <= len(luminances); rank += counts[median] {
		median++
	}
	return median
}
