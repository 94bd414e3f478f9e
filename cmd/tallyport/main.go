// Command tallyport runs seats and workers, submits jobs and verifies their certificates.
package main

import (
	"os"

	"github.com/kaldmark-port/tallyport/internal/cli"
)

func main() { os.Exit(cli.Run(os.Args[1:])) }
