// Package config reads and writes the manifest, the seat and worker configuration files, and key
// files.
//
// Every TOML file is strict: an unknown key, a wrong type or an invalid value is an error that names
// the file, the line and the key. A relative path is relative to the file that contains it.
package config

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const maxFileBytes = 1 << 20

// Duration is a time.Duration whose text form has a unit, such as "5ms".
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = time.ParseDuration(string(text)); err != nil || d.Duration < 0 {
		return fmt.Errorf("expected a non-negative duration with a unit, such as \"5ms\", got %.40q", text)
	}
	return nil
}

// NewTextReader returns source as UTF-8. It removes a byte order mark, and decodes UTF-16 if the
// mark says so.
func NewTextReader(source io.Reader) io.Reader {
	return transform.NewReader(source, unicode.BOMOverride(transform.Nop))
}

func readTextFile(path string) ([]byte, error) { return readBoundedTextFile(path, maxFileBytes) }

func readBoundedTextFile(path string, maxBytes int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(NewTextReader(file), int64(maxBytes)+1))
	if err == nil && len(content) > maxBytes {
		err = fmt.Errorf("%s is larger than the limit of %d bytes", path, maxBytes)
	}
	return content, err
}

// document is a decoded TOML file. It collects validation errors with their locations.
type document struct {
	path string
	// lines maps a dotted key, such as "owners.2.name", to its line number.
	lines       map[string]int
	expressions []expression
	// sources maps an overridden key to its Override.Source.
	sources  map[string]string
	failures []error
}

func loadDocument(path string, destination any) (*document, error) {
	content, err := readTextFile(path)
	if err != nil {
		return nil, err
	}
	return decodeDocument(path, content, destination)
}

func decodeDocument(path string, content []byte, destination any) (*document, error) {
	d := &document{path: path, lines: map[string]int{}, sources: map[string]string{}}
	if d.indexKeys(content, reflect.TypeOf(destination)); len(d.failures) > 0 {
		return nil, d.getError()
	}
	decode := func(text []byte) error { return toml.Unmarshal(text, destination) }
	err := decode(content)
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := invalid.Position()
		return nil, fmt.Errorf("%s:%d: %s%s", path, line, formatKeyPrefix(invalid.Key()), strings.TrimPrefix(invalid.Error(), "toml: "))
	}
	if err != nil {
		// The decoder gives no position if a type with a text form rejects a number or a boolean.
		d.checkKey(d.findFailingKey(content, decode), err)
		return nil, d.getError()
	}
	return d, nil
}

func formatKeyPrefix(key toml.Key) string {
	if len(key) == 0 {
		return ""
	}
	return strings.Join(key, ".") + ": "
}

// checkKey records err against key, and reports whether err is nil.
func (d *document) checkKey(key string, err error) bool {
	if err == nil {
		return true
	}
	location := d.path
	if source := d.sources[key]; source != "" {
		location = source
	} else if line := d.findLine(key); line > 0 {
		location += ":" + strconv.Itoa(line)
	}
	d.failures = append(d.failures, fmt.Errorf("%s: %s: %w", location, key, err))
	return false
}

// requireKey records an error unless value, which belongs to key, is set.
func (d *document) requireKey(key, value string) bool {
	return value != "" || d.checkKey(key, errors.New("required key is missing or empty"))
}

func (d *document) getError() error { return errors.Join(d.failures...) }

// resolvePath returns path as an absolute path. A relative one starts at the document's directory.
func (d *document) resolvePath(path string) string {
	if !filepath.IsAbs(path) {
		path = filepath.Join(filepath.Dir(d.path), path)
	}
	if absolute, err := filepath.Abs(path); err == nil {
		return absolute
	}
	return path
}

func writeDocument(path string, value any) error { return writeCommentedDocument(path, "", value) }

// writeCommentedDocument starts the file with the lines of comment.
func writeCommentedDocument(path, comment string, value any) error {
	content, err := toml.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return replaceLinkedFile(path, append([]byte(comment), content...), 0o644)
}
