package sample

import "github.com/kaldmark-port/tallyport/internal/kernel"

// PlateText is the container number on the plate that GenerateFiles draws.
const PlateText = "CSQU3054383"

// File is a named sample input for a kernel.
type File struct {
	Name   string
	Kernel string
	Data   []byte
}

// GenerateFiles returns the files of the repository's samples directory.
func GenerateFiles() []File {
	container, _ := DrawContainer(1, 640, 480, 2)
	plate := DrawPlate(PlateText, 6)
	return []File{
		{"container.png", kernel.DamageCheck, EncodePNG(container)},
		{"container.jpg", kernel.DamageCheck, EncodeJPEG(container, 80)},
		{"plate.png", kernel.PlateRead, EncodePNG(plate)},
		{"plate.jpg", kernel.PlateRead, EncodeJPEG(plate, 80)},
		{"reefer.csv", kernel.ColdChain, GenerateTemperatureLog(1, 288)},
	}
}
