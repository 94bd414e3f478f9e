// Command tallyport-lab generates load, injects faults and checks histories. It is the only binary
// with Byzantine code.
package main

import (
	"os"

	"github.com/kaldmark-port/tallyport/internal/lab/labcli"
)

func main() { os.Exit(labcli.Main(os.Args[1:], os.Stdout, os.Stderr)) }
