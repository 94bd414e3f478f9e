package tracing_test

import (
	"log"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/tracing"
)

func ExampleNew() {
	m, err := client.LoadManifest("consortium.toml")
	if err != nil {
		log.Fatal(err)
	}
	tracer, err := tracing.New(tracing.Options{Endpoint: "http://localhost:4318", Instance: "customs/gate-3"})
	if err != nil {
		log.Fatal(err)
	}
	defer tracer.Close()
	consortium := client.New(m, client.Options{Tracer: tracer})
	defer consortium.Close()
}
