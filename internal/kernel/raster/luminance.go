package raster

import "image"

// backgroundLuminance shows through transparent pixels. Mid-gray keeps both black and white text
// on a transparent background visible.
const backgroundLuminance = 128

// newRowReader returns a function that yields the luminance of one row of source. The returned
// row is valid until the next call.
func newRowReader(source image.Image) func(y int) []uint8 {
	row := make([]uint8, source.Bounds().Dx())
	switch source := source.(type) {
	case *image.YCbCr:
		return func(y int) []uint8 { return source.Y[y*source.YStride:][:len(row)] }
	case *image.Gray:
		return func(y int) []uint8 { return source.Pix[y*source.Stride:][:len(row)] }
	case *image.RGBA: // Both decoders use this type only for opaque images.
		return func(y int) []uint8 { return convertRGBARow(row, source.Pix[y*source.Stride:], 1) }
	case *image.NRGBA:
		return func(y int) []uint8 { return convertRGBARow(row, source.Pix[y*source.Stride:], 1) }
	case *image.RGBA64:
		return func(y int) []uint8 { return convertRGBARow(row, source.Pix[y*source.Stride:], 2) }
	case *image.NRGBA64:
		return func(y int) []uint8 { return convertRGBARow(row, source.Pix[y*source.Stride:], 2) }
	case *image.Paletted:
		var luminances [256]uint8
		for index, entry := range source.Palette {
			luminances[index] = convertPremultiplied(entry.RGBA())
		}
		return func(y int) []uint8 {
			for x, index := range source.Pix[y*source.Stride:][:len(row)] {
				row[x] = luminances[index]
			}
			return row
		}
	default: // Gray16 and CMYK.
		generic := source.(image.RGBA64Image)
		return func(y int) []uint8 {
			for x := range row {
				row[x] = convertPremultiplied(generic.RGBA64At(x, y).RGBA())
			}
			return row
		}
	}
}

// convertRGBARow fills row from non-premultiplied pixels, using the high byte of each channel.
func convertRGBARow(row, pixels []uint8, channelBytes int) []uint8 {
	for x := range row {
		pixel := pixels[4*channelBytes*x:]
		luminance := weighChannels(uint32(pixel[0]), uint32(pixel[channelBytes]), uint32(pixel[2*channelBytes]))
		if alpha := uint32(pixel[3*channelBytes]); alpha != 0xff {
			luminance = (luminance*alpha + backgroundLuminance*(0xff-alpha)) / 0xff
		}
		row[x] = uint8(luminance)
	}
	return row
}

func convertPremultiplied(red, green, blue, alpha uint32) uint8 {
	return uint8((weighChannels(red, green, blue) + backgroundLuminance*(0xffff-alpha)/0xff) >> 8)
}

// weighChannels applies the ITU-R BT.601 luma weights.
func weighChannels(red, green, blue uint32) uint32 { return (77*red + 150*green + 29*blue) >> 8 }
