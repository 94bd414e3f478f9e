// Command program is the executable of an ONNX kernel. tallyport-onnx builds it into the kernel's directory.
// Given the path of an image, it measures what the model needs instead of serving requests.
package main

import (
	"log"
	"os"
	"runtime"

	"github.com/kaldmark-port/tallyport/internal/onnxkernel"
)

func main() {
	runtime.GOMAXPROCS(1) // A run has one slot.
	kernel, err := onnxkernel.Open(".")
	if err == nil && len(os.Args) == 2 {
		err = kernel.PrintUsage(os.Args[1], os.Stdout)
	} else if err == nil {
		err = kernel.Serve(os.Stdin, os.Stdout)
	}
	if err != nil {
		log.Fatal(err)
	}
}
