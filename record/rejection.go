package record

import (
	"bytes"
	"encoding/json"
)

// FindRejection returns the value of the key "error" in an output with which a kernel rejected its input, or nil.
func FindRejection(output []byte) json.RawMessage {
	var fields map[string]json.RawMessage
	if mayHaveKey := bytes.Contains(output, []byte(`"error"`)) || bytes.Contains(output, []byte(`\u`)); !mayHaveKey || json.Unmarshal(output, &fields) != nil {
		return nil
	}
	return fields["error"]
}
