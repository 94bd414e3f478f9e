package damage

import "github.com/kaldmark-port/tallyport/internal/kernel/raster"

// gainScale is the fixed-point scale of a gain, and of a squared radius as a share of a corner's.
const gainScale = 1 << 10

// vignette models the light that a lens loses toward the corners. Its fields are the losses there, in percent,
// that grow with the second and the fourth power of the radius.
type vignette struct{ quadraticPercent, quarticPercent int }

// radialPair compares a pixel with the one in the middle row of its column, which on an evenly lit wall is equal.
type radialPair struct{ luminance, squaredRadius, middleLuminance, middleSquaredRadius int }

// estimateVignette returns the model under which the columns of plane are most uniform. It returns no loss unless
// that explains much of their variation.
func estimateVignette(plane raster.Plane) (best vignette) {
	const minLossPercent, maxLossPercent, sampleColumnCount, sampleRowCount = 6, 50, 32, 12
	pairs := make([]radialPair, sampleColumnCount*sampleRowCount)
	for index := range pairs {
		x, y := index%sampleColumnCount*(plane.Width-1)/(sampleColumnCount-1), index/sampleColumnCount*(plane.Height-1)/(sampleRowCount-1)
		pairs[index] = radialPair{
			int(plane.Row(y)[x]), measureSquaredRadius(plane, x, y), int(plane.Row(plane.Height / 2)[x]), measureSquaredRadius(plane, x, plane.Height/2),
		}
	}
	leastError := best.measureError(pairs) * 7 / 8
	for lossPercent := minLossPercent; lossPercent <= maxLossPercent; lossPercent += 2 {
		for quarterCount := -2; quarterCount <= 4; quarterCount++ {
			quarticPercent := lossPercent * quarterCount / 4
			trial := vignette{lossPercent - quarticPercent, quarticPercent}
			if trialError := trial.measureError(pairs); trialError < leastError {
				best, leastError = trial, trialError
			}
		}
	}
	return best
}

// measureError sums the differences within pairs that the model leaves. Each is capped, so that dents do not bias it.
func (v vignette) measureError(pairs []radialPair) (sum int) {
	for _, pair := range pairs {
		difference := pair.luminance*gainScale - pair.middleLuminance*gainScale*v.computeGain(pair.squaredRadius)/v.computeGain(pair.middleSquaredRadius)
		sum += min(max(difference, -difference), maxWallDeviation*gainScale)
	}
	return sum
}

func (v vignette) computeGain(squaredRadius int) int {
	return gainScale - (v.quadraticPercent*gainScale+v.quarticPercent*squaredRadius)*squaredRadius/(100*gainScale)
}

// mayHideBulge reports whether plane shows an intact wall only after the correction. A centered bulge shades a wall as a lens does,
// so the correction may explain the surroundings of a dent, but cannot show that a wall is intact.
func (v vignette) mayHideBulge(plane raster.Plane, extremes raster.Extremes) bool {
	if v == (vignette{}) {
		return false
	}
	padded := resamplePlane(plane)
	wall, err := inspectScene(padded, computeEdgeMap(padded), extremes)
	return err != nil || wall.checkVerdict(false) != nil
}

// correctPlane returns plane with the lost light restored.
func (v vignette) correctPlane(plane raster.Plane) raster.Plane {
	if v == (vignette{}) {
		return plane
	}
	corrected := raster.NewPlane(plane.Width, plane.Height)
	for y := range plane.Height {
		row := corrected.Row(y)
		for x, luminance := range plane.Row(y) {
			row[x] = uint8(min(0xff, int(luminance)*gainScale/v.computeGain(measureSquaredRadius(plane, x, y))))
		}
	}
	return corrected
}

func measureSquaredRadius(plane raster.Plane, x, y int) int {
	offsetX, offsetY := 2*x+1-plane.Width, 2*y+1-plane.Height
	return (offsetX*offsetX + offsetY*offsetY) * gainScale / (plane.Width*plane.Width + plane.Height*plane.Height)
}
