// Package textfile reads the files that people edit, save again or send by mail.
package textfile

import (
	"bytes"
	"encoding/json"
	"os"
	"regexp"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Read returns a file as UTF-8 with no byte order mark. Notepad can write such a mark, and PowerShell writes UTF-16.
func Read(path string) ([]byte, error) {
	saved, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), saved)
	return text, err
}

// No line break in JSON means anything, so one within a string is where a mail server has folded the line.
var folds = regexp.MustCompile(`[\r\n]+[ \t]*`)

// UnmarshalMailed decodes a JSON object that may have been in the body of a mail, with words before and after it.
func UnmarshalMailed(text []byte, v any) error {
	object := text[max(bytes.IndexByte(text, '{'), 0):]
	return json.NewDecoder(bytes.NewReader(folds.ReplaceAll(object, nil))).Decode(v)
}
