// Command cpuprobe prints its CPU class and its arguments, or is a kernel if it has none. The kernel reports its class
// for an input that names that class, exits at the start if its directory has a file of that name, and otherwise gives {}.
package main

import (
	"bufio"
	"fmt"
	"io"
	"os"

	"github.com/kaldmark-port/tallyport/internal/userkernel/cpuclass"
)

func main() {
	class := cpuclass.DetectHost().Name
	if len(os.Args) > 1 {
		fmt.Printf(`{"class":%q,"arguments":"%s","TZ":%q}`, class, os.Args, os.Getenv("TZ"))
		return
	}
	if _, err := os.Stat(class); err == nil {
		os.Exit(1)
	}
	fmt.Println("tallyport-kernel 1")
	for stdin := bufio.NewReader(os.Stdin); ; {
		var requestID string
		var parameterBytes, inputBytes int
		if _, err := fmt.Fscanln(stdin, &requestID, &parameterBytes, &inputBytes); err != nil {
			return
		}
		content := make([]byte, parameterBytes+inputBytes)
		_, _ = io.ReadFull(stdin, content)
		if string(content) == class {
			fmt.Printf("%s {\"class\":%q}\n", requestID, class)
		} else {
			fmt.Println(requestID, "{}")
		}
	}
}
