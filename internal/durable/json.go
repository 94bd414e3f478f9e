package durable

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrInvalidContent reports a file that was read without an I/O error, but whose content is damaged.
var ErrInvalidContent = errors.New("invalid content")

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
	file, _, err := OpenFile(fs, path)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return false, fmt.Errorf("%s: %w", path, err)
	}
	if err := json.NewDecoder(bytes.NewReader(content)).Decode(value); err != nil {
		return false, fmt.Errorf("%s: %w: %w", path, ErrInvalidContent, err)
	}
	return true, nil
}
