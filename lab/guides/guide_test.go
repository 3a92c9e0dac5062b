// Package guides_test follows the operators' guides with real processes, key holders and an added model, while
// banks train both models without a pause. The commands that it runs are read from the guides themselves.
package guides_test

import (
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// guide is one section of a page in docs, up to the next heading.
type guide struct {
	t        *testing.T
	name     string
	text     string
	commands []string
	used     map[string]bool
}

var (
	anyHeading = regexp.MustCompile(`(?m)^##+ `)
	// A command is a line of a block, less its comment, or is quoted in a sentence.
	anyCommand = regexp.MustCompile("(?m)^ *(?:\\$ )?(sealedsum[a-z-]* [^#\n]*)|`(sealedsum[a-z-]* [^`]*)`")
)

// lookUp is for a section of which a test needs only a part.
func lookUp(t *testing.T, page, heading string) *guide {
	t.Helper()
	g := &guide{t: t, name: "docs/" + page + ", " + heading, used: map[string]bool{}}
	_, rest, found := strings.Cut(string(must.Get(os.ReadFile("../../docs/"+page))), "# "+heading+"\n")
	if !found {
		t.Fatalf("there is no %s", g.name)
	}
	g.text = anyHeading.Split(rest, 2)[0]
	for _, match := range anyCommand.FindAllStringSubmatch(g.text, -1) {
		g.commands = append(g.commands, strings.Join(strings.Fields(match[1]+match[2]), " "))
	}
	slices.Sort(g.commands)
	g.commands = slices.Compact(g.commands)
	return g
}

// follow is lookUp, and fails the test if that leaves out any of the section's commands but those named.
func follow(t *testing.T, page, heading string, but ...string) *guide {
	t.Helper()
	g := lookUp(t, page, heading)
	for _, command := range but {
		g.command(command)
	}
	t.Cleanup(func() {
		for _, command := range g.commands {
			if !g.used[command] && !t.Failed() {
				t.Errorf("%s has a command that its test does not run: %s", g.name, command)
			}
		}
	})
	return g
}

// command returns the section's command that is start, or else the only one that begins so.
func (g *guide) command(start string) string {
	g.t.Helper()
	found := []string{start}
	if !slices.Contains(g.commands, start) {
		found = slices.DeleteFunc(slices.Clone(g.commands), func(c string) bool { return !strings.HasPrefix(c, start+" ") })
	}
	if len(found) != 1 {
		g.t.Fatalf("%s has %d commands that begin with %q: change its test with it", g.name, len(found), start)
	}
	g.used[found[0]] = true
	return found[0]
}

// says goes before a step that the section gives in words.
func (g *guide) says(words string) {
	g.t.Helper()
	if !strings.Contains(strings.Join(strings.Fields(g.text), " "), words) {
		g.t.Fatalf("%s no longer says %q: change its test with it", g.name, words)
	}
}

// The other tests take minutes. This one tells whoever edits a guide at once, if that has cost them a line.
func TestTheGuidesHaveWhatTheirTestsQuote(t *testing.T) {
	const quoted = `("(?:[^"\\]|\\.)*")`
	step := regexp.MustCompile(`(?m)^func |(\w+) := (?:follow|lookUp)\([\w.]+, ` + quoted + `, ` + quoted +
		`|(\w+)\.(says|command)\(` + quoted)
	text := func(literal string) string { return must.Get(strconv.Unquote(literal)) }
	for _, file := range []string{"guides_test.go", "federation_test.go"} {
		guides := map[string]*guide{}
		for _, m := range step.FindAllStringSubmatch(string(must.Get(os.ReadFile(file))), -1) {
			switch g := guides[m[4]]; {
			case m[0] == "func ":
				clear(guides)
			case m[1] != "":
				guides[m[1]] = lookUp(t, text(m[2]), text(m[3]))
			case g == nil: // another function looked it up
			case m[5] == "says":
				g.says(text(m[6]))
			default:
				g.command(text(m[6]))
			}
		}
	}
}
