package work

import (
	"fmt"
	"strconv"
)

// Rejection codes, as they appear in the "code" key of an output.
const (
	CodeInvalidInput      = "invalid_input"
	CodeAmbiguousInput    = "ambiguous_input"
	CodeUnsupportedScene  = "unsupported_scene"
	CodeInputTooLarge     = "input_too_large"
	CodeInvalidParameters = "invalid_parameters"
	CodeOutputTooLarge    = "output_too_large"
	CodeInsufficientCost  = "insufficient_cost"
)

const maxExcerptBytes = 40

// Rejection is a kernel's deterministic refusal of a job's input, parameters or cost. Replicas
// vote on its JSON form, so Message must never include a library's error text.
type Rejection struct {
	Message        string `json:"error"`
	Code           string `json:"code"`
	RequiredCostMs int64  `json:"required_cost_ms,omitempty"`
}

func (r *Rejection) Error() string { return r.Message }

// Rejectf returns a *Rejection with the given code and a formatted message.
func Rejectf(code, format string, arguments ...any) error {
	return &Rejection{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// QuoteExcerpt quotes the start of an untrusted value in ASCII. The result does not depend on the
// toolchain's Unicode tables and takes at most 250 bytes in JSON.
func QuoteExcerpt(value string) string {
	if len(value) > maxExcerptBytes {
		value = value[:maxExcerptBytes] + "..."
	}
	return strconv.QuoteToASCII(value)
}

// Location is a line of a text input, from 1, and the text on it that a message quotes. A Line of 0 means none.
type Location struct {
	Line int
	Text string
}

// Rejectf returns a rejection with CodeAmbiguousInput whose message starts with the location.
func (l Location) Rejectf(format string, arguments ...any) error {
	return Rejectf(CodeAmbiguousInput, "line %d: %s %s", l.Line, QuoteExcerpt(l.Text), fmt.Sprintf(format, arguments...))
}
