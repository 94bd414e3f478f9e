package config

import (
	"bytes"
	"fmt"
	"regexp"
	"sort"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// keyPartPattern matches the parts of every known key. The decoder would also accept them in another letter
// case, and a file could then show one value and mean another.
var keyPartPattern = regexp.MustCompile(`^[a-z0-9_]+$`)

// keyIndexer fills the lines and expressions of a document, up to the first syntax error.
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

func (d *document) indexKeys(content []byte) {
	x, tableCounts, prefix := keyIndexer{document: d, content: content, line: 1}, map[string]int{}, ""
	var parser unstable.Parser
	for parser.Reset(content); parser.NextExpression(); {
		node := parser.Expression()
		if node.Kind != unstable.KeyValue {
			prefix = ""
		}
		key := x.readKey(prefix, node)
		if node.Kind == unstable.ArrayTable {
			tableCounts[key]++
			key += "." + strconv.Itoa(tableCounts[key]-1)
			d.lines[key] = x.line
		}
		d.expressions = append(d.expressions, expression{key, bytes.LastIndexByte(content[:x.offset], '\n') + 1})
		if node.Kind == unstable.KeyValue {
			x.indexValue(key, node.Value())
		} else {
			prefix = key + "."
		}
	}
}

// readKey returns the dotted key of node, and records its line.
func (x *keyIndexer) readKey(prefix string, node *unstable.Node) string {
	var parts []string
	isKnown := true
	for keys := node.Key(); keys.Next(); {
		parts, isKnown = append(parts, string(keys.Node().Data)), isKnown && keyPartPattern.Match(keys.Node().Data)
		keyOffset := max(x.offset, int(keys.Node().Raw.Offset))
		x.line += bytes.Count(x.content[x.offset:keyOffset], []byte("\n"))
		x.offset = keyOffset
	}
	key := fmt.Sprintf("%.200s", prefix+strings.Join(parts, "."))
	if x.lines[key] = x.line; !isKnown {
		x.addUnknownKey(key, x.line)
	}
	return key
}

func (x *keyIndexer) indexValue(key string, value *unstable.Node) {
	for index, children := 0, value.Children(); children.Next(); index++ {
		if child := children.Node(); child.Kind == unstable.KeyValue {
			x.indexValue(x.readKey(key+".", child), child.Value())
		} else {
			x.indexValue(fmt.Sprintf("%.200s.%d", key, index), child)
		}
	}
}

func (d *document) addUnknownKey(key string, line int) {
	d.failures = append(d.failures, fmt.Errorf("%s:%d: unknown key %.80q; docs/configuration.md lists the keys", d.path, line, key))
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
