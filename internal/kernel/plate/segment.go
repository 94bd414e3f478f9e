package plate

import (
	"image"

	"github.com/kaldmark-port/tallyport/internal/kernel/raster"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

const (
	// A pixel's threshold is the midrange of the blocks within blockRadius of its own block.
	blockSide   = 16
	blockRadius = 2
	minContrast = 24
	// overlapPercent extends each class past the midrange, as a share of the local range. Blur leaves
	// the corner between two diagonal font cells at the midrange, where it would split the glyph.
	overlapPercent = 8

	minComponentArea  = 6
	maxComponentCount = 2048

	unitsPerThresholdedPixel = 3
	unitsPerFilledSpan       = 40
)

// Pixel class bits. A pixel near the threshold has both, and a flat or visited pixel has neither.
const (
	classDark uint8 = 1 << iota
	classLight
)

// component is an 8-connected set of pixels of one class.
type component struct {
	box  image.Rectangle
	area int
}

type luminanceRange struct{ low, high uint8 }

// classifyPixels returns the class of each pixel, inside a one-pixel border without a class.
func classifyPixels(meter *work.Meter, plane raster.Plane) raster.Plane {
	meter.Charge(int64(len(plane.Pixels)) * unitsPerThresholdedPixel)
	columnCount, rowCount := (plane.Width+blockSide-1)/blockSide, (plane.Height+blockSide-1)/blockSide
	getBlock := func(column, row int) image.Rectangle {
		return image.Rect(column*blockSide, row*blockSide,
			min((column+1)*blockSide, plane.Width), min((row+1)*blockSide, plane.Height))
	}
	ranges := make([]luminanceRange, columnCount*rowCount)
	for index := range ranges {
		ranges[index] = measureRange(plane, getBlock(index%columnCount, index/columnCount))
	}
	classes := raster.NewPlane(plane.Width+2, plane.Height+2)
	for index, local := range ranges {
		column, row := index%columnCount, index/columnCount
		for y := max(0, row-blockRadius); y <= min(rowCount-1, row+blockRadius); y++ {
			for x := max(0, column-blockRadius); x <= min(columnCount-1, column+blockRadius); x++ {
				neighbor := ranges[y*columnCount+x]
				local = luminanceRange{min(local.low, neighbor.low), max(local.high, neighbor.high)}
			}
		}
		if local.high-local.low < minContrast {
			continue
		}
		block, midrange := getBlock(column, row), (int(local.low)+int(local.high))/2
		overlap := int(local.high-local.low) * overlapPercent / 100
		for y := block.Min.Y; y < block.Max.Y; y++ {
			output := classes.Row(y + 1)[block.Min.X+1:]
			for x, luminance := range plane.Row(y)[block.Min.X:block.Max.X] {
				// Sign bits avoid branches, which noise would mispredict.
				isDark, isLight := uint32(int(luminance)-midrange-overlap)>>31, uint32(midrange-overlap-int(luminance))>>31
				output[x] = uint8(isDark | isLight<<1)
			}
		}
	}
	return classes
}

func measureRange(plane raster.Plane, box image.Rectangle) luminanceRange {
	low, high := 0xff, 0
	for y := box.Min.Y; y < box.Max.Y; y++ {
		for _, luminance := range plane.Row(y)[box.Min.X:box.Max.X] {
			low, high = min(low, int(luminance)), max(high, int(luminance))
		}
	}
	return luminanceRange{uint8(low), uint8(high)}
}

// findComponents returns the components of each class, and clears classes. A class with more than
// maxComponentCount components is noise at this resolution and gets none, because a partial list
// could omit a glyph.
func findComponents(meter *work.Meter, classes raster.Plane) (components [classLight + 1][]component) {
	filler := spanFiller{classes: classes}
	for offset := range classes.Pixels {
		for classes.Pixels[offset] != 0 {
			class := classes.Pixels[offset] & -classes.Pixels[offset]
			found := filler.fillComponent(offset, class)
			if found.area >= minComponentArea && len(components[class]) <= maxComponentCount {
				components[class] = append(components[class], found)
			}
		}
	}
	meter.Charge(filler.spanCount * unitsPerFilledSpan)
	for class := range components {
		if len(components[class]) > maxComponentCount {
			components[class] = nil
		}
	}
	return components
}

// spanFiller flood-fills one horizontal span at a time.
type spanFiller struct {
	classes   raster.Plane
	pending   []int32
	spanCount int64
}

func (f *spanFiller) fillComponent(start int, class uint8) component {
	pixels, stride := f.classes.Pixels, f.classes.Width
	var found component
	for f.pending = append(f.pending, int32(start)); len(f.pending) > 0; {
		left := int(f.pending[len(f.pending)-1])
		f.pending = f.pending[:len(f.pending)-1]
		if pixels[left]&class == 0 {
			continue
		}
		right := left
		for ; pixels[left-1]&class != 0; left-- {
			pixels[left-1] &^= class
		}
		for ; pixels[right]&class != 0; right++ {
			pixels[right] &^= class
		}
		f.queueSpans(left-stride-1, right-stride+1, class)
		f.queueSpans(left+stride-1, right+stride+1, class)
		x, y := left%stride-1, left/stride-1
		found.box = found.box.Union(image.Rect(x, y, x+right-left, y+1))
		found.area += right - left
		f.spanCount++
	}
	return found
}

// queueSpans queues the first pixel of each span of class between the offsets start and end.
func (f *spanFiller) queueSpans(start, end int, class uint8) {
	var previous uint8
	for index, current := range f.classes.Pixels[start:end] {
		if current&^previous&class != 0 {
			f.pending = append(f.pending, int32(start+index))
		}
		previous = current
	}
}
