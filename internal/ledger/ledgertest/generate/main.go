// Command generate writes a valid ledger of the test consortium, with its manifest, for measurements:
//
//	go run ./internal/ledger/ledgertest/generate -jobs 10000000 -output-directory D
//
// The ledger is D/ledger and the manifest is D/consortium.toml.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/ledger/ledgertest"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
)

func main() {
	var options ledgertest.Options
	flag.IntVar(&options.JobCount, "jobs", 100_000, "number of jobs")
	flag.Uint64Var(&options.Seed, "seed", 1, "random seed")
	outputDirectory := flag.String("output-directory", "", "directory to create (required)")
	flag.Parse()
	if *outputDirectory == "" || options.JobCount < 1 || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	if err := writeLedger(*outputDirectory, options); err != nil {
		fmt.Fprintln(os.Stderr, "generate:", err)
		os.Exit(1)
	}
}

func writeLedger(outputDirectory string, options ledgertest.Options) error {
	if err := os.Mkdir(outputDirectory, 0o750); err != nil {
		return err
	}
	consortium := testconsortium.New()
	if err := config.WriteManifest(filepath.Join(outputDirectory, "consortium.toml"), consortium.Manifest); err != nil {
		return err
	}
	generated, err := ledger.Open(vfs.Default, filepath.Join(outputDirectory, "ledger"), consortium.Manifest, ledger.Options{})
	if err != nil {
		return err
	}
	for entry := range ledgertest.GenerateEntries(consortium, options) {
		if err = generated.Append(entry); err != nil {
			break
		}
	}
	return errors.Join(err, generated.Close())
}
