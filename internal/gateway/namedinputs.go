package gateway

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"mime/multipart"
	"slices"
	"strconv"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/gateway/outbox"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// This file reads the names and sizes of a job's named inputs, from the option "inputs" or from a multipart form.

var errUnexpectedForm = fmt.Errorf("%w, not a multipart form, which is for a kernel with named inputs; with curl, use --data-binary @FILE", errUnsupportedBody)

// parseInputParts reads a list such as "front:1200,back:3400".
func parseInputParts(text string) (parts []outbox.Part, _ error) {
	for item := range strings.SplitSeq(text, ",") {
		name, sizeText, _ := strings.Cut(item, ":")
		sizeBytes, err := strconv.ParseUint(sizeText, 10, 32)
		if err != nil {
			return nil, newRequestError("inputs has the item %.80q, expected a list of names and sizes in bytes, such as front:1200,back:3400", item)
		}
		parts = append(parts, outbox.Part{Name: name, Bytes: uint32(sizeBytes)})
	}
	return parts, nil
}

// validateInputParts accepts no parts for any input.
func validateInputParts(parts []outbox.Part, kernel *manifest.Kernel, inputBytes int64) error {
	if len(parts) > int(kernel.MaxNamedInputs) {
		return newRequestError("the job has %d named inputs, above the limit of %d for kernel %s", len(parts), kernel.MaxNamedInputs, kernel.Name)
	}
	var named []record.NamedInput
	var totalBytes int64
	for _, part := range parts {
		named, totalBytes = append(named, record.NamedInput{Name: part.Name}), totalBytes+int64(part.Bytes)
	}
	if _, err := record.NewNamedInputs(named); err != nil {
		return newRequestError("%w", err)
	} else if len(parts) > 0 && totalBytes != inputBytes {
		return newRequestError("the sizes in inputs add up to %d bytes, but the body has %d", totalBytes, inputBytes)
	}
	return nil
}

// formReader reads the concatenated fields of a multipart form, and lists them.
type formReader struct {
	form    *multipart.Reader
	current io.Reader
	parts   []outbox.Part
	body    bodyReader
	// invalidError is set once the form is known to be malformed.
	invalidError error
}

// bodyReader tells a broken upload from a malformed form, and a whole form from one that ends in the headers of a
// part, for which mime/multipart also returns io.EOF.
type bodyReader struct {
	source io.Reader
	err    error
	// tail holds the last bytes, in which a part of closingDelimiter may be.
	closingDelimiter, tail []byte
	isClosed               bool
}

func (r *bodyReader) Read(buffer []byte) (byteCount int, _ error) {
	byteCount, r.err = r.source.Read(buffer)
	r.tail = append(r.tail, buffer[:byteCount]...)
	r.isClosed = r.isClosed || bytes.Contains(r.tail, r.closingDelimiter)
	r.tail = append(r.tail[:0], r.tail[max(len(r.tail)-len(r.closingDelimiter), 0):]...)
	return byteCount, r.err
}

// newFormReader allows for the headers and transfer encodings of the parts beyond maxInputBytes, and for nothing else.
func newFormReader(body io.Reader, boundary string, maxInputBytes int64) *formReader {
	r := &formReader{body: bodyReader{source: body, closingDelimiter: []byte("\n--" + boundary + "--")}}
	r.form = multipart.NewReader(io.LimitReader(&r.body, 4*maxInputBytes+record.MaxNamedInputs*maxHeaderBytes), boundary)
	return r
}

func (r *formReader) Read(buffer []byte) (byteCount int, err error) {
	for byteCount == 0 && err == nil && len(buffer) > 0 {
		if r.current == nil {
			err = r.openNextPart()
			continue
		}
		byteCount, err = r.current.Read(buffer)
		if r.parts[len(r.parts)-1].Bytes += uint32(byteCount); err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a truncated form.
			r.current, err = nil, nil
		}
	}
	switch {
	case err == nil:
	case err == io.EOF: //nolint:errorlint // As above.
		_, _ = io.CopyN(io.Discard, &r.body, maxHeaderBytes) // The end of the body lifts the connection's read deadline.
	case r.body.err != nil && !errors.Is(r.body.err, io.EOF):
		err = r.body.err
	default:
		r.invalidError = newRequestError("the multipart form: %v", err)
		err = r.invalidError
	}
	return byteCount, err
}

func (r *formReader) openNextPart() error {
	part, err := r.form.NextPart()
	if errors.Is(err, io.EOF) && !r.body.isClosed {
		return io.ErrUnexpectedEOF
	} else if err != nil {
		return err
	} else if len(r.parts) == record.MaxNamedInputs {
		return fmt.Errorf("it has more than %d fields", record.MaxNamedInputs)
	} else if part.FileName() == "" && slices.Contains(postOptionNames, part.FormName()) {
		return fmt.Errorf("its text field %s would be a named input; put an option into the URL, or give an input of that name a filename", part.FormName())
	}
	// NextPart has decoded quoted-printable, and removed that header.
	switch encoding := part.Header.Get("Content-Transfer-Encoding"); strings.ToLower(encoding) {
	case "", "7bit", "8bit", "binary":
		r.current = part
	case "base64":
		r.current = base64.NewDecoder(base64.StdEncoding, part)
	default:
		return fmt.Errorf("field %.80q has the Content-Transfer-Encoding %.40q, expected binary, base64 or quoted-printable", part.FormName(), encoding)
	}
	r.parts = append(r.parts, outbox.Part{Name: part.FormName()})
	return nil
}
