package config

import (
	"bytes"
	"fmt"
	"reflect"
	"sort"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// maxUnknownKeyCount limits the errors about the keys of one file.
const maxUnknownKeyCount = 20

// keyIndexer fills the lines and expressions of a document, up to the first syntax error. It also reports unknown keys.
// The decoder would accept a key in another letter case, and would scan the whole file for each key that it rejects.
type keyIndexer struct {
	*document
	content []byte
	// line and offset locate the last key that was read.
	line, offset int
}

// expression is a table header, or a key with its value, outside any inline table.
type expression struct {
	key string
	// lineOffset is the offset of its first line.
	lineOffset int
}

func (d *document) indexKeys(content []byte, rootType reflect.Type) {
	x, tableCounts, prefix := keyIndexer{document: d, content: content, line: 1}, map[string]int{}, ""
	tableType := rootType
	var parser unstable.Parser
	for parser.Reset(content); len(d.failures) < maxUnknownKeyCount && parser.NextExpression(); {
		node := parser.Expression()
		if node.Kind != unstable.KeyValue {
			prefix, tableType = "", rootType
		}
		key, valueType := x.readKey(prefix, tableType, node)
		if node.Kind == unstable.ArrayTable {
			tableCounts[key]++
			key += "." + strconv.Itoa(tableCounts[key]-1)
			d.lines[key] = x.line
		}
		d.expressions = append(d.expressions, expression{key, bytes.LastIndexByte(content[:x.offset], '\n') + 1})
		if node.Kind == unstable.KeyValue {
			x.indexValue(key, valueType, node.Value())
		} else {
			prefix, tableType = key+".", valueType
		}
	}
}

// readKey returns the dotted key of node and the type of its value, and records its line. The type of an unknown key is nil.
func (x *keyIndexer) readKey(prefix string, tableType reflect.Type, node *unstable.Node) (string, reflect.Type) {
	var parts []string
	valueType := tableType
	for keys := node.Key(); keys.Next(); {
		part := string(keys.Node().Data)
		parts, valueType = append(parts, part), findFieldType(valueType, part)
		keyOffset := max(x.offset, int(keys.Node().Raw.Offset))
		x.line += bytes.Count(x.content[x.offset:keyOffset], []byte("\n"))
		x.offset = keyOffset
	}
	key := fmt.Sprintf("%.200s", prefix+strings.Join(parts, "."))
	if x.lines[key] = x.line; valueType == nil && tableType != nil {
		x.failures = append(x.failures, fmt.Errorf("%s:%d: unknown key %.80q; docs/configuration.md lists the keys", x.path, x.line, key))
	}
	return key, valueType
}

// findFieldType returns the type of the field with the TOML key name, in tableType or its elements, or nil.
func findFieldType(tableType reflect.Type, name string) reflect.Type {
	for tableType != nil && (tableType.Kind() == reflect.Pointer || tableType.Kind() == reflect.Slice) {
		tableType = tableType.Elem()
	}
	if tableType == nil || tableType.Kind() != reflect.Struct {
		return nil
	}
	for _, field := range reflect.VisibleFields(tableType) {
		if key, _, _ := strings.Cut(field.Tag.Get("toml"), ","); key == name && key != "" && key != "-" {
			return field.Type
		}
	}
	return nil
}

func (x *keyIndexer) indexValue(key string, valueType reflect.Type, value *unstable.Node) {
	for index, children := 0, value.Children(); len(x.failures) < maxUnknownKeyCount && children.Next(); index++ {
		if child := children.Node(); child.Kind == unstable.KeyValue {
			childKey, childType := x.readKey(key+".", valueType, child)
			x.indexValue(childKey, childType, child.Value())
		} else {
			x.indexValue(fmt.Sprintf("%.200s.%d", key, index), valueType, child)
		}
	}
}

// findLine returns the line of key or else of its closest table, or 0.
func (d *document) findLine(key string) int {
	for key != "" && d.lines[key] == 0 {
		key = key[:max(0, strings.LastIndex(key, "."))]
	}
	return d.lines[key]
}

// findFailingKey returns the key of the first expression that makes decode fail on content.
func (d *document) findFailingKey(content []byte, decode func([]byte) error) string {
	count := sort.Search(len(d.expressions), func(index int) bool { return decode(content[:d.expressions[index].lineOffset]) != nil })
	if count == 0 {
		return ""
	}
	return d.expressions[count-1].key
}
