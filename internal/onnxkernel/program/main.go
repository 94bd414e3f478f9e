// Command program is the executable of an ONNX kernel. tallyport-onnx builds it into the kernel's directory.
package main

import (
	"log"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/kaldmark-port/tallyport/internal/onnxkernel"
)

func main() {
	runtime.GOMAXPROCS(1) // A run has one slot.
	kernel, err := onnxkernel.Open(".")
	if err == nil {
		debug.FreeOSMemory() // onnxruntime has its own copy of the model.
		err = kernel.Serve(os.Stdin, os.Stdout)
	}
	if err != nil {
		log.Fatal(err)
	}
}
