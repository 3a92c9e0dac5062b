package kit

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/sealedsum/sealedsum/internal/shared/textfile"
)

// ReadTOML reads a settings file into v. An unknown setting is an error, since
// a misspelt one would otherwise silently keep its default.
func ReadTOML(path string, v any) error {
	text, err := textfile.Read(path)
	if err != nil {
		return err
	}
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(v)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("%s:%d: unknown setting %q: check its spelling in docs/cluster-file.md, or remove it",
			path, line, strings.Join(unknown.Errors[0].Key(), "."))
	} else if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := bad.Position()
		return fmt.Errorf("%s:%d: %s", path, line, explain(bad, bytes.Split(text, []byte("\n"))[line-1], column))
	} else if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

var (
	typographic = regexp.MustCompile(`^[\p{Pi}\p{Pf}\p{Zs}\p{Pd}\p{Cf}„]`)
	wrongType   = regexp.MustCompile(`TOML .* into .* (?:of type )?(\S+)$`)
)

// explain replaces those of the decoder's messages that speak of bytes or of Go's types.
func explain(bad error, line []byte, column int) string {
	if found := typographic.Find(line[min(column-1, len(line)):]); len(found) > 1 {
		return fmt.Sprintf("%#U is a word processor's character: type a plain quote, space or hyphen there",
			bytes.Runes(found)[0])
	}
	found := wrongType.FindStringSubmatch(bad.Error())
	if found == nil {
		return bad.Error()
	}
	want := "as docs/cluster-file.md shows"
	switch kind := found[1]; {
	case kind == "string":
		want = `as text in quotes, and a duration with its unit, such as "150s"`
	case kind == "bool":
		want = "as true or false, with no quotes"
	case strings.HasPrefix(kind, "[]string"):
		want = `as a list, such as ["first", "second"]`
	case strings.HasPrefix(kind, "float"):
		want = "as a number, with no quotes"
	case strings.HasPrefix(strings.TrimPrefix(kind, "u"), "int"):
		want = "as a whole number, with no quotes"
	}
	return fmt.Sprintf("%s: write that value %s", bytes.TrimSpace(line), want)
}

var forAShell = regexp.MustCompile(`^(~|\$[{A-Za-z_]|%\w+%)`)

// CheckPath refuses a path that begins with ~ or a variable. It is not expanded, since the
// program that uses it often runs as another user, or on another machine, than the one who wrote it.
func CheckPath(setting, path string) error {
	if forAShell.MatchString(path) {
		return fmt.Errorf("%s is %q, which only a shell would expand: write the whole path, "+
			"or begin it with ./ if that is really its name", setting, path)
	}
	return nil
}
