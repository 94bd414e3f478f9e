package durable

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteJSON is ReplaceFile with the JSON encoding of value.
func WriteJSON(fs vfs.FS, path string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return ReplaceFile(fs, path, bytes.NewReader(append(content, '\n')))
}

// ReadJSON decodes the file at path into value. A missing file is no error.
func ReadJSON(fs vfs.FS, path string, value any) (found bool, err error) {
	file, err := fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	if err := json.NewDecoder(file).Decode(value); err != nil {
		return false, fmt.Errorf("%s: %w", path, err)
	}
	return true, nil
}
