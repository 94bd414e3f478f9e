package raster

// FractionBits is the number of fractional bits in the coordinates that Plane.Interpolate takes.
const FractionBits = 8

// Plane is a row-major 8-bit luminance image.
type Plane struct {
	Width, Height int
	Pixels        []uint8
}

// NewPlane returns a black Plane.
func NewPlane(width, height int) Plane {
	return Plane{Width: width, Height: height, Pixels: make([]uint8, width*height)}
}

// Row returns the pixels of row y.
func (p Plane) Row(y int) []uint8 { return p.Pixels[y*p.Width : (y+1)*p.Width] }

// Interpolate returns the bilinear luminance at a fixed-point position, clamped to the plane.
// Pixel (0, 0) covers the square from 0 to 1, so its center is at one half.
func (p Plane) Interpolate(x, y int) int {
	const one = 1 << FractionBits
	x = min(max(x-one/2, 0), (p.Width-1)*one)
	y = min(max(y-one/2, 0), (p.Height-1)*one)
	left, top := x>>FractionBits, y>>FractionBits
	right, bottom := min(left+1, p.Width-1), min(top+1, p.Height-1)
	weightX, weightY := x&(one-1), y&(one-1)
	upper := int(p.Pixels[top*p.Width+left])*(one-weightX) + int(p.Pixels[top*p.Width+right])*weightX
	lower := int(p.Pixels[bottom*p.Width+left])*(one-weightX) + int(p.Pixels[bottom*p.Width+right])*weightX
	return (upper*(one-weightY) + lower*weightY) >> (2 * FractionBits)
}

// Halve returns the plane at half the resolution, without an odd last row or column.
func (p Plane) Halve() Plane {
	half := NewPlane(p.Width/2, p.Height/2)
	for y := range half.Height {
		upper, lower, row := p.Row(2*y), p.Row(2*y+1), half.Row(y)
		for x := range row {
			row[x] = uint8((int(upper[2*x]) + int(upper[2*x+1]) + int(lower[2*x]) + int(lower[2*x+1])) / 4)
		}
	}
	return half
}
