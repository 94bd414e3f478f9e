package damage

import (
	"slices"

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

	// Each of stripCount vertical strips must have minFlankCount rises and falls of minFlankContrast.
	stripCount, minFlankCount, minFlankContrast = 8, 2, 16

	// A dent's surface has a Sobel magnitude in this range. Paint and sky are below it, and their outlines above.
	minShading, maxShading = 24, 160
)

// scene counts the pixels that do not belong to a corrugated wall, and those of them that are shaded like a dent.
type scene struct{ foreignCount, shadedCount int }

// inspectScene rejects an image unless a wall with vertical corrugations fills it. padded has a
// border of one pixel around the map, and edges is its edge map.
func inspectScene(padded raster.Plane, edges []int16) (scene, error) {
	var found scene
	var profile [mapWidth]int
	deviationSum := 0
	for x := range profile {
		var column [mapHeight]uint8
		for y := range column {
			column[y] = padded.Row(y + 1)[x+1]
		}
		profile[x] = computeMedian(column[:])
		for y, luminance := range column {
			if deviation := max(int(luminance)-profile[x], profile[x]-int(luminance)); deviation <= maxWallDeviation {
				deviationSum += deviation
				continue
			}
			found.foreignCount++
			if edge := edges[y*mapWidth+x]; edge >= minShading && edge <= maxShading {
				found.shadedCount++
			}
		}
	}
	isWall := 100*found.foreignCount <= maxForeignPercent*len(edges) && deviationSum <= maxMeanWallDeviation*len(edges)
	for strip := range slices.Chunk(profile[:], mapWidth/stripCount) {
		isWall = isWall && countFlanks(strip) >= minFlankCount
	}
	if !isWall {
		return scene{}, work.Rejectf(work.CodeUnsupportedScene,
			"no verdict: the image is not filled by an evenly lit wall with vertical corrugations, seen from the front")
	}
	return found, nil
}

// checkVerdict rejects the image unless the verdict explains its foreign pixels.
func (s scene) checkVerdict(isDamaged bool) error {
	if (isDamaged && 2*s.shadedCount > s.foreignCount) || (!isDamaged && s.foreignCount <= maxIntactForeignCount) {
		return nil
	}
	return work.Rejectf(work.CodeUnsupportedScene,
		"no verdict: part of the image is neither intact wall nor a dent, and may be lettering, another object or other damage")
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

// countFlanks returns the number of alternating rises and falls of at least minFlankContrast in profile.
func countFlanks(profile []int) (flankCount int) {
	lowest, highest, direction := profile[0], profile[0], 0
	for _, luminance := range profile {
		lowest, highest = min(lowest, luminance), max(highest, luminance)
		if direction <= 0 && luminance-lowest >= minFlankContrast {
			flankCount, direction, highest = flankCount+1, 1, luminance
		} else if direction >= 0 && highest-luminance >= minFlankContrast {
			flankCount, direction, lowest = flankCount+1, -1, luminance
		}
	}
	return flankCount
}
