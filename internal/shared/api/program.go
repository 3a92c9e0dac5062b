package api

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/version"
)

// agentPrefix comes before the program's version in the header User-Agent.
const agentPrefix = "sealedsum/"

// Program is what a caller says that it runs.
type Program struct {
	// Version is "" if the caller is not one of our programs, or is too old to say.
	Version  string `json:"version,omitempty"`
	Protocol int    `json:"protocol,omitempty"`
}

// ThisProgram is what this build says.
var ThisProgram = Program{version.Program, version.Protocol}

// ProgramIn reads the headers of a call. It leaves zero what is missing or malformed.
func ProgramIn(h http.Header) (p Program) {
	if text, isOurs := strings.CutPrefix(h.Get("User-Agent"), agentPrefix); isOurs {
		p.Version = PlainVersion(text)
	}
	p.Protocol, _ = strconv.Atoi(h.Get(HeaderProtocol))
	return p
}

// PlainVersion returns text if it can be a version, and so is safe to show. Otherwise it returns "".
func PlainVersion(text string) string {
	isOdd := func(r rune) bool {
		return (r < '0' || r > '9') && (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') && !strings.ContainsRune(".+-_", r)
	}
	if len(text) > 64 || strings.ContainsFunc(text, isOdd) {
		return ""
	}
	return text
}
