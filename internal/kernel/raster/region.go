package raster

import "image"

// Region is a rectangle in the pixels of the displayed input image.
type Region struct {
	X      int `json:"x"`
	Y      int `json:"y"`
	Width  int `json:"width"`
	Height int `json:"height"`
}

// ScaleRegion converts box, given on a grid of columnCount by rowCount that covers the image, to
// image pixels.
func (h Header) ScaleRegion(box image.Rectangle, columnCount, rowCount int) Region {
	x, y := box.Min.X*h.Width/columnCount, box.Min.Y*h.Height/rowCount
	return Region{
		X: x, Y: y,
		Width:  divideRoundingUp(box.Max.X*h.Width, columnCount) - x,
		Height: divideRoundingUp(box.Max.Y*h.Height, rowCount) - y,
	}
}
