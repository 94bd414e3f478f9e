package phases

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"

	"go.opentelemetry.io/otel/exporters/otlp/otlptrace"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/tracing"
)

// spansExtension ends the name of a file of OTLP TracesData messages, each preceded by its length as a varint.
const spansExtension = ".otlp"

// Tracer is the product's tracer with a file in place of the collector. The zero value traces nothing.
type Tracer struct{ tracer *tracing.Tracer }

// OpenTracer returns the tracer of the process nodeName, in the recording recordingName, which must have started.
// Each start of a process has its own file, so that a torn end hides no later span. The caller must call Close.
func OpenTracer(outputDirectory, recordingName, nodeName string) (Tracer, error) {
	directory := filepath.Join(outputDirectory, DirectoryName, recordingName)
	settings, err := readHeader(directory)
	if err != nil || settings.SampleRatio == 0 {
		return Tracer{}, err
	}
	file, err := os.CreateTemp(directory, strings.ReplaceAll(nodeName, ":", "-")+".*"+spansExtension)
	if err != nil {
		return Tracer{}, err
	}
	exporter, err := otlptrace.New(context.Background(), &spanFile{file, uint64(settings.ClockSkew)})
	if err = errors.Join(err, file.Chmod(0o644)); err != nil {
		return Tracer{}, errors.Join(err, file.Close())
	}
	tracer, err := tracing.New(tracing.Options{Exporter: exporter, SampleRatio: settings.SampleRatio, Role: getRole(nodeName), Instance: nodeName})
	return Tracer{tracer}, err
}

// getRole returns seat, worker or load.
func getRole(nodeName string) string {
	role, _, _ := strings.Cut(nodeName, ":")
	return role
}

// GetExporter returns the value for the product's Tracer options.
func (t Tracer) GetExporter() jobtrace.Exporter {
	if t.tracer == nil {
		return nil
	}
	return t.tracer
}

// Flush writes the spans that have ended.
func (t Tracer) Flush(ctx context.Context) {
	if t.tracer != nil {
		_ = t.tracer.Flush(ctx) // The report counts the jobs that lack spans.
	}
}

// Close writes all spans.
func (t Tracer) Close() {
	if t.tracer != nil {
		_ = t.tracer.Close() // As in Flush.
	}
}

// spanFile implements otlptrace.Client.
type spanFile struct {
	file *os.File
	// skewNs is in two's complement.
	skewNs uint64
}

func (*spanFile) Start(context.Context) error  { return nil }
func (f *spanFile) Stop(context.Context) error { return f.file.Close() }

func (f *spanFile) UploadTraces(_ context.Context, resources []*tracepb.ResourceSpans) error {
	for _, resource := range resources {
		for _, scope := range resource.ScopeSpans {
			for _, span := range scope.Spans {
				span.StartTimeUnixNano, span.EndTimeUnixNano = span.StartTimeUnixNano+f.skewNs, span.EndTimeUnixNano+f.skewNs
				for _, event := range span.Events {
					event.TimeUnixNano += f.skewNs
				}
			}
		}
	}
	var message bytes.Buffer
	if _, err := protodelim.MarshalTo(&message, &tracepb.TracesData{ResourceSpans: resources}); err != nil {
		return err
	}
	_, err := message.WriteTo(f.file)
	return err
}

// readSpans calls visit for each span in the file at path, up to any end that a crash or a running writer has cut.
func readSpans(path string, visit func(nodeName string, span *tracepb.Span)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for input := bufio.NewReader(file); ; {
		var message tracepb.TracesData
		if err := protodelim.UnmarshalFrom(input, &message); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, resource := range message.ResourceSpans {
			nodeName := findAttribute(resource.GetResource().GetAttributes(), tracing.InstanceKey).GetStringValue()
			for _, scope := range resource.ScopeSpans {
				for _, span := range scope.Spans {
					visit(nodeName, span)
				}
			}
		}
	}
}
