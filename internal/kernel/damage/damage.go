// Package damage implements the damage-check kernel.
//
// An intact container wall repeats itself: a patch of its edge map recurs along the same column
// (corrugations) or the same row (rails). Each round compares every cell with a few patches drawn
// from its column and row and keeps the smallest distance. The mean over rounds converges to a
// value that does not depend on the cost, so more rounds only reduce the sampling error.
//
// Any unique detail scores as damage, so the kernel first rejects images that show anything but
// such a wall and dents.
package damage

import (
	"context"
	"image"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/kernel/raster"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

const (
	maxPlaneSide = 384
	cellSide     = 16
	columnCount  = 16
	rowCount     = 12
	cellCount    = columnCount * rowCount
	mapWidth     = columnCount * cellSide
	mapHeight    = rowCount * cellSide

	// drawsPerAxis is the number of patches per round from a cell's column, and from its row.
	drawsPerAxis = 4

	// halfScoreExcess is the RMS edge difference above the median cell's that scores 50.
	halfScoreExcess = 40
	// minDamageScore is the lowest score of a cell that counts as damaged.
	minDamageScore = 30
	maxRegionCount = 5

	unitsPerEdgeMap = 700_000
	unitsPerRound   = 1_190_000
)

// Result is the output of damage-check.
type Result struct {
	Damaged bool     `json:"damaged"`
	Score   int      `json:"score"`
	Regions []Region `json:"regions"`
	Width   int      `json:"width"`
	Height  int      `json:"height"`
	work.Summary
}

// Region is a group of adjacent damaged cells, with the score of the worst.
type Region struct {
	raster.Region
	Score int `json:"score"`
}

// CountRequiredUnits returns the least budget with which Run gives a stable result.
func CountRequiredUnits(header raster.Header) int64 {
	const minRoundCount = 24
	return header.DecodeUnits + unitsPerEdgeMap + minRoundCount*unitsPerRound
}

// Run scores the image that header describes, using the whole budget of meter.
func Run(ctx context.Context, meter *work.Meter, header raster.Header, input []byte) (Result, error) {
	var extremes raster.Extremes
	plane, err := header.DecodeWithExtremes(ctx, input, maxPlaneSide, &extremes)
	if err != nil {
		return Result{}, err
	}
	lens := estimateVignette(plane)
	padded := resamplePlane(lens.correctPlane(plane))
	edges := computeEdgeMap(padded)
	wall, err := inspectScene(padded, edges, raster.Extremes{Lowest: lens.correctPlane(extremes.Lowest), Highest: lens.correctPlane(extremes.Highest)})
	if err != nil {
		return Result{}, err
	}
	meter.Charge(header.DecodeUnits + unitsPerEdgeMap)

	var distanceSums [cellCount]int64
	roundCount, err := meter.RunRounds(ctx, unitsPerRound, func() {
		for cell := range distanceSums {
			distanceSums[cell] += measureNovelty(meter, edges, cell%columnCount*cellSide, cell/columnCount*cellSide)
		}
	})
	if err != nil {
		return Result{}, err
	}
	scores := scoreCells(distanceSums[:], roundCount)
	score := slices.Max(scores)
	if err := wall.checkVerdict(score >= minDamageScore); err != nil {
		return Result{}, err
	}
	if score < minDamageScore && lens.mayHideBulge(plane, extremes) {
		return Result{}, work.Rejectf(work.CodeUnsupportedScene,
			"no verdict: the image darkens toward its corners, which may be vignetting or a broad bulge")
	}
	return Result{
		Damaged: score >= minDamageScore, Score: score, Regions: extractRegions(scores, header),
		Width: header.Width, Height: header.Height, Summary: meter.Summarize(roundCount),
	}, nil
}

// resamplePlane returns plane at mapWidth by mapHeight, with a border of one pixel.
func resamplePlane(plane raster.Plane) raster.Plane {
	padded := raster.NewPlane(mapWidth+2, mapHeight+2)
	for y := range padded.Height {
		for x := range padded.Width {
			padded.Pixels[y*padded.Width+x] = uint8(plane.Interpolate(locateInPlane(plane, x-1, y-1)))
		}
	}
	return padded
}

// locateInPlane returns the fixed-point position in plane of the map's pixel (x, y).
func locateInPlane(plane raster.Plane, x, y int) (planeX, planeY int) {
	return (2*x + 1) * plane.Width << raster.FractionBits / (2 * mapWidth), (2*y + 1) * plane.Height << raster.FractionBits / (2 * mapHeight)
}

// computeEdgeMap returns the Sobel magnitude of padded.
func computeEdgeMap(padded raster.Plane) []int16 {
	edges := make([]int16, mapWidth*mapHeight)
	for y := range mapHeight {
		above, center, below := padded.Row(y), padded.Row(y+1), padded.Row(y+2)
		for x := range mapWidth {
			horizontal := smoothTriple(above[x+2], center[x+2], below[x+2]) - smoothTriple(above[x], center[x], below[x])
			vertical := smoothTriple(below[x], below[x+1], below[x+2]) - smoothTriple(above[x], above[x+1], above[x+2])
			edges[y*mapWidth+x] = max(horizontal, -horizontal) + max(vertical, -vertical)
		}
	}
	return edges
}

func smoothTriple(first, middle, last uint8) int16 {
	return int16(first) + 2*int16(middle) + int16(last)
}

// measureNovelty returns the distance from the cell at (x, y) to the nearest of the drawn patches.
func measureNovelty(meter *work.Meter, edges []int16, x, y int) int64 {
	cell := edges[y*mapWidth+x:]
	nearest := int64(1) << 62
	for range drawsPerAxis {
		inColumn := edges[drawOffset(meter, y, mapHeight)*mapWidth+x:]
		inRow := edges[y*mapWidth+drawOffset(meter, x, mapWidth):]
		nearest = min(nearest, comparePatches(meter, cell, inColumn), comparePatches(meter, cell, inRow))
	}
	return nearest
}

// drawOffset draws the offset of a patch, on an axis of the given length, that does not overlap
// the cell at cellOffset.
func drawOffset(meter *work.Meter, cellOffset, length int) int {
	for {
		offset := meter.DrawInt(length - cellSide + 1)
		if offset <= cellOffset-cellSide || offset >= cellOffset+cellSide {
			return offset
		}
	}
}

func comparePatches(meter *work.Meter, a, b []int16) int64 {
	var distance int64
	for offset := 0; offset < cellSide*mapWidth; offset += mapWidth {
		distance += meter.MeasureDistance(a[offset:offset+cellSide], b[offset:])
	}
	return distance
}

// scoreCells maps each cell's excess over the median cell to a score in [0, 100).
func scoreCells(distanceSums []int64, roundCount int64) []int {
	scores := make([]int, len(distanceSums))
	for cell, sum := range distanceSums {
		scores[cell] = work.ComputeRMS(sum, roundCount*cellSide*cellSide)
	}
	median := slices.Sorted(slices.Values(scores))[len(scores)/2]
	for cell, novelty := range scores {
		excess := max(0, novelty-median)
		scores[cell] = 100 * excess / (excess + halfScoreExcess + median)
	}
	return scores
}

// extractRegions returns the worst groups of adjacent damaged cells, and zeroes their scores.
func extractRegions(scores []int, header raster.Header) []Region {
	regions := []Region{}
	for len(regions) < maxRegionCount {
		score := slices.Max(scores)
		if score < minDamageScore {
			break
		}
		cell := slices.Index(scores, score)
		box := clearGroup(scores, cell%columnCount, cell/columnCount)
		regions = append(regions, Region{Region: header.ScaleRegion(box, columnCount, rowCount), Score: score})
	}
	return regions
}

// clearGroup zeroes the damaged cells connected to (column, row) and returns their bounding box.
func clearGroup(scores []int, column, row int) image.Rectangle {
	if column < 0 || column >= columnCount || row < 0 || row >= rowCount || scores[row*columnCount+column] < minDamageScore {
		return image.Rectangle{}
	}
	scores[row*columnCount+column] = 0
	box := image.Rect(column, row, column+1, row+1)
	for neighbor := range 9 {
		box = box.Union(clearGroup(scores, column+neighbor%3-1, row+neighbor/3-1))
	}
	return box
}
